// Buttons, fields and forms. A control's `data-key` is the translation key of its label.

import { ApiError, describeError } from '../api/errors.js';
import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { createIcon } from './icons.js';
import { guardAgainstTaps } from './tap-guard.js';
import { showToast } from './toast.js';

/** Runs `action` with `button` disabled, and passes a failure's description to `showError`. */
async function runAction(button, action, showError) {
  button.disabled = true;
  try {
    await action();
  } catch (error) {
    showError(describeError(error));
  } finally {
    button.disabled = false;
  }
}

/** Creates a button from a selector. A failure of `action`, which may be async, shows as a toast. */
export function createActionButton(selector, action, ...children) {
  const button = createElement(selector, { type: 'button' }, children);
  button.onclick = () => runAction(button, action, showToast);
  return button;
}

/** `style` is `primary`, `secondary`, `danger` or `link`. */
export function createButton(key, action, { style = 'secondary', icon, values } = {}) {
  const label = translate(key, values);
  const button = createActionButton(`button.${style}`, action, icon && createIcon(icon), label);
  button.dataset.key = key;
  return button;
}

export function createIconButton(key, icon, action) {
  const button = createActionButton('button.icon-button', action, createIcon(icon));
  button.dataset.key = key;
  button.title = translate(key);
  button.setAttribute('aria-label', button.title);
  return button;
}

/** Creates a full-width menu entry with an optional second line. */
export function createMenuItem(key, icon, action, { detail, isDanger, values } = {}) {
  const button = createActionButton(
    isDanger ? 'button.menu-item.destructive' : 'button.menu-item',
    action,
    createIcon(icon),
    createElement('span', {}, translate(key, values), detail && createElement('small', {}, detail)),
  );
  button.dataset.key = key;
  return button;
}

export function createParagraph(key, values) {
  return createElement('p', { 'data-key': key }, translate(key, values));
}

export function createInput(name, properties = {}, tag = 'input') {
  return createElement(tag, { name, dir: 'auto', autocomplete: 'off', ...properties });
}

/** Returns the contact name in `input`, or throws if it is blank. */
export function getName(input) {
  const name = input.value.trim();
  if (!name) {
    throw new ApiError('name_blank');
  }
  return name;
}

export function createField(key, input) {
  return createElement('label.field', {}, translate(key), input);
}

/** Creates the label of a checkbox or a radio button. */
export function createChoice(input, label) {
  return createElement('label.choice', {}, input, createElement('span', {}, label));
}

/** Creates a form whose submit button runs `action`, and which shows the failure above it. */
export function createForm(submitKey, action, children, { style = 'primary', cancel } = {}) {
  const error = createElement('p.error', { role: 'alert' });
  const submit = createElement(`button.${style}`, { 'data-key': submitKey }, translate(submitKey));
  const cancelButton = cancel && createButton('action.cancel', cancel);
  const buttons = createElement('div.buttons', {}, cancelButton, submit);
  // The browser's own validation messages would be in the browser's language.
  const form = createElement('form', { noValidate: true }, children, error, buttons);
  form.oninput = () => (error.textContent = '');
  form.onsubmit = async (event) => {
    event.preventDefault();
    error.textContent = '';
    // A request that is on its way cannot be taken back.
    const setCancellable = (isCancellable) => cancelButton && (cancelButton.disabled = !isCancellable);
    setCancellable(false);
    await runAction(submit, action, (text) => (error.textContent = text));
    setCancellable(true);
  };
  return form;
}

/** Creates a highlighted panel for a condition, with the buttons that resolve it. */
export function createNotice(key, values, ...buttons) {
  return createElement(
    'div.notice',
    {},
    createParagraph(key, values),
    buttons.some(Boolean) && guardAgainstTaps(createElement('div.buttons', {}, buttons)),
  );
}
