// The details of one message, and the actions on it.

import { createUserText } from '../dom.js';
import { formatDayAndTime, translate } from '../i18n.js';
import { changeNode } from '../store.js';
import { copyText } from '../widgets/codes.js';
import { createParagraph } from '../widgets/controls.js';
import { openFormDialog, openMenuDialog } from '../widgets/dialog.js';
import { showToast } from '../widgets/toast.js';

export async function resendMessage({ id }) {
  await changeNode('POST', '/v1/messages/resend', { id });
  showToast(translate('message.resent'));
}

function confirmDeletion({ id, can_cancel: canCancel }) {
  let isUnsent = canCancel;
  const paragraph = createParagraph(isUnsent ? 'delete_message.unsent' : 'delete_message.text');
  const deleteMessage = async () => {
    // The message can leave while the dialog is open, and only the node can tell.
    if (isUnsent) {
      await changeNode('POST', '/v1/messages/cancel', { id }).catch((error) => {
        if (error.code === 'already_sent') {
          isUnsent = false;
          paragraph.replaceWith(createParagraph('delete_message.text'));
        }
        throw error;
      });
      isUnsent = false;
    }
    await changeNode('DELETE', '/v1/messages', { id });
  };
  openFormDialog('delete_message', { children: paragraph, isDanger: true, action: deleteMessage });
}

export function openMessageMenu(message) {
  const { id, state, text } = message;
  const isOutgoing = message.direction === 'out';
  const details = [
    createUserText('p.text.quote', text),
    createParagraph('message.written', { time: formatDayAndTime(message.created) }),
    isOutgoing &&
      createParagraph(
        state === 'queued' ? `queued.${message.queued_reason}` : `state.${state}.text`,
      ),
    ['queued', 'sent'].includes(state) &&
      createParagraph('message.expires', { time: formatDayAndTime(message.expires) }),
  ];
  openMenuDialog(translate(isOutgoing ? `state.${state}` : 'message.received'), details, [
    message.can_resend && {
      key: 'message.resend',
      icon: 'repeat',
      action: () => resendMessage(message),
    },
    message.can_cancel && {
      key: 'message.cancel',
      icon: 'cancel',
      action: () => changeNode('POST', '/v1/messages/cancel', { id }),
    },
    { key: 'action.copy', icon: 'copy', action: () => copyText(text) },
    {
      key: 'message.delete',
      icon: 'trash',
      isDanger: true,
      action: () => confirmDeletion(message),
    },
  ]);
}
