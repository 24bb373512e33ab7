// The text field, its size counter, and the buttons that mark it urgent and send it.

import { callApi, connectionChanged, getConnectionError } from '../api/client.js';
import { describeError, ignoreApiError } from '../api/errors.js';
import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { coalesceCalls } from '../tasks.js';
import { createIconButton, createInput } from '../widgets/controls.js';
import { createIcon } from '../widgets/icons.js';
import { getStoredPart } from './draft.js';

// Only the node knows a text's encoded size, which never exceeds its size in UTF-8.
const MIN_MEASURED_BYTES = 170;
const MAX_SHOWN_LETTER_COUNT = 60;
const BLANK_TEXT = /^[\s\p{Cf}\p{Cc}]*$/u;

/** A letter takes 1 to 4 bytes, so this assumes that further letters are like those of `text`. */
async function estimateRemainingLetters(text) {
  const measuredText = getStoredPart(text);
  if (new TextEncoder().encode(measuredText).length < MIN_MEASURED_BYTES) {
    return Infinity;
  }
  const size = await callApi('POST', '/v1/text-sizes', { text: measuredText });
  const fittingCount = ([...measuredText].length * size.max_bytes) / size.size_bytes;
  return Math.floor(fittingCount) - [...text].length;
}

/** Returns what is known about a send that did not end as the field suggests, or ''. */
function describeOutcome(draft) {
  const { text, pendingText, dispatched } = draft;
  if (text === pendingText && (!draft.isUnconfirmed() || dispatched.text === text)) {
    const key = draft.isUnconfirmed() ? 'composer.unconfirmed' : 'composer.waiting';
    return getConnectionError() ? translate(key) : '';
  }
  const isContinued = pendingText !== null && !getConnectionError() && text.startsWith(pendingText);
  if (!dispatched || isContinued) {
    return '';
  }
  return translate(dispatched.isStored ? 'composer.sent' : 'composer.maybe_sent', dispatched);
}

export class Composer {
  constructor(draft, onSent) {
    const label = translate('composer.placeholder');
    this.draft = draft;
    this.onSent = onSent;
    this.remainingLetterCount = Infinity;
    this.measureText = coalesceCalls(() => this.countRemainingLetters().catch(ignoreApiError));
    const properties = { rows: 1, placeholder: label, 'aria-label': label };
    this.input = createInput('text', properties, 'textarea');
    this.sendButton = createElement(
      'button#send.icon-button',
      { 'aria-label': translate('composer.send') },
      createIcon('send'),
    );
    this.error = createElement('p.error', { role: 'alert' });
    this.outcome = createElement('p.error.outcome', { role: 'alert' });
    this.counter = createElement('p.remaining');
    this.urgentButton = createIconButton('composer.urgent', 'urgent', () => draft.toggleUrgent());
    this.urgentNote = createElement('p.urgent-note');
    const row = createElement('div', {}, this.urgentButton, this.input, this.sendButton);
    const notes = [this.outcome, this.error, this.urgentNote, this.counter];
    this.element = createElement('form.composer', {}, notes, row);

    this.input.oninput = () => draft.setText(this.input.value);
    this.input.onkeydown = (event) => this.handleKey(event);
    // The focus stays in the text field, so the on-screen keyboard stays open.
    this.sendButton.onmousedown = this.urgentButton.onmousedown = (event) => event.preventDefault();
    this.element.onsubmit = (event) => this.handleSubmit(event);
    this.removers = [draft.changed, connectionChanged].map((signal) =>
      signal.addListener(() => this.update()),
    );
  }

  close() {
    this.removers.forEach((removeListener) => removeListener());
    this.draft.close();
  }

  handleKey(event) {
    const hasKeyboard = matchMedia('(hover: hover)').matches;
    if (hasKeyboard && event.key === 'Enter' && !event.shiftKey && !event.isComposing) {
      this.handleSubmit(event);
    }
  }

  async handleSubmit(event) {
    event.preventDefault();
    if (!this.sendButton.disabled && (await this.draft.send())) {
      this.onSent();
    }
  }

  async countRemainingLetters() {
    const text = this.draft.text.trim();
    if (text !== this.measuredText) {
      this.remainingLetterCount = await estimateRemainingLetters(text);
      this.measuredText = text;
      this.renderControls();
    }
  }

  update() {
    const { input, draft } = this;
    if (input.value !== draft.text) {
      input.value = draft.text;
    }
    // A request that the node has not answered yet cannot be taken back.
    const isStalled = draft.isSending() && getConnectionError() === 'stalled';
    input.readOnly = !draft.idempotencyKey || isStalled;
    input.style.height = 'auto';
    input.style.height = `${input.scrollHeight}px`;
    this.renderControls();
    this.measureText();
  }

  renderControls() {
    const { draft, remainingLetterCount } = this;
    const isTooLong = remainingLetterCount < 0;
    this.sendButton.disabled =
      !draft.idempotencyKey || draft.isSending() || isTooLong || BLANK_TEXT.test(draft.text);
    this.urgentButton.disabled = !draft.idempotencyKey || draft.isSending();
    this.urgentButton.setAttribute('aria-pressed', draft.isUrgent);
    this.urgentNote.textContent = draft.isUrgent ? translate('composer.urgent.text') : '';
    this.counter.classList.toggle('exceeded', isTooLong);
    this.counter.textContent =
      remainingLetterCount > MAX_SHOWN_LETTER_COUNT
        ? ''
        : translate(isTooLong ? 'composer.too_long' : 'composer.remaining', {
            count: Math.abs(remainingLetterCount),
          });
    this.outcome.textContent = describeOutcome(draft);
    if (draft.text !== getStoredPart(draft.text)) {
      this.error.textContent = translate('composer.partly_saved');
    } else {
      this.error.textContent = draft.sendError ? describeError(draft.sendError) : '';
    }
  }
}
