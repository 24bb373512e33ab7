// What a contact's old phone can still read after it is replaced.

import { callApi } from '../api/client.js';
import { createUserText } from '../dom.js';
import { createParagraph } from '../widgets/controls.js';

const MAX_QUOTED_COUNT = 3;

/** Resolves to paragraphs that name the messages which have left and are not confirmed. */
export async function describeExposedMessages({ name }) {
  const messages = await callApi('GET', '/v1/outbox', { contact: name, state: 'sent' });
  return [
    createParagraph('exposed.text'),
    messages.length > 0 && createParagraph('exposed.sent', { count: messages.length }),
    messages.slice(-MAX_QUOTED_COUNT).map(({ text }) => createUserText('p.text.quote', text)),
  ];
}
