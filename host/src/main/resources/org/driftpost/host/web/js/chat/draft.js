// A conversation's unsent text. The node stores it together with the idempotency key of its send, so
// a repeated send is one message, also after a reload or a restart. The node's copy is the one
// current draft: a page without unsaved edits follows it.

import { awaitConnection, callApi, getConnectionError } from '../api/client.js';
import { ignoreApiError, isOutage, isRefusal } from '../api/errors.js';
import { createRandomHex } from '../api/login-key.js';
import { getConversation, refreshStore, storeChanged } from '../store.js';
import { Signal, coalesceCalls, waitMillis } from '../tasks.js';

const SAVE_DELAY_MILLIS = 500;
const RETRY_DELAY_MILLIS = 1000;
// The node stores 3,900 bytes of a draft, and a UTF-16 code unit takes at most 3.
const MAX_STORED_LENGTH = 1300;

const draftsByContactId = new Map();

/** Returns as much of `text` as the node stores in a draft, without half of a surrogate pair. */
export function getStoredPart(text) {
  return text.slice(0, MAX_STORED_LENGTH).replace(/[\ud800-\udbff]$/, '');
}

/** Repeats the idempotent `request` until it resolves, or the node refuses it. */
async function repeatUntilAnswered(request) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (!isOutage(error)) {
        throw error;
      }
    }
    await waitMillis(RETRY_DELAY_MILLIS);
  }
}

class Draft {
  constructor(contactId) {
    this.contactId = contactId;
    // The store's entry at the last synchronization. The store replaces it after each change.
    this.conversation = getConversation(contactId);
    this.text = this.savedText = this.conversation.draft;
    // Null until the key of a stored draft has loaded. Until then the draft must not change.
    this.idempotencyKey = this.text ? null : createRandomHex();
    this.savedKey = null;
    // The keys under which a stored draft is only a remainder of the last message.
    this.obsoleteKeys = [];
    this.isLoadDue = Boolean(this.text);
    this.isUrgent = this.savedUrgent = false;
    // The text of the send in progress, or null.
    this.pendingText = null;
    // `{text, idempotencyKey, isStored}` of the last send that reached the node or may have, until it is settled.
    this.dispatched = null;
    this.sendError = null;
    this.saveTimeoutId = 0;
    this.changed = new Signal();
    this.synchronize = coalesceCalls(() => this.exchangeText().catch(ignoreApiError));
    this.synchronize();
  }

  isSaved() {
    // The node stores no empty draft, and so no mark without a text.
    return this.text === this.savedText && (!this.text || this.isUrgent === this.savedUrgent);
  }

  isSending() {
    return this.pendingText !== null;
  }

  /** Returns whether the node may have stored a send without confirming it. */
  isUnconfirmed() {
    return this.dispatched !== null && !this.dispatched.isStored;
  }

  /** Saves the text, and forgets the last send's outcome if the history could show it. */
  close() {
    if (!this.isSending() && !getConnectionError()) {
      this.dispatched = null;
    }
    this.synchronize();
  }

  /** Loads the stored draft if another tab or program may have changed it. */
  handleStoreChange() {
    const conversation = getConversation(this.contactId);
    if (conversation && conversation !== this.conversation) {
      this.conversation = conversation;
      if (conversation.draft || this.savedText) {
        this.isLoadDue = true;
        // Otherwise a save is scheduled, which loads too.
        if (this.isSaved()) {
          this.synchronize();
        }
      }
    }
  }

  /**
   * The key of an unconfirmed send stays with its wording only. Typed again after that send has
   * ended, the same text is a new message, which the node must not take for a repeat.
   */
  selectKey(text) {
    const { dispatched, idempotencyKey } = this;
    const hasSentKey = this.isUnconfirmed() && idempotencyKey === dispatched.idempotencyKey;
    const isSentText = this.isUnconfirmed() && text.trim() === dispatched.text.trim();
    if (isSentText && (hasSentKey || this.isSending())) {
      return dispatched.idempotencyKey;
    }
    return hasSentKey || !text ? createRandomHex() : idempotencyKey;
  }

  setText(text) {
    this.text = text;
    this.sendError = null;
    this.idempotencyKey = this.selectKey(text);
    clearTimeout(this.saveTimeoutId);
    this.saveTimeoutId = setTimeout(this.synchronize, SAVE_DELAY_MILLIS);
    this.changed.notifyListeners();
  }

  toggleUrgent() {
    this.isUrgent = !this.isUrgent;
    this.sendError = null;
    this.synchronize();
    this.changed.notifyListeners();
  }

  /** Writes and loads run one at a time, so a load never returns an older text of this page. */
  async exchangeText() {
    if (!this.isSaved()) {
      await repeatUntilAnswered(() => this.writeText());
      refreshStore();
    }
    if (this.isLoadDue && !this.isSending()) {
      this.isLoadDue = false;
      await repeatUntilAnswered(() => this.loadText());
    }
  }

  async writeText() {
    const { text, idempotencyKey, isUrgent } = this;
    await callApi('PUT', '/v1/drafts', {
      contact_id: this.contactId,
      text: getStoredPart(text),
      idempotency_key: idempotencyKey,
      urgent: isUrgent,
    });
    // After a send, the node may hold a later draft of another tab, which must not be erased.
    if (this.obsoleteKeys.includes(idempotencyKey)) {
      this.isLoadDue = true;
    } else {
      this.savedText = text;
      this.savedKey = idempotencyKey;
      this.savedUrgent = isUrgent;
    }
  }

  async loadText() {
    const { idempotencyKey } = this;
    const query = { contact_id: this.contactId, limit: 1 };
    const { draft } = await callApi('GET', '/v1/conversation', query);
    if (this.isSending() || !this.isSaved() || idempotencyKey !== this.idempotencyKey) {
      return;
    }
    const isObsolete = draft.text && this.obsoleteKeys.includes(draft.idempotency_key);
    this.obsoleteKeys = [];
    if (isObsolete) {
      this.savedText = draft.text;
      this.synchronize();
      return;
    }
    if (draft.text || this.text) {
      this.isUrgent = this.savedUrgent = draft.urgent;
    }
    if (draft.text !== getStoredPart(this.text)) {
      this.text = this.savedText = draft.text;
      this.sendError = null;
    }
    this.savedKey = draft.idempotency_key;
    this.idempotencyKey = draft.idempotency_key || createRandomHex();
    this.changed.notifyListeners();
  }

  /** Resolves to null, without a request, if the field no longer shows the pending text. */
  async postMessage(parameters) {
    if (this.text === this.pendingText) {
      await awaitConnection();
    }
    if (this.text !== this.pendingText) {
      return null;
    }
    const previous = this.dispatched;
    this.dispatched = { text: this.pendingText, idempotencyKey: parameters.idempotency_key, isStored: false };
    this.changed.notifyListeners();
    try {
      return await callApi('POST', '/v1/messages', parameters);
    } catch (error) {
      if (isRefusal(error)) {
        this.dispatched = previous;
      }
      throw error;
    }
  }

  /** Resolves to whether the node confirmed the message. `sendError` holds a refusal. */
  async send() {
    const { contactId, text, idempotencyKey } = this;
    const parameters = {
      contact_id: contactId,
      text: text.trim(),
      idempotency_key: idempotencyKey,
      urgent: this.isUrgent,
    };
    this.pendingText = text;
    this.sendError = null;
    this.changed.notifyListeners();
    let result = null;
    try {
      result = await repeatUntilAnswered(() => this.postMessage(parameters));
    } catch (error) {
      this.sendError = error;
    }
    this.pendingText = null;
    if (result) {
      // The send deletes the stored draft, unless a concurrent save or an earlier key keeps it.
      this.obsoleteKeys = this.savedText ? [idempotencyKey, this.savedKey] : [idempotencyKey];
      this.savedText = '';
      this.isLoadDue = true;
      this.isUrgent = false;
      this.idempotencyKey = createRandomHex();
      // What was typed during the send is the next draft. Any other edit came too late.
      const isEdited = !this.text.startsWith(text);
      this.dispatched = isEdited ? { text, isStored: true } : null;
      this.setText(isEdited ? this.text : this.text.slice(text.length));
    }
    this.synchronize();
    this.changed.notifyListeners();
    return Boolean(result);
  }
}

export function getDraft(contactId) {
  if (!draftsByContactId.has(contactId)) {
    draftsByContactId.set(contactId, new Draft(contactId));
  }
  return draftsByContactId.get(contactId);
}

/** Drops the page's copy, after the node has erased the conversation. */
export function forgetDraft(contactId) {
  // This also ends a pending send or save.
  Object.assign(draftsByContactId.get(contactId) || {}, { text: '', savedText: '' });
  draftsByContactId.delete(contactId);
}

function saveDrafts() {
  draftsByContactId.forEach((draft) => draft.synchronize());
}

storeChanged.addListener(() => draftsByContactId.forEach((draft) => draft.handleStoreChange()));
document.addEventListener('visibilitychange', saveDrafts);
addEventListener('blur', saveDrafts);
addEventListener('beforeunload', (event) => {
  saveDrafts();
  const isAtRisk = (draft) => !draft.isSaved() || draft.isSending();
  if (getConnectionError() && [...draftsByContactId.values()].some(isAtRisk)) {
    event.preventDefault();
    event.returnValue = true;
  }
});
