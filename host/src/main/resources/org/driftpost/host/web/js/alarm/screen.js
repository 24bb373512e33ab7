// The bell, the alarm screen, and the choice of the recipients.

import { IS_APP } from '../api/client.js';
import { canWriteTo, getCondition, isReadOnlyList } from '../chat/states.js';
import { createElement } from '../dom.js';
import { formatDayAndTime, translate } from '../i18n.js';
import { goBack, openScreen, openTopScreen } from '../router.js';
import { createPickerScreen } from '../screens/group.js';
import { changeNode, compareNames, getAlarms, getConversation, listConversations } from '../store.js';
import { createButton, createIconButton, createMenuItem, createParagraph } from '../widgets/controls.js';
import { createLiveScreen } from '../widgets/layout.js';
import { addLongPress } from '../widgets/long-press.js';
import { describeProgress, describeUnlistedAttempt, listOwnAlarms } from './own-alarm.js';
import { createDefaultInput, openRaiseDialog, raiseAlarm } from './raise.js';

/** Creates the button whose long press raises an alarm, and whose tap opens the alarm screen. */
export function createAlarmButton() {
  const showScreen = () => openTopScreen('alarm');
  const button = createIconButton('alarm.title', 'alarm', showScreen);
  return addLongPress(button, () => raiseAlarm(createDefaultInput(), showScreen));
}

function createSentItem(alarm) {
  return createMenuItem('alarm.sent', 'alarm', () => openTopScreen('chat', alarm.contact_id), {
    values: { name: alarm.to, time: formatDayAndTime(alarm.created) },
    detail: describeProgress(alarm) + (alarm.urgent ? '' : ` · ${translate('alarm.ordinary')}`),
  });
}

function createUnreachableItem(contact) {
  const { name, unreachable_reason: reason } = contact;
  const condition = getCondition(contact);
  const hasOwnCause = condition !== 'established' && !['former_office', 'row_deleted'].includes(reason);
  const key = ['refused', 'waiting'].includes(reason) ? 'alarm.unreachable' : 'alarm.may_not_reach';
  const openDetails = () =>
    hasOwnCause && getConversation(contact.contact_id)
      ? openTopScreen('chat', contact.contact_id)
      : openScreen('alarm-recipients');
  return createMenuItem(key, 'warning', openDetails, {
    values: { names: name },
    detail: translate(hasOwnCause ? `contact.${condition}` : `alarm.reason.${reason}`),
    isDanger: true,
  });
}

function createBody({ recipients, sent, attemptText }) {
  const names = recipients.map(({ name }) => name);
  return [
    createParagraph(IS_APP ? 'alarm.help.app' : 'alarm.help'),
    createElement(
      'div.menu',
      {},
      createMenuItem('alarm.recipients', 'people', () => openScreen('alarm-recipients'), {
        detail: names.join(', ') || translate('alarm.recipients.none'),
      }),
      recipients.filter(({ reachable }) => !reachable).map(createUnreachableItem),
    ),
    names.length > 0 &&
      createElement(
        'div.buttons',
        {},
        createButton('alarm.raise.title', () => openRaiseDialog(createDefaultInput()), { style: 'danger' }),
      ),
    attemptText && createElement('p.error.alarm-attempt', { role: 'status' }, attemptText),
    createElement('div.menu.sent-alarms', {}, [...sent].reverse().map(createSentItem)),
  ];
}

export function createAlarmScreen() {
  const selectValue = () => ({
    recipients: getAlarms().recipients,
    sent: listOwnAlarms(),
    attemptText: describeUnlistedAttempt(),
  });
  return createLiveScreen(translate('alarm.title'), selectValue, createBody);
}

export function createAlarmRecipientsScreen() {
  const saveRecipients = async (contactIds) => {
    await changeNode('PUT', '/v1/alarms/recipients', { contact_ids: contactIds });
    await goBack();
  };
  const candidates = listConversations()
    .filter((contact) => canWriteTo(contact) && !isReadOnlyList(contact))
    .sort(compareNames);
  // Saving drops the removed contacts.
  const initialIds = getAlarms()
    .recipients.map((contact) => contact.contact_id)
    .filter(getConversation);
  return createPickerScreen('alarm.recipients', 'rename.submit', initialIds, saveRecipients, {
    candidates,
    isGroup: false,
  });
}
