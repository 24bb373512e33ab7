// What the states of messages and contacts mean for the page.

import { getConversation, getStatus } from '../store.js';

export const MESSAGE_STATE_ICONS = {
  queued: 'clock',
  sent: 'check',
  delivered: 'doubleCheck',
  unconfirmed: 'warning',
  refused: 'warning',
  cancelled: 'cancel',
};

/** A delivered message that a recipient has lost in a restore needs the same step as a refused one. */
export function getShownState({ state, refused_count: refusedCount }) {
  return state === 'delivered' && refusedCount > 0 ? 'refused' : state;
}

/** Returns the translation key of a sent message's state. */
export function getStateKey(message, isGroup) {
  const state = getShownState(message);
  if (isGroup && state === 'refused') {
    return 'state.refused.some';
  }
  if (hasUsedInvitation(message)) {
    return 'state.refused.invitation';
  }
  if (isStoppedEarly(message)) {
    return 'state.unconfirmed.stopped';
  }
  return state === 'delivered' && message.missed_count > 0 ? 'state.delivered.some' : `state.${state}`;
}

/** Returns whether `message` is refused because someone else used its contact's invitation. */
export function hasUsedInvitation({ state, contact_id }) {
  return state === 'refused' && (getConversation(contact_id) || {}).problem === 'invitation_used';
}

/** Returns whether `message` is unconfirmed before its expiry, as after a restore. */
export function isStoppedEarly({ state, expires }) {
  return state === 'unconfirmed' && Date.parse(expires) > Date.parse(getStatus().time);
}

export function isFailedState(messageState) {
  return ['unconfirmed', 'refused'].includes(messageState);
}

/** Returns a group's ended membership, or else the contact's problem, or else its state. */
export function getCondition(contact) {
  const { problem, state, group } = contact;
  if (hasEndedMembership(contact)) {
    return problem === 'office_revoked' ? problem : `group_${group.membership}`;
  }
  if (group && group.owned && group.managed && !group.announce_only) {
    return 'office_team';
  }
  if (group && !group.owned && state === 'established' && group.member_ids.length === 0) {
    return group.managed && !group.announce_only ? 'group_incomplete' : 'group_deserted';
  }
  return state === 'removed' && contact.staff_id ? 'worker_departed' : problem || state;
}

/** Returns whether messages wait for the owner's answer. Other conditions only inform. */
export function needsDecision(contact) {
  const { problem, state } = contact;
  const isProblem = Boolean(problem) && !['unanswered', 'departed', 'office_revoked'].includes(problem);
  return (state === 'introduced' || isProblem) && !hasEndedMembership(contact);
}

/** Returns whether the contact is another person's announcement list. */
export function isReadOnlyList({ group }) {
  return Boolean(group) && group.announce_only && !group.owned;
}

export function hasEndedMembership({ group }) {
  return Boolean(group) && group.membership !== 'active';
}

/** Returns false while the contact needs a decision from the owner, and after a membership. */
export function canWriteTo(contact) {
  return ['invited', 'connecting', 'established', 'unanswered', 'roster_frozen'].includes(getCondition(contact));
}

/** Returns the key of the text that says what the queued `message` waits for. */
export function getQueuedReasonKey({ queued_reason, contact_id }) {
  const { group } = getConversation(contact_id) || {};
  return group && queued_reason === 'not_connected'
    ? 'queued.not_connected.group'
    : `queued.${queued_reason}`;
}
