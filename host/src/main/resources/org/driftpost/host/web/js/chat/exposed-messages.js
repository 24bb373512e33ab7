// What a contact's old phone can still read after it is replaced.

import { callApi } from '../api/client.js';
import { createElement, createRenderer, createUserText } from '../dom.js';
import { getConversation, watchMessages } from '../store.js';
import { createParagraph } from '../widgets/controls.js';
import { mayOpenDialog, openFormDialog } from '../widgets/dialog.js';

/** Resolves to the direct and group messages that have left for the contact and are unconfirmed. */
async function listExposedMessages(contactId) {
  const exposed = [];
  const isExposed = (recipient) => recipient.contact_id === contactId && recipient.state === 'sent';
  const messages = await callApi('GET', '/v1/outbox', { state: 'sent' });
  for (const { id, contact_id: conversationId, to, text } of messages) {
    const conversation = getConversation(conversationId);
    if (conversationId === contactId) {
      exposed.push({ text });
    } else if (!conversation || conversation.group) {
      const recipients = await callApi('GET', '/v1/messages/recipients', { id });
      if (recipients.some(isExposed)) {
        exposed.push({ text, groupName: to });
      }
    }
  }
  return exposed;
}

/**
 * As `openFormDialog`, with the text `KEY.text`, those messages, and `footer`. It also names the
 * messages that leave while it is open.
 */
export async function openReplacementDialog(key, contactId, { footer, ...options }) {
  const { hash } = location;
  const element = createElement('div');
  const renderMessages = createRenderer(element, (messages) => [
    createParagraph('exposed.text'),
    messages.length > 0 && createParagraph('exposed.sent', { count: messages.length }),
    messages.map(({ text, groupName }) => [
      groupName && createUserText('p.author', groupName),
      createUserText('p.text.quote', text),
    ]),
  ]);
  const loadMessages = async () => renderMessages(await listExposedMessages(contactId));
  await loadMessages();
  if (mayOpenDialog(hash)) {
    const children = [createParagraph(`${key}.text`, options.values), element, footer];
    openFormDialog(key, { ...options, children });
    watchMessages(element, loadMessages);
  }
}
