// A conversation's unsent text. The node stores it together with the idempotency key of its send, so
// a repeated send is one message, also after a reload or a restart.

import { callApi, getConnectionError } from '../api/client.js';
import { ignoreApiError, isOutage } from '../api/errors.js';
import { createRandomHex } from '../api/login-key.js';
import { getConversation, refreshStore } from '../store.js';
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

/** Repeats an idempotent request until the node answers it, or `getParameters` returns null. */
async function callUntilAnswered(method, path, getParameters) {
  for (let parameters = getParameters(); parameters; parameters = getParameters()) {
    try {
      return await callApi(method, path, parameters);
    } catch (error) {
      if (!isOutage(error)) {
        throw error;
      }
    }
    await waitMillis(RETRY_DELAY_MILLIS);
  }
  return null;
}

class Draft {
  constructor(contactId) {
    this.contactId = contactId;
    this.text = this.savedText = getConversation(contactId).draft;
    // Null until the key of a stored draft has loaded. Until then the draft must not change.
    this.idempotencyKey = this.text ? null : createRandomHex();
    this.isUrgent = false;
    this.isSending = false;
    this.isWithdrawn = false;
    this.sendError = null;
    this.saveTimeoutId = 0;
    this.changed = new Signal();
    this.save = coalesceCalls(() => this.writeText().catch(ignoreApiError));
    if (this.text) {
      this.loadStoredDraft().catch(ignoreApiError);
    }
  }

  async loadStoredDraft() {
    const getParameters = () => ({ contact_id: this.contactId, limit: 1 });
    const { draft } = await callUntilAnswered('GET', '/v1/conversation', getParameters);
    this.text = this.savedText = draft.text;
    this.idempotencyKey = draft.idempotency_key || createRandomHex();
    this.changed.notifyListeners();
  }

  isSaved() {
    return this.text === this.savedText;
  }

  setText(text) {
    // An edit during an outage corrects the message, so the old text must not be tried again.
    this.isWithdrawn = this.isSending && (this.isWithdrawn || Boolean(getConnectionError()));
    this.text = text;
    this.sendError = null;
    if (!text) {
      this.idempotencyKey = createRandomHex();
    }
    clearTimeout(this.saveTimeoutId);
    this.saveTimeoutId = setTimeout(this.save, SAVE_DELAY_MILLIS);
    this.changed.notifyListeners();
  }

  toggleUrgent() {
    this.isUrgent = !this.isUrgent;
    this.sendError = null;
    this.changed.notifyListeners();
  }

  async writeText() {
    if (!this.isSaved()) {
      let text;
      await callUntilAnswered('PUT', '/v1/drafts', () => {
        text = this.text;
        return {
          contact_id: this.contactId,
          text: getStoredPart(text),
          idempotency_key: this.idempotencyKey,
        };
      });
      this.savedText = text;
      refreshStore();
    }
  }

  /** Resolves to whether the node stored the message. `sendError` holds a refusal. */
  async send() {
    const { contactId, text, idempotencyKey } = this;
    const parameters = {
      contact_id: contactId,
      text: text.trim(),
      idempotency_key: idempotencyKey,
      urgent: this.isUrgent,
    };
    this.isSending = true;
    this.sendError = null;
    this.changed.notifyListeners();
    let result = null;
    try {
      const getParameters = () => (this.isWithdrawn ? null : parameters);
      result = await callUntilAnswered('POST', '/v1/messages', getParameters);
    } catch (error) {
      this.sendError = error;
    }
    this.isSending = this.isWithdrawn = false;
    if (result) {
      // The send deletes the stored draft, but a concurrent save can have stored it again.
      this.savedText = null;
      this.isUrgent = false;
      this.idempotencyKey = createRandomHex();
      // What was typed during the send is the next draft.
      this.setText(this.text.startsWith(text) ? this.text.slice(text.length) : this.text);
    }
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
  draftsByContactId.delete(contactId);
}

function saveDrafts() {
  draftsByContactId.forEach((draft) => draft.save());
}

document.addEventListener('visibilitychange', saveDrafts);
addEventListener('beforeunload', (event) => {
  saveDrafts();
  if (getConnectionError() && [...draftsByContactId.values()].some((draft) => !draft.isSaved())) {
    event.preventDefault();
    event.returnValue = true;
  }
});
