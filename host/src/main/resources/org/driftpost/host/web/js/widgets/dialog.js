// Modal dialogs. Back, Escape and a tap outside close them.

import { createElement, setChildren } from '../dom.js';
import { translate } from '../i18n.js';
import { goBack, pushDialogEntry } from '../router.js';
import { createChoice, createForm, createMenuItem } from './controls.js';
import { guardAgainstTaps } from './tap-guard.js';

/** A modal dialog makes the alarm banner inert, although it shows around the dialog. */
function findAlarmButton(x, y) {
  const isAtPoint = (element) => {
    const { left, right, top, bottom } = element.getBoundingClientRect();
    return x >= left && x <= right && y >= top && y <= bottom;
  };
  const banner = document.getElementById('alarms');
  const isVisible = isAtPoint(banner) && !isAtPoint(document.querySelector('dialog'));
  return isVisible && [...banner.querySelectorAll('button')].find(isAtPoint);
}

/** Shows a dialog, and returns an async function that closes it if it is still open. */
function openDialog(title, children) {
  const heading = createElement('h2#dialog-title', {}, title);
  const content = createElement('div', {}, heading, children);
  const dialog = createElement('dialog', { 'aria-labelledby': heading.id }, content);
  const close = async () => dialog.isConnected && goBack();
  dialog.addEventListener('click', async ({ target, clientX, clientY }) => {
    if (target === dialog) {
      const button = findAlarmButton(clientX, clientY);
      await close();
      if (button) {
        button.click();
      }
    }
  });
  dialog.onclose = close;
  pushDialogEntry(() => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
  guardAgainstTaps(dialog);
  return close;
}

/**
 * Shows a form whose title and button have the keys `KEY.title` and `KEY.submit`. Once `action`
 * succeeds, the dialog closes, and then `onDone` gets the result.
 */
export function openFormDialog(key, { values, children, isDanger, action, onDone = () => {} }) {
  const handleSubmit = async () => {
    const result = await action();
    await close();
    await onDone(result);
  };
  const options = { style: isDanger ? 'danger' : 'primary', cancel: () => close() };
  const close = openDialog(
    translate(`${key}.title`, values),
    createForm(`${key}.submit`, handleSubmit, children, options),
  );
}

/**
 * Shows `children` and a menu of `{key, icon, action, isDanger}`; falsy `items` are left out.
 * Returns the dialog's `element`, `close`, and `update`, which takes new values of the parameters.
 */
export function openMenuDialog(title, children, items) {
  const createItem = ({ key, icon, action, isDanger }) =>
    createMenuItem(key, icon, () => close().then(action), { isDanger });
  const createContent = (content, menuItems) => {
    const allItems = [...menuItems.filter(Boolean), { key: 'action.close', icon: 'back' }];
    return [content, createElement('div.menu', {}, allItems.map(createItem))];
  };
  const element = createElement('div', {}, createContent(children, items));
  const close = openDialog(title, element);
  const update = (newTitle, newChildren, newItems) => {
    const getItemTops = () =>
      [...element.lastChild.children].map((item) => item.getBoundingClientRect().top).join();
    const previousTops = getItemTops();
    element.previousSibling.textContent = newTitle;
    setChildren(element, createContent(newChildren, newItems));
    // Another item may now be under the finger.
    if (getItemTops() !== previousTops) {
      guardAgainstTaps(element);
    }
  };
  return { element, close, update };
}

/** As `openFormDialog`, for one of `choices`, each `[value, label]`. `action` gets the value. */
export function openChoiceDialog(key, { choices, initialChoice, children, action, ...options }) {
  let choice = initialChoice;
  const createRadio = ([value, label]) => {
    const properties = { type: 'radio', name: 'choice', value, checked: value === choice };
    return createChoice(
      createElement('input', { ...properties, onchange: () => (choice = value) }),
      label,
    );
  };
  openFormDialog(key, {
    ...options,
    children: [children, choices.map(createRadio)],
    action: () => action(choice),
  });
}

/** Returns false if the user has left the screen `hash`, or opened a dialog, during a load. */
export function mayOpenDialog(hash) {
  return location.hash === hash && !document.querySelector('dialog');
}
