// The conversation list. It stays alive below the other screens, with its search and scroll position.

import { describeOwnAlarm } from '../alarm/own-alarm.js';
import { createAlarmButton } from '../alarm/screen.js';
import { MESSAGE_STATE_ICONS, canWriteTo, getCondition, isFailedState } from '../chat/states.js';
import { createElement, createRenderer, createUserText } from '../dom.js';
import { formatDigits, formatTimeOrDay, translate } from '../i18n.js';
import { openTopScreen } from '../router.js';
import { getAlarms, getStatus, listConversations } from '../store.js';
import {
  createActionButton,
  createButton,
  createIconButton,
  createMenuItem,
  createParagraph,
} from '../widgets/controls.js';
import { createIcon } from '../widgets/icons.js';
import { createAvatar } from '../widgets/layout.js';
import { SearchableList } from '../widgets/searchable-list.js';
import { openLanguageDialog } from './menu.js';
import { createCarryQuestion, describeTrip } from './travel.js';
import { getWarningTitleKey, listOpenWarnings } from './warnings.js';

const LONG_NAME_WITH_SUFFIX = /^(.{16,}) (\([^()]+\))$/;

/** Returns the row's second line: the most important of the state, the draft and the last message. */
function getPreview(conversation) {
  const { draft, last_message: message, refused_count: refusedCount } = conversation;
  const condition = getCondition(conversation);
  if (condition === 'office_team') {
    return { icon: 'people', text: translate('contact.office_team') };
  }
  if (condition === 'group_incomplete') {
    return { icon: 'clock', text: translate('contact.group_incomplete') };
  }
  if (!canWriteTo(conversation) || condition === 'unanswered') {
    return { icon: 'warning', text: translate(`contact.${condition}`), isProblem: true };
  }
  if (refusedCount > 0) {
    return {
      icon: 'warning',
      text: translate('lost.summary', { count: refusedCount }),
      isProblem: true,
    };
  }
  if (condition !== 'established' && conversation.unread_count === 0) {
    return { icon: 'clock', text: translate(`contact.${condition}`) };
  }
  if (draft && conversation.unread_count === 0) {
    return { icon: 'edit', text: translate('home.draft', { text: draft }) };
  }
  if (!message) {
    return { text: translate('home.no_messages') };
  }
  const isUrgent = conversation.urgent_count > 0;
  return {
    icon: isUrgent ? 'urgent' : MESSAGE_STATE_ICONS[message.state],
    text: message.text,
    isProblem: isUrgent || isFailedState(message.state),
  };
}

/** A long name is cut before the ID that tells namesakes apart. */
function createName(name) {
  const match = LONG_NAME_WITH_SUFFIX.exec(name);
  return match
    ? createUserText('span.name.split', [createElement('span', {}, match[1]), createElement('span.suffix', {}, match[2])])
    : createUserText('span.name', name);
}

function createRow(conversation) {
  const { contact_id: contactId, name, unread_count: count, last_message: message } = conversation;
  const { icon, text, isProblem } = getPreview(conversation);
  const time = message && createElement('small.time', {}, formatTimeOrDay(message.stored));
  const badge =
    count > 0 &&
    createElement(
      'span.badge',
      { 'aria-label': translate('chat.unread', { count }) },
      formatDigits(count),
    );
  const lines = [
    createElement('span.line', {}, createName(name), time),
    createElement(
      isProblem ? 'span.line.problem' : 'span.line',
      {},
      icon && createIcon(icon),
      createUserText('span.preview', text),
      badge,
    ),
  ];
  const row = createActionButton(
    count > 0 ? 'button.row.unread' : 'button.row',
    () => openTopScreen('chat', contactId),
    createAvatar(contactId, name),
    createElement('span.lines', {}, lines),
  );
  row.dataset.contactId = contactId;
  return row;
}

function createSummary([alarmText, warningCodes, tripText, needsCarryChoice]) {
  const moreCount = warningCodes.length - 1;
  const detail = moreCount > 0 && translate('home.more_warnings', { count: moreCount });
  const openWarnings = () => openTopScreen('warnings');
  return [
    alarmText &&
      createElement(
        'div.own-alarm',
        {},
        createMenuItem('home.alarm', 'alarm', () => openTopScreen('alarm'), { detail: alarmText }),
      ),
    warningCodes.length > 0 &&
      createElement(
        'div.warnings',
        {},
        createMenuItem(getWarningTitleKey(warningCodes[0]), 'warning', openWarnings, { detail }),
      ),
    tripText &&
      createMenuItem('home.trip', 'trip', () => openTopScreen('travel'), { detail: tripText }),
    needsCarryChoice && createCarryQuestion(),
  ];
}

function formatTitle(unreadCount) {
  const title = unreadCount > 0 ? `(${formatDigits(unreadCount)}) Driftpost` : 'Driftpost';
  return getAlarms().received_count > 0 ? `🚨 ${translate('alarm.title')} · ${title}` : title;
}

export function createHomeScreen() {
  const welcome = [
    createElement('h2', {}, translate('home.welcome')),
    createParagraph('home.empty'),
  ];
  const list = new SearchableList('search.contacts', createRow, welcome);
  const summary = createElement('div.summary');
  const renderSummary = createRenderer(summary, createSummary);
  const header = createElement(
    'header',
    {},
    createElement('h1', {}, 'Driftpost'),
    createAlarmButton(),
    createIconButton('menu.language', 'language', openLanguageDialog),
    createIconButton('menu.title', 'menu', () => openTopScreen('menu')),
  );
  const addButton = createButton('add.title', () => openTopScreen('add'), {
    style: 'primary',
    icon: 'add',
  });
  let unreadCount = 0;
  let shownDate = new Date().toDateString();

  return {
    content: [header, summary, list.element, addButton],
    update(openContactId) {
      const { trip, settings } = getStatus();
      renderSummary([
        describeOwnAlarm(),
        listOpenWarnings().map(({ code }) => code),
        trip && describeTrip(trip),
        settings.carry_choice_needed,
      ]);
      if (shownDate !== new Date().toDateString()) {
        // Rows show today's times without a day.
        shownDate = new Date().toDateString();
        list.setItems([]);
      }
      if (list.items !== listConversations()) {
        list.setItems(listConversations());
        unreadCount = list.items.reduce((sum, { unread_count: count }) => sum + count, 0);
      }
      document.title = formatTitle(unreadCount);
      for (const row of list.rows.querySelectorAll('.row')) {
        row.setAttribute('aria-current', row.dataset.contactId === openContactId);
      }
    },
  };
}
