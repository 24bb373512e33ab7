// A search field above a virtual list: only the rows near the viewport exist.

import { createElement, createListRenderer } from '../dom.js';
import { translate } from '../i18n.js';
import { filterByName } from '../search.js';
import { createInput } from './controls.js';

const ROW_HEIGHT_REM = 4.25;
const EMBEDDED_ROW_HEIGHT_REM = 3.25;
// So many rows of an embedded list are visible without scrolling.
const EMBEDDED_ROW_COUNT = 4;
const OVERSCAN_ROW_COUNT = 8;

export class SearchableList {
  /**
   * Items are immutable and have a `name`. `emptyContent` shows while there are none. The list
   * fills its screen, unless it has the `embeddedClass` of a list among other content.
   */
  constructor(searchKey, createRow, emptyContent, embeddedClass) {
    const label = translate(searchKey);
    this.rowHeightRem = embeddedClass ? EMBEDDED_ROW_HEIGHT_REM : ROW_HEIGHT_REM;
    this.maxUnsearchedCount = embeddedClass ? EMBEDDED_ROW_COUNT : 0;
    this.items = null;
    this.matches = [];
    this.search = createInput('search', {
      hidden: true,
      type: 'search',
      placeholder: label,
      'aria-label': label,
    });
    this.rows = createElement('ul.rows');
    this.empty = createElement('div.empty', { hidden: true }, emptyContent);
    this.noMatch = createElement('p.empty', { hidden: true }, translate('search.no_match'));
    this.viewport = createElement('div.viewport', {}, this.empty, this.noMatch, this.rows);
    this.element = createElement('div.searchable-list', {}, this.search, this.viewport);
    if (embeddedClass) {
      this.element.classList.add('embedded', embeddedClass);
      // Half a row shows that there are more.
      this.viewport.style.maxHeight = `${(EMBEDDED_ROW_COUNT + 0.5) * this.rowHeightRem}rem`;
    }
    this.renderItems = createListRenderer(this.rows, (item) => {
      const row = createElement('li', {}, createRow(item));
      row.style.height = `${this.rowHeightRem}rem`;
      return row;
    });
    this.search.oninput = () => {
      this.viewport.scrollTop = 0;
      this.setItems(this.items);
    };
    this.viewport.addEventListener('scroll', () => this.renderRows(), { passive: true });
  }

  setItems(items) {
    this.items = items;
    this.matches = filterByName(items, this.search.value);
    this.search.hidden = items.length <= this.maxUnsearchedCount && !this.search.value;
    this.empty.hidden = items.length > 0 || !this.empty.firstChild;
    this.noMatch.hidden = items.length === 0 || this.matches.length > 0;
    this.rows.style.height = `${this.matches.length * this.rowHeightRem}rem`;
    this.renderRows();
  }

  renderRows() {
    const rowHeight =
      this.rowHeightRem * parseFloat(getComputedStyle(document.documentElement).fontSize);
    // The screen's size bounds the viewport's in any orientation, so a resize needs no new rows.
    const visibleCount = Math.ceil(Math.max(screen.width, screen.height, innerHeight) / rowHeight);
    const firstVisibleIndex = Math.floor(this.viewport.scrollTop / rowHeight);
    const startIndex = Math.max(0, firstVisibleIndex - OVERSCAN_ROW_COUNT);
    const endIndex = firstVisibleIndex + visibleCount + OVERSCAN_ROW_COUNT;
    this.renderItems(this.matches.slice(startIndex, endIndex)).forEach((row, offset) => {
      row.style.top = `${(startIndex + offset) * this.rowHeightRem}rem`;
    });
  }
}
