// Erasure of the whole node.

import { IS_APP, callSlowApi } from '../api/client.js';
import { forgetDraft } from '../chat/draft.js';
import { translate } from '../i18n.js';
import { listConversations } from '../store.js';
import { createParagraph } from '../widgets/controls.js';
import { openFormDialog } from '../widgets/dialog.js';

const otherTabs = IS_APP ? null : new BroadcastChannel('driftpost-wipe');
if (otherTabs) {
  otherTabs.onmessage = showErasedPage;
}

/** The daemon has stopped and cannot serve a page, but this one's memory holds names and texts. */
function showErasedPage() {
  const message = translate('wipe.done');
  const html = '<meta name="viewport" content="width=device-width"><p>';
  localStorage.clear();
  // An unsaved draft would make the browser ask before it leaves the page.
  listConversations().forEach(({ contact_id: contactId }) => forgetDraft(contactId));
  location.replace(
    URL.createObjectURL(new Blob([html, message], { type: 'text/html;charset=utf-8' })),
  );
}

export function confirmWipe() {
  openFormDialog('wipe', {
    children: createParagraph('wipe.text'),
    isDanger: true,
    action: () =>
      IS_APP
        ? callSlowApi('POST', '/app/wipe')
        : callSlowApi('POST', '/v1/wipe', { confirm: true }),
    onDone: () => {
      if (otherTabs) {
        otherTabs.postMessage(null);
        showErasedPage();
      }
    },
  });
}
