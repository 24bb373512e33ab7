// Raising an alarm, and telling the owner exactly what has become of it.

import { IS_APP, awaitConnection, callSlowApi } from '../api/client.js';
import { ApiError, describeError, isRefusal } from '../api/errors.js';
import { createRandomHex } from '../api/login-key.js';
import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { goBack } from '../router.js';
import { findCoordinates } from '../screens/position.js';
import { confirmClock } from '../screens/warnings.js';
import { refreshStore } from '../store.js';
import { createField, createInput, createParagraph } from '../widgets/controls.js';
import { openFormDialog, openMenuDialog } from '../widgets/dialog.js';
import { showToast } from '../widgets/toast.js';
import { listOwnAlarms, startAttempt } from './own-alarm.js';

// After this time since a failure, the same words are a new alarm, and must not pass for a repeat.
const REPEAT_MILLIS = 10 * 60 * 1000;
// The usual texts for these name a next step that does not apply to an alarm.
const REASON_KEYS = {
  clock_untrusted: 'warning.clock_untrusted',
  text_too_long: 'alarm.too_long',
  unavailable: 'alarm.unavailable',
};

/** The latest request, until the node has confirmed it. */
let unconfirmed = null;

const describeReason = (error) =>
  REASON_KEYS[error.code] ? translate(REASON_KEYS[error.code]) : describeError(error);

async function closeOpenDialog() {
  if (document.querySelector('dialog')) {
    await goBack();
  }
}

/** A toast would vanish before a person in danger has read it. */
function openResultDialog(lines, items = []) {
  const paragraphs = lines.map((line) => createElement('p', {}, line));
  const content = [createElement('div', { role: 'alert' }, paragraphs), createParagraph('alarm.other_help')];
  openMenuDialog(translate('alarm.title'), content, items);
}

function reportFailure(error, request) {
  const key = request.mayBeStored ? 'alarm.uncertain' : 'alarm.failed';
  const text = translate(key, { reason: describeReason(error) });
  if (error.code === 'text_too_long') {
    return openRaiseDialog(request.input, text);
  }
  const retryAlarm = () => sendRequest(request);
  const item =
    error.code === 'clock_untrusted'
      ? { key: 'clock.title', icon: 'clock', action: () => confirmClock(retryAlarm) }
      : { key: 'alarm.raise.submit', icon: 'repeat', action: retryAlarm, isDanger: true };
  openResultDialog([text], [error.code !== 'no_alarm_recipients' && item]);
}

/** Returns why the alarm lacks the typed position, as an error code; or null. */
function findPositionError(result, { position, isPositionConfirmed }) {
  if (!position || isPositionConfirmed) {
    return null;
  }
  return findCoordinates(position) ? result.position_error && result.position_error.code : 'coordinates_invalid';
}

function reportResult(result, input) {
  const describeAll = (key, results) =>
    results.length > 0 && translate(key, { names: results.map(({ to }) => to).join(', ') });
  const selectSent = (...reasons) =>
    result.sent.filter((each) => reasons.includes(each.unreachable_reason || null));
  const code = findPositionError(result, input);
  const success = describeAll('alarm.raised', selectSent(null));
  const problems = [
    describeAll('alarm.doubtful', selectSent('former_office', 'row_deleted', 'departed', 'unanswered')),
    describeAll('alarm.waiting', selectSent('waiting')),
    describeAll('alarm.refused', result.refused),
    describeAll('alarm.not_urgent', result.sent.filter(({ urgent }) => urgent === false)),
    code && translate('alarm.position_omitted', { reason: describeError(new ApiError(code)) }),
  ].filter(Boolean);
  if (problems.length === 0) {
    return showToast(success);
  }
  const keepPosition = () => raiseAlarm({ ...input, isPositionConfirmed: true });
  openResultDialog([success, ...problems].filter(Boolean), [
    code && { key: 'alarm.correct_position', icon: 'edit', action: () => openRaiseDialog(input) },
    code === 'position_out_of_range' && { key: 'alarm.keep_position', icon: 'repeat', action: keepPosition },
  ]);
}

async function sendRequest(request, showScreen = () => {}) {
  const { text, position, isPositionConfirmed } = request.input;
  const coordinates = position && findCoordinates(position);
  const finishAttempt = startAttempt(request.previousNumber);
  request.isPending = true;
  let result = null;
  let failure = null;
  let isDispatched = false;
  try {
    await awaitConnection();
    isDispatched = true;
    result = await callSlowApi('POST', IS_APP ? '/app/alarm' : '/v1/alarms', {
      text,
      idempotency_key: request.key,
      ...(coordinates && { ...coordinates, omit_doubtful_position: !isPositionConfirmed }),
    });
    unconfirmed = unconfirmed === request ? null : unconfirmed;
    await refreshStore();
  } catch (error) {
    failure = error;
    request.mayBeStored = request.mayBeStored || (isDispatched && !isRefusal(error));
  }
  Object.assign(request, { isPending: false, endMillis: Date.now() });
  finishAttempt(result ? 'stored' : request.mayBeStored ? 'uncertain' : 'failed');
  await closeOpenDialog();
  await showScreen();
  return result ? reportResult(result, request.input) : reportFailure(failure, request);
}

/**
 * Raises an alarm with `input.text` and the typed `input.position`, runs `showScreen`, and shows the
 * result. The app adds the position by itself. The alarm screen passes no `showScreen`, which would
 * undo a Back during the request.
 */
export function raiseAlarm(input, showScreen) {
  const isRepeat =
    unconfirmed &&
    JSON.stringify(unconfirmed.input) === JSON.stringify(input) &&
    (unconfirmed.isPending || Date.now() - unconfirmed.endMillis < REPEAT_MILLIS);
  if (!isRepeat) {
    const previousNumber = Math.max(0, ...listOwnAlarms().map((alarm) => alarm.sequence_number));
    unconfirmed = { input, key: createRandomHex(), previousNumber };
  }
  return unconfirmed.isPending ? showToast(translate('alarm.attempt.sending')) : sendRequest(unconfirmed, showScreen);
}

export function createDefaultInput() {
  return { text: translate('alarm.default_text'), position: '' };
}

export function openRaiseDialog(input, errorText) {
  const text = createInput('alarm_text', { value: input.text });
  const coordinates = createInput('coordinates', { value: input.position, placeholder: '27.71, 85.32' });
  openFormDialog('alarm.raise', {
    children: [
      errorText && createElement('p.error', { role: 'alert' }, errorText),
      createField('alarm.text', text),
      !IS_APP && createField('coordinates.field', coordinates),
    ],
    isDanger: true,
    action: () => ({
      text: text.value.trim() || translate('alarm.default_text'),
      position: coordinates.value.trim(),
    }),
    onDone: raiseAlarm,
  });
}
