// The details of one message, and the actions on it.

import { callApi } from '../api/client.js';
import { createElement, createUserText } from '../dom.js';
import { formatDayAndTime, translate } from '../i18n.js';
import { changeNode, getAlarms, getConversation, watchMessages } from '../store.js';
import { copyText } from '../widgets/codes.js';
import { createParagraph } from '../widgets/controls.js';
import { openFormDialog, openMenuDialog } from '../widgets/dialog.js';
import { createIcon } from '../widgets/icons.js';
import { SearchableList } from '../widgets/searchable-list.js';
import { showToast } from '../widgets/toast.js';
import {
  MESSAGE_STATE_ICONS,
  getQueuedReasonKey,
  getShownState,
  getStateKey,
  hasUsedInvitation,
  isStoppedEarly,
} from './states.js';

export async function resendMessage({ id }) {
  await changeNode('POST', '/v1/messages/resend', { id });
  showToast(translate('message.resent'));
}

function confirmDeletion({ id, state, can_cancel: canCancel }) {
  const isOpenAlarm = getAlarms().received.some((alarm) => alarm.id === id);
  let isUnsent = canCancel;
  const sentKey = ['queued', 'sent'].includes(state) ? 'delete_message.pending' : 'delete_message.text';
  const paragraph = createParagraph(isUnsent ? 'delete_message.unsent' : sentKey);
  const deleteMessage = async () => {
    // The message can leave while the dialog is open, and only the node can tell.
    if (isUnsent) {
      await changeNode('POST', '/v1/messages/cancel', { id }).catch((error) => {
        if (error.code === 'already_sent') {
          isUnsent = false;
          paragraph.replaceWith(createParagraph(sentKey));
        }
        throw error;
      });
      isUnsent = false;
    }
    await changeNode('DELETE', '/v1/messages', { id });
  };
  const children = [paragraph, isOpenAlarm && createParagraph('alarm.deletion')];
  openFormDialog('delete_message', { children, isDanger: true, action: deleteMessage });
}

export function getResendKey({ delivered_count: deliveredCount, recipient_count: recipientCount }) {
  return recipientCount > 1 && deliveredCount > 0 ? 'message.resend_others' : 'message.resend';
}

function createRecipientRow({ name, state, acknowledged, expires }) {
  const deliveryKey = isStoppedEarly({ state, expires }) ? 'state.unconfirmed.stopped' : `state.${state}`;
  const stateKey = acknowledged ? 'alarm.acknowledged' : deliveryKey;
  const stateLine = createElement('small', {}, translate(stateKey));
  return createElement(
    'div.row',
    {},
    createIcon(MESSAGE_STATE_ICONS[state]),
    createElement('span.lines', {}, createUserText('span.name', name), stateLine),
  );
}

/** Shows a group message's members in `list`, those that lack it first, and returns its element. */
function renderRecipients(list, members, { expires }) {
  const recipients = members.map((member) => ({ ...member, expires, state: member.lost ? 'refused' : member.state }));
  const hasMessage = ({ state }) => state === 'delivered';
  list.setItems([...recipients.filter((each) => !hasMessage(each)), ...recipients.filter(hasMessage)]);
  return list.element;
}

function getStateTextKey(message, recipients) {
  const state = getShownState(message);
  if (state === 'queued') {
    return getQueuedReasonKey(message);
  }
  if (hasUsedInvitation(message)) {
    return 'state.refused.invitation.text';
  }
  if (isStoppedEarly(message)) {
    return 'state.unconfirmed.stopped.text';
  }
  if (state === 'unconfirmed' && !message.has_left) {
    return 'state.unconfirmed.unsent';
  }
  if (recipients && state === 'refused') {
    const { group } = getConversation(message.contact_id) || {};
    return group && group.membership === 'removed' ? 'state.refused.removed' : 'state.refused.group';
  }
  if (recipients && state === 'delivered') {
    const hasOmission = recipients.some((recipient) => recipient.state !== 'delivered');
    return hasOmission ? 'state.delivered.others' : 'state.delivered.group';
  }
  return `state.${state}.text`;
}

/** Returns the arguments of `openMenuDialog`. `recipients` is null unless it went to a group. */
function describeMessage(list, message, recipients) {
  const { id, state, text } = message;
  const isOutgoing = message.direction === 'out';
  const details = [
    createUserText('p.text.quote', text),
    createParagraph('message.written', { time: formatDayAndTime(message.created) }),
    isOutgoing && createParagraph(getStateTextKey(message, recipients)),
    message.possible_duplicate && createParagraph('chat.possible_duplicate.text'),
    ['queued', 'sent'].includes(state) &&
      createParagraph('message.expires', { time: formatDayAndTime(message.expires) }),
    recipients && renderRecipients(list, recipients, message),
  ];
  const items = [
    message.can_resend && {
      key: getResendKey(message),
      icon: 'repeat',
      action: () => resendMessage(message),
    },
    message.can_cancel && {
      key: 'message.cancel',
      icon: 'cancel',
      action: () => changeNode('POST', '/v1/messages/cancel', { id }),
    },
    { key: 'action.copy', icon: 'copy', action: () => copyText(text) },
    {
      key: 'message.delete',
      icon: 'trash',
      isDanger: true,
      action: () => confirmDeletion(message),
    },
  ];
  const titleKey = isOutgoing ? getStateKey(message, recipients !== null) : 'message.received';
  return [translate(titleKey), details, items];
}

/** Keeps the dialog of a sent message current, and closes it once that is deleted or sent again. */
function followMessage(dialog, list, message, initialRecipients) {
  const { id } = message;
  let shownJson = JSON.stringify([message, initialRecipients]);
  const loadMessage = async () => {
    const [current] = await callApi('GET', '/v1/outbox', { id }).catch((error) =>
      error.code === 'unknown_message' ? [] : Promise.reject(error),
    );
    if (!current || current.resent) {
      return dialog.close();
    }
    const recipients = initialRecipients && (await callApi('GET', '/v1/messages/recipients', { id }));
    const values = [{ ...message, ...current }, recipients];
    // New elements would swallow a tap.
    if (JSON.stringify(values) !== shownJson) {
      shownJson = JSON.stringify(values);
      dialog.update(...describeMessage(list, ...values));
    }
  };
  watchMessages(dialog.element, loadMessage)();
}

export function openMessageMenu(message) {
  const isOutgoing = message.direction === 'out';
  const recipients = isOutgoing && getConversation(message.contact_id).group ? [] : null;
  // One list serves all updates, so that they keep its search and its scroll position.
  const list = recipients && new SearchableList('search.members', createRecipientRow, null, 'recipients');
  const dialog = openMenuDialog(...describeMessage(list, message, recipients));
  if (isOutgoing) {
    followMessage(dialog, list, message, recipients);
  }
}
