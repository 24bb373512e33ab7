// What the states of messages and contacts mean for the page.

export const MESSAGE_STATE_ICONS = {
  queued: 'clock',
  sent: 'check',
  delivered: 'doubleCheck',
  unconfirmed: 'warning',
  refused: 'warning',
  cancelled: 'cancel',
};

export function isFailedState(messageState) {
  return ['unconfirmed', 'refused'].includes(messageState);
}

/** Returns a group's ended membership, or else the contact's problem, or else its state. */
export function getCondition(contact) {
  const { problem, state, group } = contact;
  return hasEndedMembership(contact) ? `group_${group.membership}` : problem || state;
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
  return ['invited', 'connecting', 'established', 'unanswered'].includes(getCondition(contact));
}
