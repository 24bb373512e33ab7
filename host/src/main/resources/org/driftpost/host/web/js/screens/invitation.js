// An invitation that nobody has used yet.

import { callApi } from '../api/client.js';
import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { openTopScreen } from '../router.js';
import { createCodeView } from '../widgets/codes.js';
import { createButton, createParagraph } from '../widgets/controls.js';
import { createLiveScreen } from '../widgets/layout.js';

export function createInvitationScreen(contactId) {
  const createBody = (contact) => {
    const nextButton = createButton('invitation.write', () => openTopScreen('chat', contactId), {
      style: 'primary',
    });
    if (!contact.isOpen) {
      return [
        createParagraph('invitation.used', contact),
        createElement('div.buttons', {}, nextButton),
      ];
    }
    const invitation = callApi('GET', '/v1/invitations', { contact_id: contactId });
    return [
      createParagraph('invitation.text', contact),
      createCodeView(invitation, { canShare: true, nextButton }),
    ];
  };
  const selectContact = ({ name, has_invitation: isOpen }) => ({ name, isOpen });
  return createLiveScreen(translate('invitation.title'), selectContact, createBody);
}
