// The chat page. It only lists the inbox, so it never takes a message away from `receive`.
// Users' text enters the page through textContent alone.

import { callApi, watchChanges } from './api.js';

const MAX_MESSAGE_BYTES = 230;
const PAGE_MESSAGE_COUNT = 100;
const PREVIEW_MESSAGE_COUNT = 1000;
const MAX_LISTED_CONTACTS = 200;
// Expiry and clock faults raise no event.
const REFRESH_INTERVAL_MILLIS = 30_000;
// Creating a format costs far more than using one.
const TIME_FORMAT = new Intl.DateTimeFormat([], { month: 'short', day: 'numeric', hour: 'numeric', minute: '2-digit' });
const MESSAGE_STATES = {
  queued: 'Queued on this phone',
  sent: 'Sent ✓',
  delivered: 'Delivered ✓✓',
  unconfirmed: 'Expired, unconfirmed',
};
const CONTACT_STATES = {
  invited: 'Invited, no answer yet',
  connecting: 'Connecting; you can write already',
  established: 'No recent messages',
};

const state = {
  contacts: [],
  latestByName: new Map(),
  selectedName: null,
  messageLimit: PAGE_MESSAGE_COUNT,
  draftsByName: new Map(),
  idempotencyKey: crypto.randomUUID(),
  // The IDs of the newest messages that were shown. They name nobody.
  readIds: new Set(JSON.parse(localStorage.getItem('readIds') ?? '[]')),
  refreshing: false,
  refreshRequested: false,
};

const getElement = (id) => document.getElementById(id);
const getSelectedContact = () => state.contacts.find(({ name }) => name === state.selectedName);
// A delayed message belongs where it arrived, or it would appear above what was already read.
const getTime = (message) => message.delivered ?? message.created;

function createElement(tag, className, text = '') {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

function createUserText(tag, className, text) {
  return Object.assign(createElement(tag, className, text), { dir: 'auto' });
}

async function loadMessages(parameters) {
  const lists = await Promise.all([
    callApi('GET', '/v1/inbox', parameters),
    callApi('GET', '/v1/outbox', parameters),
  ]);
  return lists.flat().sort((a, b) => getTime(a).localeCompare(getTime(b)));
}

function renderWarnings(messages) {
  getElement('warnings').replaceChildren(...messages.map((text) => createElement('p', '', text)));
}

function renderStatus(status) {
  renderWarnings(status.warnings.map(({ message }) => message));
  const toMegabytes = (bytes) => (bytes / 1e6).toFixed(1);
  getElement('summary').textContent =
    `Zone ${status.current_zone ?? 'unknown'} · ` +
    `${toMegabytes(status.used_bytes)} of ${toMegabytes(status.capacity_bytes)} MB used`;
}

function createContactItem(contact) {
  const latest = state.latestByName.get(contact.name);
  const unread = latest?.from !== undefined && !state.readIds.has(latest.id);
  const button = createElement('button', unread ? 'unread' : '');
  button.setAttribute('aria-current', contact.name === state.selectedName);
  button.append(
    createUserText('span', 'name', contact.name),
    createUserText('span', 'preview', latest?.text ?? CONTACT_STATES[contact.state]),
  );
  button.addEventListener('click', () => selectContact(contact.name));
  const item = createElement('li', '');
  item.append(button);
  return item;
}

function renderContacts() {
  const query = getElement('search').value.toLowerCase();
  const getLatestTime = ({ name }) => getTime(state.latestByName.get(name) ?? { created: '' });
  const matches = state.contacts
    .filter(({ name }) => name.toLowerCase().includes(query))
    .sort((a, b) => getLatestTime(b).localeCompare(getLatestTime(a)) || a.name.localeCompare(b.name));
  const items = matches.slice(0, MAX_LISTED_CONTACTS).map(createContactItem);
  if (matches.length > items.length) {
    items.push(createElement('li', 'hint', `Search to find ${matches.length - items.length} more.`));
  } else if (state.contacts.length === 0) {
    items.push(createElement('li', 'hint', 'No contacts yet. Add one to start.'));
  }
  getElement('contacts').replaceChildren(...items);
}

function createMessageItem(message) {
  const outgoing = message.to !== undefined;
  const item = createElement('li', outgoing ? 'outgoing' : 'incoming');
  const time = TIME_FORMAT.format(new Date(message.created));
  item.append(
    createUserText('p', 'text', message.text),
    createElement('p', 'meta', outgoing ? `${time} · ${MESSAGE_STATES[message.state]}` : time),
  );
  return item;
}

function renderMessages(messages) {
  const history = getElement('history');
  const distanceToEnd = history.scrollHeight - history.scrollTop - history.clientHeight;
  getElement('show-earlier').hidden = messages.length < state.messageLimit;
  getElement('messages').replaceChildren(
    ...messages.slice(-state.messageLimit).map(createMessageItem),
  );
  history.scrollTop = history.scrollHeight - history.clientHeight - distanceToEnd;
  if (messages.length > 0) {
    state.readIds.add(messages.at(-1).id);
    localStorage.setItem('readIds', JSON.stringify([...state.readIds].slice(-PREVIEW_MESSAGE_COUNT)));
  }
}

async function loadAndRender() {
  const [status, contacts, recent] = await Promise.all([
    callApi('GET', '/v1/status'),
    callApi('GET', '/v1/contacts'),
    loadMessages({ limit: PREVIEW_MESSAGE_COUNT }),
  ]);
  renderStatus(status);
  state.contacts = contacts;
  state.latestByName = new Map(recent.map((message) => [message.from ?? message.to, message]));
  const contact = getSelectedContact();
  if (contact) {
    const messages = await loadMessages({ contact: contact.name, limit: state.messageLimit });
    if (contact.name === state.selectedName) {
      renderMessages(messages);
    }
  }
  renderContacts();
}

/** Reloads the page's data. Calls during a reload collapse into one more reload. */
async function refreshPage() {
  state.refreshRequested = true;
  while (state.refreshRequested && !state.refreshing) {
    state.refreshRequested = false;
    state.refreshing = true;
    await loadAndRender().catch((error) => renderWarnings([error.message]));
    state.refreshing = false;
  }
}

function setDraft(text) {
  getElement('text').value = text;
  handleDraftChange();
}

function handleDraftChange() {
  const byteCount = new TextEncoder().encode(getElement('text').value).length;
  getElement('byte-count').textContent = `${byteCount} / ${MAX_MESSAGE_BYTES} bytes`;
  getElement('byte-count').classList.toggle('exceeded', byteCount > MAX_MESSAGE_BYTES);
  getElement('send').disabled = byteCount === 0 || byteCount > MAX_MESSAGE_BYTES;
  // A second tap on an unchanged draft repeats the key, and so sends nothing twice.
  state.idempotencyKey = crypto.randomUUID();
}

function selectContact(name) {
  state.draftsByName.set(state.selectedName, getElement('text').value);
  state.selectedName = name;
  state.messageLimit = PAGE_MESSAGE_COUNT;
  document.body.classList.toggle('conversation-open', name !== null);
  getElement('conversation').hidden = name === null;
  getElement('contact-name').textContent = name;
  getElement('messages').replaceChildren();
  getElement('composer').querySelector('.error').textContent = '';
  setDraft(state.draftsByName.get(name) ?? '');
  refreshPage();
}

async function sendDraft() {
  const key = state.idempotencyKey;
  const text = getElement('text').value;
  await callApi('POST', '/v1/messages', { to: state.selectedName, text, idempotency_key: key });
  if (state.idempotencyKey === key) {
    setDraft('');
  }
  getElement('history').scrollTop = getElement('history').scrollHeight;
}

async function showInvitation({ name, uri }) {
  const { rows } = await callApi('POST', '/v1/qr-codes', { text: uri });
  const canvas = Object.assign(getElement('qr-code'), { width: rows.length, height: rows.length });
  const context = canvas.getContext('2d');
  rows.forEach((row, y) =>
    [...row].forEach((module, x) => {
      context.fillStyle = module === '1' ? '#000' : '#fff';
      context.fillRect(x, y, 1, 1);
    }),
  );
  getElement('invitation-name').textContent = name;
  getElement('invitation-uri').textContent = uri;
  getElement('invitation').showModal();
}

async function addContact() {
  const name = getElement('new-name').value.trim();
  const uri = getElement('new-uri').value.trim();
  if (uri) {
    await callApi('POST', '/v1/contacts', { name, uri });
    selectContact(name);
  } else {
    await showInvitation(await callApi('POST', '/v1/invitations', { name }));
  }
  getElement('add-contact').close();
}

function openDialog(id) {
  getElement(id).querySelector('.error').textContent = '';
  getElement(id).showModal();
}

function updateSubmitLabel() {
  const accepting = getElement('new-uri').value.trim() !== '';
  getElement('submit-contact').textContent = accepting ? 'Accept invitation' : 'Create invitation';
}

function openAddContact() {
  getElement('add-contact').querySelector('form').reset();
  updateSubmitLabel();
  openDialog('add-contact');
}

function openDetails() {
  const contact = getSelectedContact();
  const introduction = contact?.introduced_by ? `${contact.introduced_by} introduced you. ` : '';
  getElement('safety-number').textContent = contact?.safety_number ?? '';
  getElement('safety-advice').textContent = contact?.safety_number
    ? `${introduction}Compare it in person. If both phones show the same number, nobody is between you.`
    : 'There is none until this contact has answered.';
  openDialog('details');
}

async function removeContact() {
  if (confirm(`Remove ${state.selectedName}? You need a new invitation to write again.`)) {
    await callApi('DELETE', '/v1/contacts', { name: state.selectedName });
    getElement('details').close();
    selectContact(null);
  }
}

async function replaceContact() {
  if (confirm(`Invite a new phone for ${state.selectedName}? The old phone is cut off.`)) {
    await showInvitation(await callApi('POST', '/v1/replacements', { name: state.selectedName }));
    getElement('details').close();
  }
}

/** Runs `action` on an event, and shows its failure in the enclosing form or dialog. */
function bindAction(element, eventType, action) {
  const errorElement = element.closest('form, dialog').querySelector('.error');
  element.addEventListener(eventType, (event) => {
    event.preventDefault();
    errorElement.textContent = '';
    action().catch((error) => (errorElement.textContent = error.message));
  });
}

bindAction(getElement('composer'), 'submit', sendDraft);
bindAction(getElement('add-contact').querySelector('form'), 'submit', addContact);
bindAction(getElement('remove-contact'), 'click', removeContact);
bindAction(getElement('replace-contact'), 'click', replaceContact);
getElement('text').addEventListener('input', handleDraftChange);
getElement('search').addEventListener('input', renderContacts);
getElement('new-uri').addEventListener('input', updateSubmitLabel);
getElement('back').addEventListener('click', () => selectContact(null));
getElement('open-add-contact').addEventListener('click', openAddContact);
getElement('open-details').addEventListener('click', openDetails);
getElement('show-earlier').addEventListener('click', () => {
  state.messageLimit += PAGE_MESSAGE_COUNT;
  refreshPage();
});
for (const button of document.querySelectorAll('dialog .close')) {
  button.addEventListener('click', () => button.closest('dialog').close());
}
setInterval(refreshPage, REFRESH_INTERVAL_MILLIS);
watchChanges(refreshPage);
