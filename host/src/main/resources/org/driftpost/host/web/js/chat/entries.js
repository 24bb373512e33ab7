// The lines of a history: messages, gaps and changes of members from the node, and the labels between them.

import { createPositionLine, describeAcknowledgment } from '../alarm/details.js';
import { createElement, createUserText } from '../dom.js';
import { formatDay, formatDayAndTime, formatTime, translate } from '../i18n.js';
import { getConversation } from '../store.js';
import { createButton } from '../widgets/controls.js';
import { createIcon } from '../widgets/icons.js';
import { getResendKey, openMessageMenu, resendMessage } from './message-menu.js';
import {
  MESSAGE_STATE_ICONS,
  getQueuedReasonKey,
  getShownState,
  getStateKey,
  isFailedState,
} from './states.js';

/** Returns distinct JSON values. Only those that stand for an item have a `cursor`. */
export function listEntries(page, dividerCursor) {
  const { items } = page;
  const entries = [];
  const changes = page.member_changes.map((change, index) => ({ ...change, type: 'member', index }));
  const takeChangesBefore = (time) =>
    changes.splice(0, changes.filter(({ learned }) => learned < time).length);
  if (page.has_earlier) {
    takeChangesBefore(items.map(({ created }) => created).find(Boolean));
  }
  let latestTime = null;
  items.forEach((item, index) => {
    const { created } = item;
    entries.push(...takeChangesBefore(created));
    const isOtherDay = created && (!latestTime || formatDay(created) !== formatDay(latestTime));
    // Day labels only go forward. A message that arrives late shows its own day.
    const hasOwnDay = isOtherDay && latestTime !== null && created < latestTime;
    if (isOtherDay && !hasOwnDay) {
      entries.push({ type: 'day', day: formatDay(created), nextCursor: item.cursor });
      latestTime = created;
    }
    if (item.cursor === dividerCursor) {
      entries.push({ type: 'divider' });
    }
    // Reading a message does not change its element.
    entries.push({ ...item, unread: undefined, hasOwnDay });
    if (item.state === 'queued' && (items[index + 1] || {}).state !== 'queued') {
      entries.push({ type: 'reason', key: getQueuedReasonKey(item), previousCursor: item.cursor });
    }
  });
  return page.has_later ? entries : [...entries, ...changes];
}

function createUrgencyLabel({ alarm, urgent }) {
  const [icon, key] = alarm ? ['alarm', 'alarm.title'] : ['urgent', 'composer.urgent'];
  return (alarm || urgent) && createElement('p.urgency', {}, createIcon(icon), translate(key));
}

function createMessage(message) {
  const state = getShownState(message);
  const isGroup = Boolean((getConversation(message.contact_id) || {}).group);
  const isOutgoing = message.direction === 'out';
  const isFailed = isFailedState(state);
  const label = isOutgoing
    ? translate(getStateKey(message, isGroup))
    : message.late && translate('chat.late');
  const progress =
    message.recipient_count > 1 &&
    message.state !== 'delivered' &&
    translate('group.delivered', {
      count: message.delivered_count,
      total: message.recipient_count,
    });
  const time = (message.hasOwnDay ? formatDayAndTime : formatTime)(message.created);
  const mark = message.possible_duplicate && translate('chat.possible_duplicate');
  const acknowledgment = message.alarm && describeAcknowledgment(message);
  const meta = [time, label, mark, progress, acknowledgment].filter(Boolean).join(' · ');
  const element = createElement(
    isOutgoing ? `li.message.outgoing.${state}` : 'li.message.incoming',
    { onclick: (event) => event.target.closest('button.secondary') || openMessageMenu(message) },
    message.author && createUserText('p.author', message.author),
    createUrgencyLabel(message),
    createUserText('p.text', message.text),
    message.alarm && createPositionLine(message),
    // A button, so that a keyboard and a screen reader reach the menu too.
    createElement(
      'button.meta',
      { type: 'button' },
      meta,
      isOutgoing && createIcon(MESSAGE_STATE_ICONS[state]),
    ),
    isFailed &&
      message.can_resend &&
      createButton(getResendKey(message), () => resendMessage(message), { icon: 'repeat' }),
  );
  element.classList.toggle('failed', isFailed);
  element.classList.toggle('urgent', message.urgent);
  element.classList.toggle('alarm', message.alarm);
  return element;
}

const ELEMENT_FACTORIES = {
  message: createMessage,
  gap: ({ missing_count: count }) =>
    createElement('li.event.gap', {}, translate('chat.gap', { count })),
  member: ({ name, membership }) =>
    createElement('li.event.member', {}, translate(`chat.member.${membership}`, { name })),
  day: ({ day }) => createElement('li.day', {}, day),
  divider: () => createElement('li.divider', {}, translate('chat.divider')),
  reason: ({ key }) => createElement('li.reason', {}, translate(key)),
};

export function createEntryElement(entry) {
  return ELEMENT_FACTORIES[entry.type](entry);
}
