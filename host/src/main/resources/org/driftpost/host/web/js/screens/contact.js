// A contact's details, and the actions on the contact.

import { callApi } from '../api/client.js';
import { forgetDraft } from '../chat/draft.js';
import { openReplacementDialog } from '../chat/exposed-messages.js';
import { getCondition, hasEndedMembership } from '../chat/states.js';
import { createElement, createUserText } from '../dom.js';
import { formatDayAndTime, translate } from '../i18n.js';
import { goBack, openScreen } from '../router.js';
import { changeNode, getAlarms, getConversation } from '../store.js';
import {
  createChoice,
  createField,
  createInput,
  createMenuItem,
  createParagraph,
  getName,
} from '../widgets/controls.js';
import { mayOpenDialog, openFormDialog } from '../widgets/dialog.js';
import { createLiveScreen } from '../widgets/layout.js';
import { SearchableList } from '../widgets/searchable-list.js';

const MAX_LISTED_NAME_COUNT = 5;

function joinNames(names) {
  const suffix = names.length > MAX_LISTED_NAME_COUNT ? ', …' : '';
  return names.slice(0, MAX_LISTED_NAME_COUNT).join(', ') + suffix;
}

function createOpenAlarmNote(contactId) {
  const hasOpenAlarm = getAlarms().received.some((alarm) => alarm.contact_id === contactId);
  return hasOpenAlarm && createParagraph('alarm.deletion');
}

function openRenameDialog({ contact_id, name, group }) {
  const input = createInput('name', { value: name });
  openFormDialog('rename', {
    children: createField(group ? 'group.name' : 'field.name', input),
    action: () =>
      changeNode('POST', '/v1/contacts/rename', { contact_id, new_name: getName(input) }),
  });
}

function confirmReplacement({ contact_id, name }) {
  return openReplacementDialog('replace', contact_id, {
    values: { name },
    footer: createParagraph('replace.others', { name }),
    isDanger: true,
    action: () => changeNode('POST', '/v1/replacements', { contact_id }),
    onDone: (invitation) => openScreen('invitation', invitation.contact_id),
  });
}

function confirmClearing({ contact_id, name }) {
  openFormDialog('clear', {
    children: [createParagraph('clear.text', { name }), createOpenAlarmNote(contact_id)],
    isDanger: true,
    action: () =>
      changeNode('DELETE', '/v1/conversation', { contact_id }).then(() => forgetDraft(contact_id)),
    onDone: goBack,
  });
}

function confirmLeaving({ contact_id, name, group }) {
  openFormDialog('leave', {
    values: { name },
    children: createParagraph(group.owned ? 'leave.own_team' : 'leave.text'),
    isDanger: true,
    action: () => changeNode('POST', '/v1/groups/leave', { contact_id }),
    onDone: goBack,
  });
}

/** Only a phone that this one has known can be blocked. */
function isBlockable({ group, problem, safety_number: number, has_replaced_phone: isReplaced }) {
  return !group && problem !== 'invitation_used' && (Boolean(number) || isReplaced);
}

function getRemovalTextKey(contact) {
  const { group } = contact;
  if (contact.staff_id) {
    return 'remove.worker';
  }
  if (!group) {
    return isBlockable(contact) ? 'remove.text' : 'remove.unblocked';
  }
  if (!group.owned || hasEndedMembership(contact)) {
    return 'group.remove.text';
  }
  return group.announce_only ? 'group.remove.own_list' : 'group.remove.own_team';
}

export async function confirmRemoval({ contact_id, name }) {
  const { hash } = location;
  const introduced = await callApi('GET', '/v1/introductions', { contact_id });
  if (!mayOpenDialog(hash) || !getConversation(contact_id)) {
    return;
  }
  const names = introduced.map((other) => other.name);
  const values = { name, count: names.length, names: joinNames(names) };
  const checkbox = createElement('input', { type: 'checkbox' });
  openFormDialog('remove', {
    values,
    children: [
      createParagraph(getRemovalTextKey(getConversation(contact_id)), values),
      createOpenAlarmNote(contact_id),
      getAlarms().recipients.some((recipient) => recipient.contact_id === contact_id) &&
        createParagraph('remove.alarm_recipient', values),
      names.length > 0 && createChoice(checkbox, translate('remove.introduced', values)),
    ],
    isDanger: true,
    action: () =>
      changeNode('DELETE', '/v1/contacts', {
        contact_id,
        delete_messages: true,
        // The owner finds a block by its name.
        keep_name: isBlockable(getConversation(contact_id)),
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

function renderMembers(list, { member_ids: memberIds }) {
  list.setItems(memberIds.map(getConversation).filter(Boolean));
  return list.element;
}

function createBody(memberList, contact) {
  const { contact_id, name, state, group } = contact;
  const isStaffGroup = group && group.owned && group.managed;
  const isMember = group && state !== 'introduced' && !hasEndedMembership(contact) && !isStaffGroup;
  const isAccepted = !['introduced', 'removed'].includes(state);
  const markAllRead = () =>
    changeNode('POST', '/v1/read-marks', { contact_id, all: true }).then(goBack);
  const menu = [
    contact.has_invitation &&
      createMenuItem('contact.show_invitation', 'qrCode', () =>
        openScreen('invitation', contact_id),
      ),
    contact.unread_count > 0 && createMenuItem('contact.mark_read', 'doubleCheck', markAllRead),
    isAccepted &&
      createMenuItem('rename.title', 'edit', () => openRenameDialog(contact)),
    isMember &&
      group.owned &&
      createMenuItem('group.change_members', 'people', () => openScreen('members', contact_id)),
    !group &&
      state === 'established' &&
      createMenuItem('introduce.title', 'people', () => openScreen('introduce', contact_id)),
    contact.has_replaced_phone &&
      createMenuItem('report.title', 'warning', () => openScreen('report', contact_id)),
    !group &&
      isAccepted &&
      createMenuItem('contact.replace', 'phone', () => confirmReplacement(contact)),
    isMember &&
      !(group.owned && group.announce_only) &&
      createMenuItem('leave.menu', 'back', () => confirmLeaving(contact), { isDanger: true }),
    createMenuItem('contact.clear', 'trash', () => confirmClearing(contact), { isDanger: true }),
    state !== 'removed' &&
      // The office can remove a group that has left the sheet, and so has no members.
      !(isStaffGroup && group.member_ids.length > 0) &&
      createMenuItem(group ? 'group.remove' : 'contact.remove', 'cancel', () => confirmRemoval(contact), {
        isDanger: true,
      }),
  ];
  return [
    createUserText('h2.contact-name', name),
    createParagraph(
      group ? `group.${group.announce_only ? 'list' : 'team'}` : `contact.${getCondition(contact)}`,
    ),
    contact.office && createParagraph('contact.office'),
    contact.staff_id && createParagraph('contact.staff_id', { id: contact.staff_id }),
    contact.introduced_by &&
      createParagraph('contact.introduced_by', { introducer: contact.introduced_by }),
    contact.restored &&
      createParagraph('contact.restored', { time: formatDayAndTime(contact.restored) }),
    createElement('div.menu', {}, menu),
    group && createElement('h2', {}, translate('group.members')),
    group ? renderMembers(memberList, group) : state !== 'removed' && createSafetyNumber(contact),
  ];
}

export function createContactScreen() {
  const createRow = ({ name }) => createElement('div.row', {}, createUserText('span.name', name));
  // One list serves all updates, so that they keep its search and its scroll position.
  const memberList = new SearchableList('search.members', createRow, null, 'members');
  return createLiveScreen(
    translate('contact.details'),
    (conversation) => conversation,
    (contact) => createBody(memberList, contact),
  );
}
