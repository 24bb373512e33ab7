// A contact's details, and the actions on the contact.

import { forgetDraft } from '../chat/draft.js';
import { getCondition } from '../chat/states.js';
import { createElement, createUserText } from '../dom.js';
import { formatDayAndTime, translate } from '../i18n.js';
import { goBack, openScreen } from '../router.js';
import { changeNode, listConversations } from '../store.js';
import {
  createChoice,
  createField,
  createInput,
  createMenuItem,
  createParagraph,
  getName,
} from '../widgets/controls.js';
import { openFormDialog } from '../widgets/dialog.js';
import { createLiveScreen } from '../widgets/layout.js';

const MAX_LISTED_NAME_COUNT = 5;

function openRenameDialog({ contact_id, name }) {
  const input = createInput('name', { value: name });
  openFormDialog('rename', {
    children: createField('field.name', input),
    action: () =>
      changeNode('POST', '/v1/contacts/rename', { contact_id, new_name: getName(input) }),
  });
}

function confirmReplacement({ contact_id, name }) {
  openFormDialog('replace', {
    values: { name },
    children: [
      createParagraph('replace.text', { name }),
      createParagraph('replace.others', { name }),
    ],
    isDanger: true,
    action: () => changeNode('POST', '/v1/replacements', { contact_id }),
    onDone: (invitation) => openScreen('invitation', invitation.contact_id),
  });
}

function confirmClearing({ contact_id, name }) {
  openFormDialog('clear', {
    children: createParagraph('clear.text', { name }),
    isDanger: true,
    action: () =>
      changeNode('DELETE', '/v1/conversation', { contact_id }).then(() => forgetDraft(contact_id)),
    onDone: goBack,
  });
}

export function confirmRemoval({ contact_id, name }) {
  const names = listConversations()
    .filter((other) => other.introduced_by_id === contact_id)
    .map((other) => other.name);
  const listedNames = [
    ...names.slice(0, MAX_LISTED_NAME_COUNT),
    names.length > MAX_LISTED_NAME_COUNT && '…',
  ];
  const values = { name, count: names.length, names: listedNames.filter(Boolean).join(', ') };
  const checkbox = createElement('input', { type: 'checkbox' });
  openFormDialog('remove', {
    values,
    children: [
      createParagraph('remove.text', values),
      names.length > 0 && createChoice(checkbox, translate('remove.introduced', values)),
    ],
    isDanger: true,
    action: () =>
      changeNode('DELETE', '/v1/contacts', {
        contact_id,
        delete_messages: true,
        remove_introduced: checkbox.checked,
      }).then(() => forgetDraft(contact_id)),
  });
}

function createSafetyNumber({ safety_number: safetyNumber, name }) {
  return [
    createElement('h2', {}, translate('contact.safety_number')),
    safetyNumber
      ? [
          createParagraph('contact.compare', { name }),
          createElement('p.code.safety-number', {}, safetyNumber),
        ]
      : createParagraph('contact.no_safety_number'),
  ];
}

function createBody(contact) {
  const { contact_id, name, state } = contact;
  const markAllRead = () =>
    changeNode('POST', '/v1/read-marks', { contact_id, all: true }).then(goBack);
  const menu = [
    state === 'invited' &&
      createMenuItem('contact.show_invitation', 'qrCode', () =>
        openScreen('invitation', contact_id),
      ),
    contact.unread_count > 0 && createMenuItem('contact.mark_read', 'doubleCheck', markAllRead),
    state !== 'introduced' &&
      createMenuItem('rename.title', 'edit', () => openRenameDialog(contact)),
    state === 'established' &&
      createMenuItem('introduce.title', 'people', () => openScreen('introduce', contact_id)),
    state === 'invited' &&
      createMenuItem('report.title', 'warning', () => openScreen('report', contact_id)),
    state !== 'introduced' &&
      createMenuItem('contact.replace', 'phone', () => confirmReplacement(contact)),
    createMenuItem('contact.clear', 'trash', () => confirmClearing(contact), { isDanger: true }),
    createMenuItem('contact.remove', 'cancel', () => confirmRemoval(contact), { isDanger: true }),
  ];
  return [
    createUserText('h2.contact-name', name),
    createParagraph(`contact.${getCondition(contact)}`),
    contact.introduced_by &&
      createParagraph('contact.introduced_by', { introducer: contact.introduced_by }),
    contact.restored &&
      createParagraph('contact.restored', { time: formatDayAndTime(contact.restored) }),
    createElement('div.menu', {}, menu),
    createSafetyNumber(contact),
  ];
}

export function createContactScreen() {
  return createLiveScreen(translate('contact.details'), (conversation) => conversation, createBody);
}
