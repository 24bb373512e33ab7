// Raising an alarm, choosing its recipients, and following the own alarms.

import { IS_APP, callSlowApi } from '../api/client.js';
import { ApiError, describeError } from '../api/errors.js';
import { canWriteTo, getCondition, getStateKey, isReadOnlyList } from '../chat/states.js';
import { createElement } from '../dom.js';
import { formatDayAndTime, translate } from '../i18n.js';
import { goBack, openScreen, openTopScreen } from '../router.js';
import { createPickerScreen } from '../screens/group.js';
import { parseCoordinates } from '../screens/position.js';
import { confirmClock } from '../screens/warnings.js';
import { changeNode, compareNames, getAlarms, listConversations, refreshStore } from '../store.js';
import {
  createButton,
  createField,
  createIconButton,
  createInput,
  createMenuItem,
  createParagraph,
} from '../widgets/controls.js';
import { openFormDialog, openMenuDialog } from '../widgets/dialog.js';
import { createLiveScreen } from '../widgets/layout.js';
import { addLongPress } from '../widgets/long-press.js';
import { showToast } from '../widgets/toast.js';
import { describeAcknowledgment } from './details.js';

const MAX_RECIPIENT_COUNT = 4;

const joinNames = (names) => names.join(', ');

/** A toast would vanish before a person in danger has read it. */
function openFailureDialog(text, items = []) {
  const content = [createElement('p', { role: 'alert' }, text), createParagraph('alarm.other_help')];
  openMenuDialog(translate('alarm.title'), content, items);
}

function reportRefusal(error, parameters) {
  const retryAlarm = () => raiseAlarm(parameters);
  const item =
    error.code === 'clock_untrusted'
      ? { key: 'clock.title', icon: 'clock', action: () => confirmClock(retryAlarm) }
      : { key: 'alarm.raise.submit', icon: 'repeat', action: retryAlarm, isDanger: true };
  // The usual text for the clock leads to its warning, which the item replaces.
  const reason =
    error.code === 'clock_untrusted' ? translate('warning.clock_untrusted') : describeError(error);
  openFailureDialog(translate('alarm.failed', { reason }), [error.code !== 'no_alarm_recipients' && item]);
}

/** Raises an alarm, and shows the result on the alarm screen. The app adds the position by itself. */
async function raiseAlarm(parameters) {
  let result;
  try {
    result = await callSlowApi('POST', IS_APP ? '/app/alarm' : '/v1/alarms', parameters);
  } catch (error) {
    await openTopScreen('alarm');
    reportRefusal(error, parameters);
    return;
  }
  await refreshStore();
  await openTopScreen('alarm');
  const formatNames = (results) => ({ names: joinNames(results.map(({ to }) => to)) });
  const failed = [...result.refused, ...result.sent.filter(({ reachable }) => reachable === false)];
  if (failed.length > 0) {
    openFailureDialog(translate('alarm.unreachable', formatNames(failed)));
  } else {
    showToast(translate('alarm.raised', formatNames(result.sent)));
  }
}

/** Creates the button whose long press raises an alarm, and whose tap opens the alarm screen. */
export function createAlarmButton() {
  const button = createIconButton('alarm.title', 'alarm', () => openTopScreen('alarm'));
  return addLongPress(button, () => raiseAlarm({ text: translate('alarm.default_text') }));
}

function describeProgress(alarm) {
  return alarm.acknowledged_count > 0
    ? describeAcknowledgment(alarm)
    : `${translate(getStateKey(alarm, false))} · ${describeAcknowledgment(alarm)}`;
}

/** Returns the home screen's line about the owner's latest alarm, or null. */
export function describeOwnAlarm() {
  const alarms = getAlarms().sent.filter(({ state }) => state !== 'cancelled');
  if (alarms.length === 0) {
    return null;
  }
  const latest = alarms.filter(({ created }) => created === alarms[alarms.length - 1].created);
  const alarm = latest.find(({ acknowledged_count: count }) => count > 0) || latest[0];
  return `${alarm.to}: ${describeProgress(alarm)}`;
}

function openRaiseDialog() {
  const text = createInput('alarm_text', { value: translate('alarm.default_text') });
  const coordinates = createInput('coordinates', { placeholder: '27.71, 85.32' });
  openFormDialog('alarm.raise', {
    children: [
      createField('alarm.text', text),
      !IS_APP && createField('coordinates.field', coordinates),
    ],
    isDanger: true,
    action: () => ({
      text: text.value.trim() || translate('alarm.default_text'),
      ...(coordinates.value.trim() ? parseCoordinates(coordinates.value) : {}),
    }),
    onDone: raiseAlarm,
  });
}

function createSentItem(alarm) {
  return createMenuItem('alarm.sent', 'alarm', () => openTopScreen('chat', alarm.contact_id), {
    values: { name: alarm.to, time: formatDayAndTime(alarm.created) },
    detail: describeProgress(alarm),
  });
}

function createUnreachableItem(contact) {
  return createMenuItem('alarm.unreachable', 'warning', () => openTopScreen('chat', contact.contact_id), {
    values: { names: contact.name },
    detail: translate(`contact.${getCondition(contact)}`),
    isDanger: true,
  });
}

function createBody({ recipients, sent }) {
  const names = recipients.map(({ name }) => name);
  return [
    createParagraph(IS_APP ? 'alarm.help.app' : 'alarm.help'),
    createElement(
      'div.menu',
      {},
      createMenuItem('alarm.recipients', 'people', () => openScreen('alarm-recipients'), {
        detail: joinNames(names) || translate('alarm.recipients.none'),
      }),
      recipients.filter(({ reachable }) => !reachable).map(createUnreachableItem),
    ),
    names.length > 0 &&
      createElement(
        'div.buttons',
        {},
        createButton('alarm.raise.title', openRaiseDialog, { style: 'danger' }),
      ),
    createElement('div.menu.sent-alarms', {}, [...sent].reverse().map(createSentItem)),
  ];
}

export function createAlarmScreen() {
  const selectValue = () => ({
    recipients: getAlarms().recipients,
    sent: getAlarms().sent,
  });
  return createLiveScreen(translate('alarm.title'), selectValue, createBody);
}

export function createAlarmRecipientsScreen() {
  const saveRecipients = async (contactIds) => {
    if (contactIds.length > MAX_RECIPIENT_COUNT) {
      throw new ApiError('too_many_alarm_recipients');
    }
    await changeNode('PUT', '/v1/alarms/recipients', { contact_ids: contactIds });
    await goBack();
  };
  const candidates = listConversations()
    .filter((contact) => canWriteTo(contact) && !isReadOnlyList(contact))
    .sort(compareNames);
  const initialIds = getAlarms().recipients.map((contact) => contact.contact_id);
  return createPickerScreen('alarm.recipients', 'rename.submit', initialIds, saveRecipients, {
    candidates,
    isGroup: false,
  });
}
