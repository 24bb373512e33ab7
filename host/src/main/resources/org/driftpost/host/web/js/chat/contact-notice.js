// What is unusual about a contact, and the next step.

import { translate } from '../i18n.js';
import { openScreen } from '../router.js';
import { confirmRemoval } from '../screens/contact.js';
import { changeNode } from '../store.js';
import {
  createButton,
  createField,
  createInput,
  createNotice,
  createParagraph,
  getName,
} from '../widgets/controls.js';
import { openFormDialog } from '../widgets/dialog.js';
import { showToast } from '../widgets/toast.js';
import { openReplacementDialog } from './exposed-messages.js';
import { getCondition, hasEndedMembership, isReadOnlyList } from './states.js';

const PRIMARY = { style: 'primary' };

const acceptContact = ({ contact_id }, parameters) =>
  changeNode('POST', '/v1/contacts/accept', { contact_id, ...parameters });
const declineContact = ({ contact_id }) =>
  changeNode('POST', '/v1/contacts/decline', { contact_id });

function createIntroductionButtons(contact) {
  const openDialog = () => {
    const input = createInput('name', { value: contact.name });
    openFormDialog('introduction', {
      values: contact,
      children: contact.isGroup
        ? createField('group.name', input)
        : [createParagraph('introduction.text', contact), createField('field.name', input)],
      action: () => acceptContact(contact, { new_name: getName(input) }),
    });
  };
  return [
    createButton('introduction.decline', () => declineContact(contact)),
    createButton('introduction.submit', openDialog, PRIMARY),
  ];
}

/** Each decision sends messages to another device, so it states its risk and asks first. */
function createDecisionButton(key, decide, contact, options) {
  const dialogOptions = { values: contact, isDanger: true, action: () => decide(contact) };
  const openDialog = () =>
    key === 'replacement'
      ? openReplacementDialog(key, contact.contact_id, dialogOptions)
      : openFormDialog(key, { ...dialogOptions, children: createParagraph(`${key}.text`, contact) });
  return createButton(`${key}.submit`, openDialog, options);
}

const createKeepButton = (contact) => createDecisionButton('keep_phone', declineContact, contact);
const createRemoveButton = (contact) =>
  createButton('contact.remove', () => confirmRemoval(contact));
const createInvitationButton = ({ contact_id: contactId, hasInvitation }) =>
  hasInvitation && createButton('contact.show_invitation', () => openScreen('invitation', contactId));

const BUTTON_FACTORIES = {
  introduced: createIntroductionButtons,
  introduced_team: createIntroductionButtons,
  introduced_list: createIntroductionButtons,
  read_only: () => null,
  group_left: () => null,
  group_removed: () => null,
  group_deserted: () => null,
  group_incomplete: () => null,
  worker_departed: () => null,
  invited: createInvitationButton,
  connecting: () => null,
  unanswered: createInvitationButton,
  invitation_used: createRemoveButton,
  replacement_reported: (contact) =>
    contact.isIntroduced ? createIntroductionButtons(contact) : createKeepButton(contact),
  replacement_offered: (contact) => [
    createKeepButton(contact),
    createDecisionButton('replacement', acceptContact, contact, PRIMARY),
  ],
  restore_unconfirmed: (contact) => [
    createKeepButton(contact),
    createDecisionButton('restore', acceptContact, contact, PRIMARY),
  ],
  reconnect_requested: (contact) => [
    createButton('introduction.decline', () => declineContact(contact)),
    createDecisionButton('reconnect', acceptContact, contact, PRIMARY),
  ],
  departed: (contact) => [createRemoveButton(contact), createDecisionButton('keep_contact', declineContact, contact)],
  introducer_revoked: (contact) => [
    createRemoveButton(contact),
    createDecisionButton('keep_contact', acceptContact, contact),
  ],
  roster_frozen: (contact) => createDecisionButton('apply_roster', declineContact, contact),
  office_revoked: () => null,
  office_team: () => null,
  superseded: (contact) => createDecisionButton('take_back', acceptContact, contact),
};

function createLostNotice({ contact_id, name, isGroup, refusedCount: count }) {
  const resendMessages = async () => {
    const messages = await changeNode('POST', '/v1/messages/resend', { contact_id });
    showToast(translate('lost.resent', { count: messages.length }));
  };
  return createNotice(
    isGroup ? 'lost.group' : 'lost.text',
    { name, count },
    createButton('lost.resend', resendMessages, PRIMARY),
  );
}

function getNoticeName(conversation) {
  const { group, state } = conversation;
  if (hasEndedMembership(conversation)) {
    return getCondition(conversation);
  }
  if (group && state === 'introduced') {
    return group.announce_only ? 'introduced_list' : 'introduced_team';
  }
  return isReadOnlyList(conversation) ? 'read_only' : getCondition(conversation);
}

/** Returns the JSON value that `createContactNotices` takes. */
export function selectNoticeFields(conversation) {
  const { contact_id, name, refused_count: refusedCount } = conversation;
  const introducer =
    conversation.replacement_reported_by ||
    conversation.introduced_by ||
    translate('contact.removed_introducer');
  return {
    contact_id,
    name,
    hasInvitation: conversation.has_invitation,
    refusedCount,
    introducer,
    isGroup: Boolean(conversation.group),
    isIntroduced: conversation.state === 'introduced',
    condition: getNoticeName(conversation),
  };
}

export function createContactNotices(contact) {
  const { condition } = contact;
  if (condition === 'invitation_used' && contact.office) {
    return createNotice('notice.card_rejected', contact, null);
  }
  if (condition !== 'established') {
    return createNotice(`notice.${condition}`, contact, BUTTON_FACTORIES[condition](contact));
  }
  return contact.refusedCount > 0 && createLostNotice(contact);
}
