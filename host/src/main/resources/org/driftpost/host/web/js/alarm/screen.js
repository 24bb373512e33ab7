// Raising an alarm, choosing its recipients, and following the own alarms.

import { IS_APP, callSlowApi } from '../api/client.js';
import { ApiError, describeError } from '../api/errors.js';
import { canWriteTo, getCondition, getStateKey, isReadOnlyList } from '../chat/states.js';
import { createElement } from '../dom.js';
import { formatDayAndTime, translate } from '../i18n.js';
import { goBack, openScreen, openTopScreen } from '../router.js';
import { createPickerScreen } from '../screens/group.js';
import { parseCoordinates } from '../screens/position.js';
import { changeNode, compareNames, getAlarms, listConversations, refreshStore } from '../store.js';
import {
  createButton,
  createField,
  createIconButton,
  createInput,
  createMenuItem,
  createParagraph,
} from '../widgets/controls.js';
import { openFormDialog } from '../widgets/dialog.js';
import { createLiveScreen } from '../widgets/layout.js';
import { addLongPress } from '../widgets/long-press.js';
import { showToast } from '../widgets/toast.js';
import { describeAcknowledgment } from './details.js';

const MAX_RECIPIENT_COUNT = 4;

const joinNames = (names) => names.join(', ');

/** The app adds the phone's position by itself. */
async function raiseAlarm(parameters) {
  const { sent, refused } = await callSlowApi('POST', IS_APP ? '/app/alarm' : '/v1/alarms', parameters);
  await refreshStore();
  const failed = [...refused, ...sent.filter(({ reachable }) => reachable === false)];
  const [key, results] = failed.length > 0 ? ['alarm.unreachable', failed] : ['alarm.raised', sent];
  showToast(translate(key, { names: joinNames(results.map(({ to }) => to)) }));
}

/** Creates the button whose long press raises an alarm, and whose tap opens the alarm screen. */
export function createAlarmButton() {
  const openAlarmScreen = () => openTopScreen('alarm');
  return addLongPress(createIconButton('alarm.title', 'alarm', openAlarmScreen), async () => {
    try {
      await raiseAlarm({ text: translate('alarm.default_text') });
    } catch (error) {
      showToast(translate('alarm.failed', { reason: describeError(error) }));
    }
    await openAlarmScreen();
  });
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
    action: () =>
      raiseAlarm({
        text: text.value.trim() || translate('alarm.default_text'),
        ...(coordinates.value.trim() ? parseCoordinates(coordinates.value) : {}),
      }),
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
