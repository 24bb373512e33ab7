// The text field, its size counter and the send button.

import { callApi, connectionChanged, getConnectionError } from '../api/client.js';
import { describeError, ignoreApiError } from '../api/errors.js';
import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { coalesceCalls } from '../tasks.js';
import { createInput } from '../widgets/controls.js';
import { createIcon } from '../widgets/icons.js';

// The node stores 3,900 bytes of a draft, and a UTF-16 code unit takes at most 3.
const MAX_DRAFT_LENGTH = 1300;
// Only the node knows a text's encoded size, which never exceeds its size in UTF-8.
const MIN_MEASURED_BYTES = 170;
const MAX_SHOWN_REMAINING_BYTES = 60;
const BLANK_TEXT = /^[\s\p{Cf}\p{Cc}]*$/u;

export class Composer {
  constructor(draft, onSent) {
    const label = translate('composer.placeholder');
    this.draft = draft;
    this.onSent = onSent;
    this.remainingBytes = Infinity;
    this.measureText = coalesceCalls(() => this.fetchRemainingBytes().catch(ignoreApiError));
    const properties = {
      rows: 1,
      maxLength: MAX_DRAFT_LENGTH,
      placeholder: label,
      'aria-label': label,
    };
    this.input = createInput('text', properties, 'textarea');
    this.sendButton = createElement(
      'button#send.icon-button',
      { 'aria-label': translate('composer.send') },
      createIcon('send'),
    );
    this.error = createElement('p.error', { role: 'alert' });
    this.counter = createElement('p.remaining');
    const row = createElement('div', {}, this.input, this.sendButton);
    this.element = createElement('form.composer', {}, this.error, this.counter, row);

    this.input.oninput = () => draft.setText(this.input.value);
    this.input.onkeydown = (event) => this.handleKey(event);
    // The focus stays in the text field, so the on-screen keyboard stays open.
    this.sendButton.onmousedown = (event) => event.preventDefault();
    this.element.onsubmit = (event) => this.handleSubmit(event);
    this.removers = [draft.changed, connectionChanged].map((signal) =>
      signal.addListener(() => this.update()),
    );
  }

  close() {
    this.removers.forEach((removeListener) => removeListener());
    this.draft.save();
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

  async fetchRemainingBytes() {
    const text = this.draft.text.trim();
    if (text !== this.measuredText) {
      const isShort = new TextEncoder().encode(text).length < MIN_MEASURED_BYTES;
      const size = isShort ? null : await callApi('POST', '/v1/text-sizes', { text });
      this.remainingBytes = size ? size.max_bytes - size.size_bytes : Infinity;
      this.measuredText = text;
      this.renderControls();
    }
  }

  update() {
    const { input, draft } = this;
    if (input.value !== draft.text) {
      input.value = draft.text;
    }
    input.readOnly = !draft.idempotencyKey;
    input.style.height = 'auto';
    input.style.height = `${input.scrollHeight}px`;
    this.renderControls();
    this.measureText();
  }

  renderControls() {
    const { draft, remainingBytes } = this;
    const isTooLong = remainingBytes < 0;
    this.sendButton.disabled =
      !draft.idempotencyKey || draft.isSending || isTooLong || BLANK_TEXT.test(draft.text);
    this.counter.classList.toggle('exceeded', isTooLong);
    this.counter.textContent =
      remainingBytes > MAX_SHOWN_REMAINING_BYTES
        ? ''
        : translate(isTooLong ? 'composer.too_long' : 'composer.remaining', {
            count: Math.abs(remainingBytes),
          });
    if (draft.isSending && getConnectionError()) {
      this.error.textContent = translate('composer.waiting');
    } else {
      this.error.textContent = draft.sendError ? describeError(draft.sendError) : '';
    }
  }
}
