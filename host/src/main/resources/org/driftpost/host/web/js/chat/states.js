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

/** Returns the contact's problem if it has one, and otherwise its state. */
export function getCondition({ problem, state }) {
  return problem || state;
}

/** Returns whether the contact is another person's announcement list. */
export function isReadOnlyList({ group }) {
  return Boolean(group) && group.announce_only && !group.owned;
}

/** Returns false while the contact needs a decision from the owner. */
export function canWriteTo(contact) {
  return ['invited', 'connecting', 'established', 'unanswered'].includes(getCondition(contact));
}
