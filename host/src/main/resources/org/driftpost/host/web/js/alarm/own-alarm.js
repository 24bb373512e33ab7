// The state of the owner's latest alarm, including an attempt that the node has not stored.

import { getStateKey } from '../chat/states.js';
import { formatDayAndTime, translate } from '../i18n.js';
import { getAlarms, storeChanged } from '../store.js';
import { describeAcknowledgment } from './details.js';

const STORAGE_KEY = 'alarmAttempt';
// An alarm that was never stored stays on the first screen for as long as a stored one is valid.
const ATTEMPT_LIFETIME_MILLIS = 72 * 3600 * 1000;
// One request stores its copies for all recipients within this time.
const BATCH_MILLIS = 5000;
// The first screen shows the copy that has come furthest, in this order.
const STATE_ORDER = ['delivered', 'sent', 'queued', 'unconfirmed', 'refused', 'cancelled'];

let pendingMillis = null;

/** Returns the own alarms, expired ones included, oldest first. */
export function listOwnAlarms() {
  const { sent, expired } = getAlarms();
  return [...expired, ...sent].sort((first, second) => first.sequence_number - second.sequence_number);
}

/**
 * Records that a request begins after the alarm `previousNumber`, and returns the function that
 * records its result: `stored`, `failed` or `uncertain`. The record has no text, and outlasts a reload.
 */
export function startAttempt(previousNumber) {
  const attempt = { millis: Date.now(), previousNumber };
  const saveAttempt = (result) => {
    try {
      localStorage.setItem(STORAGE_KEY, JSON.stringify({ ...attempt, result }));
    } catch (error) {
      // A full disk must not stop the alarm.
      console.warn(error);
    }
    storeChanged.notifyListeners();
  };
  pendingMillis = attempt.millis;
  saveAttempt('uncertain');
  return (result) => {
    pendingMillis = null;
    saveAttempt(result);
  };
}

export function describeProgress(alarm) {
  if (alarm.acknowledged_count > 0) {
    return describeAcknowledgment(alarm);
  }
  if (alarm.state === 'cancelled') {
    return translate('state.cancelled');
  }
  const stateKey = getStateKey(alarm, false);
  const isUnsent = stateKey === 'state.unconfirmed' && !alarm.has_left;
  return `${translate(isUnsent ? 'alarm.expired' : stateKey)} · ${describeAcknowledgment(alarm)}`;
}

/** Returns the copies of the newest of `alarms`, one for each recipient, the last one first. */
function listLatestCopies(alarms) {
  const [newest, ...earlier] = [...alarms].reverse();
  const copies = [newest];
  for (const alarm of earlier) {
    if (
      alarm.text !== newest.text ||
      Math.abs(Date.parse(newest.created) - Date.parse(alarm.created)) > BATCH_MILLIS ||
      copies.some((copy) => copy.contact_id === alarm.contact_id)
    ) {
      break;
    }
    copies.push(alarm);
  }
  return copies;
}

function findAttempt() {
  const attempt = JSON.parse(localStorage.getItem(STORAGE_KEY));
  return attempt && Date.now() - attempt.millis < ATTEMPT_LIFETIME_MILLIS ? attempt : null;
}

function listAlarmsSince(attempt) {
  return listOwnAlarms().filter((alarm) => !attempt || alarm.sequence_number > attempt.previousNumber);
}

/** Returns the state of the latest attempt if no listed alarm shows it, or null. */
export function describeUnlistedAttempt() {
  const attempt = findAttempt();
  // A stored one that is not listed was deleted.
  if (!attempt || attempt.result === 'stored' || listAlarmsSince(attempt).length > 0) {
    return null;
  }
  const state = attempt.millis === pendingMillis ? 'sending' : attempt.result;
  return `${translate(`alarm.attempt.${state}`)} · ${formatDayAndTime(attempt.millis)}`;
}

/** Returns the first screen's line about the owner's latest alarm, or null. */
export function describeOwnAlarm() {
  const current = listAlarmsSince(findAttempt());
  if (current.length === 0) {
    return describeUnlistedAttempt();
  }
  const copies = listLatestCopies(current).reverse();
  const alarm =
    copies.find(({ acknowledged_count: count }) => count > 0) ||
    copies.find(({ delivered_count: count }) => count > 0) ||
    copies.sort((first, second) => STATE_ORDER.indexOf(first.state) - STATE_ORDER.indexOf(second.state))[0];
  const isSettled = alarm.acknowledged_count > 0 || alarm.state === 'cancelled';
  if (isSettled && getAlarms().expired.includes(alarm)) {
    return null;
  }
  return `${alarm.to}: ${describeProgress(alarm)} · ${formatDayAndTime(alarm.created)} · ${alarm.text}`;
}
