// The parts that screens share.

import { createElement, createRenderer, createUserText } from '../dom.js';
import { goBack } from '../router.js';
import { createActionButton, createIconButton } from './controls.js';

const AVATAR_COLOR_COUNT = 6;

export function createHeader(...children) {
  return createElement('header', {}, createIconButton('action.back', 'back', goBack), children);
}

export function createTitle(title) {
  return Object.assign(createUserText('h1', title), { tabIndex: -1 });
}

/** Returns a screen's header, and its scrolling body. */
export function createPage(title, ...children) {
  return [createHeader(createTitle(title)), createElement('div.page', {}, children)];
}

/** The color follows the ID, so that a new contact with an old name is likely to look different. */
export function createAvatar(contactId, name) {
  const hash = [...contactId].reduce((sum, character) => sum + character.charCodeAt(0), 0);
  const initial = [...name][0].toUpperCase();
  return createElement(
    `span.avatar.color-${hash % AVATAR_COLOR_COUNT}`,
    { 'aria-hidden': true },
    initial,
  );
}

/** Creates a list row that shows `leading` and a name. */
export function createNameRow(leading, name, action) {
  return createActionButton('button.row', action, leading, createUserText('span.name', name));
}

/**
 * Returns a screen whose body is `createBody(value)`, where `value` is the JSON value that
 * `selectValue` takes from the store. The body is created again only when that value changes.
 */
export function createLiveScreen(title, selectValue, createBody) {
  const content = createPage(title);
  const renderBody = createRenderer(content[1], createBody);
  return { content, update: (conversation) => renderBody(selectValue(conversation)) };
}

/** Returns a screen's header, a fixed `instruction`, and a list that scrolls by itself. */
export function createListPage(title, instruction, list) {
  return [
    createHeader(createTitle(title)),
    createElement('div.instruction', {}, instruction),
    list,
  ];
}
