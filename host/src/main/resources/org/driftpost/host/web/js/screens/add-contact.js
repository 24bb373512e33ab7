// The two ways to add a contact: invite them, or use their invitation.

import { callApi } from '../api/client.js';
import { ApiError, ignoreApiError } from '../api/errors.js';
import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { openScreen, openTopScreen } from '../router.js';
import { changeNode, listConversations } from '../store.js';
import { createCodeField } from '../widgets/codes.js';
import {
  createField,
  createForm,
  createInput,
  createMenuItem,
  createParagraph,
  getName,
} from '../widgets/controls.js';
import { mayOpenDialog, openFormDialog } from '../widgets/dialog.js';
import { createPage } from '../widgets/layout.js';
import { showToast } from '../widgets/toast.js';

/** A name that is in use often means that its contact has a new phone. */
function explainTakenName(error) {
  throw error.code === 'name_taken' ? new ApiError('name_taken_by_phone') : error;
}

export function createAddScreen() {
  const createEntry = (name, icon) =>
    createMenuItem(`${name}.title`, icon, () => openScreen(name), {
      detail: translate(`${name}.detail`),
    });
  const menu = createElement(
    'div.menu',
    {},
    createEntry('invite', 'qrCode'),
    createEntry('accept', 'scan'),
    createEntry('group', 'people'),
  );
  return { content: createPage(translate('add.title'), createParagraph('add.text'), menu) };
}

export function createInviteScreen() {
  const nameInput = createInput('name', { autofocus: true });
  const createInvitation = async () => {
    const { contact_id: contactId } = await changeNode('POST', '/v1/invitations', {
      name: getName(nameInput),
    }).catch(explainTakenName);
    await openTopScreen('chat', contactId);
    openScreen('invitation', contactId);
  };
  const form = createForm('invite.submit', createInvitation, createField('field.name', nameInput));
  return { content: createPage(translate('invite.title'), form) };
}

/** Returns whether `uri` is an office's card, which needs one confirmation and no name. */
async function offerCard(uri) {
  const { hash } = location;
  const card = await callApi('POST', '/v1/cards/inspect', { uri });
  if (card.office && mayOpenDialog(hash)) {
    openFormDialog('card', {
      values: card,
      children: createParagraph(card.authorized ? 'card.text' : 'card.unlisted', card),
      action: () => changeNode('POST', '/v1/contacts', { uri }),
      onDone: (office) => openTopScreen('chat', office.contact_id),
    });
  }
  return Boolean(card.office);
}

export function createAcceptScreen() {
  const nameInput = createInput('name');
  // The submission reports what is wrong with a code.
  const offerEnteredCard = () => offerCard(code.input.value).catch(ignoreApiError);
  const code = createCodeField('accept.code', async () => (await offerEnteredCard()) || nameInput.focus());
  code.input.addEventListener('input', ({ inputType }) => inputType === 'insertFromPaste' && offerEnteredCard());
  const acceptInvitation = async () => {
    if (!code.input.value.trim()) {
      throw new ApiError('invitation_invalid');
    }
    if (await offerCard(code.input.value)) {
      return;
    }
    const knownIds = listConversations().map((known) => known.contact_id);
    const contact = await changeNode('POST', '/v1/contacts', {
      name: getName(nameInput),
      uri: code.input.value,
    }).catch(explainTakenName);
    await openTopScreen('chat', contact.contact_id);
    if (knownIds.includes(contact.contact_id)) {
      showToast(translate('accept.known', contact));
    }
  };
  const form = createForm('accept.submit', acceptInvitation, [
    code.content,
    createField('field.name', nameInput),
  ]);
  return { content: createPage(translate('accept.title'), form) };
}
