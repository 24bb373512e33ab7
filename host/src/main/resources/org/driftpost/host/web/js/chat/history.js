// The scrolling history of one conversation. It holds only the items around the viewport, and loads
// them again after each change and whenever the user scrolls near their edge.

import { callApi } from '../api/client.js';
import { ignoreApiError } from '../api/errors.js';
import { createElement, createListRenderer } from '../dom.js';
import { translate } from '../i18n.js';
import { messagesChanged } from '../store.js';
import { coalesceCalls } from '../tasks.js';
import { createEntryElement, listEntries } from './entries.js';
import { ReadMarker } from './read-marker.js';

// A page exceeds the viewport and the preload distance together, and is small enough not to stutter.
const PAGE_VIEWPORT_COUNT = 3;
const MIN_ITEM_PIXELS = 56;
const PRELOAD_VIEWPORT_COUNT = 1.5;
const END_TOLERANCE_PIXELS = 24;
// Leaves the divider and some context above the first unread message.
const UNREAD_MARGIN_PIXELS = 96;

export class History {
  /** Calls `onChange` when `isAtEnd` or the unread messages on the screen may have changed. */
  constructor(contactId, onChange) {
    this.contactId = contactId;
    this.onChange = onChange;
    this.page = { items: [], has_earlier: false, has_later: false };
    this.elementsByCursor = new Map();
    this.dividerCursor = null;
    // Where the next load goes: 'unread', 'end', or null to stay.
    this.target = null;
    this.isAtEnd = true;
    // The items above the end when the user last saw it. Following the end never returns to them.
    this.passedItems = [];
    this.list = createElement('ol#messages', { 'aria-label': translate('chat.messages') });
    this.empty = createElement('p.empty', { hidden: true }, translate('chat.empty'));
    this.element = createElement('div.history', {}, this.empty, this.list);
    this.renderEntries = createListRenderer(this.list, createEntryElement);
    this.readMarker = new ReadMarker(contactId, () => this.listVisibleUnreadIds());
    this.load = coalesceCalls(() => this.loadPage().catch(ignoreApiError));

    this.element.addEventListener('scroll', () => this.handleScroll(), { passive: true });
    this.removeListener = messagesChanged.addListener(this.load);
    // The on-screen keyboard, a notice or a longer draft must not push the last message out of view.
    this.resizeObserver = new ResizeObserver(() => this.isAtEnd && this.scrollToEnd());
    this.resizeObserver.observe(this.element);
  }

  close() {
    this.removeListener();
    this.resizeObserver.disconnect();
    this.readMarker.close();
  }

  /** Shows the first unread message if `target` is 'unread', and the last one if it is 'end'. */
  jumpTo(target) {
    this.target = target;
    return this.load();
  }

  fetchPage(parameters) {
    const limit = Math.ceil(
      (PAGE_VIEWPORT_COUNT * Math.max(screen.height, innerHeight)) / MIN_ITEM_PIXELS,
    );
    const query = { contact_id: this.contactId, limit, ...parameters };
    return callApi('GET', '/v1/conversation', query);
  }

  async fetchPageAround(cursor) {
    const later = await this.fetchPage({ after: cursor });
    if (later.items.length === 0) {
      return this.fetchPage({});
    }
    const earlier = await this.fetchPage({ before: later.items[0].cursor });
    return {
      ...later,
      items: [...earlier.items, ...later.items],
      has_earlier: earlier.has_earlier,
    };
  }

  async loadPage() {
    const { target } = this;
    const [anchor] = this.listVisibleItems();
    const page = await (target || !anchor
      ? this.fetchPage(target === 'end' ? {} : { from_unread: true })
      : this.fetchPageAround(anchor.cursor));
    if (this.target === target && this.element.isConnected) {
      this.target = null;
      this.showPage(page, target || (anchor ? null : 'unread'));
    }
  }

  showPage(page, target) {
    const anchors = this.listVisibleItems().map(({ cursor }) => [cursor, this.getTop(cursor)]);
    const anchorIndex = page.items.findIndex(({ cursor }) =>
      anchors.some(([shown]) => cursor === shown),
    );
    const passedItems = !target && this.isAtEnd ? this.passedItems : [];
    const passedCursors = new Set(passedItems.map(({ cursor }) => cursor));
    const firstUnread = page.items
      .slice(target ? 0 : Math.max(0, anchorIndex))
      .find(({ unread, cursor }) => unread && !passedCursors.has(cursor));
    if (target === 'end') {
      this.dividerCursor = null;
    } else if (
      firstUnread &&
      (target || !this.dividerCursor) &&
      (target || document.hidden || !this.isAtEnd)
    ) {
      this.dividerCursor = firstUnread.cursor;
    }
    this.renderPage(page);

    if (target || this.isAtEnd) {
      this.scrollToEnd();
      if (firstUnread && target !== 'end') {
        this.element.scrollTop += Math.min(
          0,
          this.getTop(firstUnread.cursor) - UNREAD_MARGIN_PIXELS,
        );
      }
    } else {
      const [cursor, top] = anchors.find(([shown]) => this.elementsByCursor.has(shown)) || [];
      if (cursor && this.getTop(cursor) !== top) {
        this.element.scrollTop += this.getTop(cursor) - top;
      }
    }
    this.updatePosition();
  }

  renderPage(page) {
    this.page = page;
    const entries = listEntries(page, this.dividerCursor);
    const elements = this.renderEntries(entries);
    this.elementsByCursor = new Map(
      entries.map(({ cursor }, index) => [cursor, elements[index]]).filter(([cursor]) => cursor),
    );
    this.empty.hidden = page.items.length > 0;
  }

  scrollToEnd() {
    this.element.scrollTop = this.element.scrollHeight;
  }

  getDistanceToEnd() {
    return this.element.scrollHeight - this.element.scrollTop - this.element.clientHeight;
  }

  updatePosition() {
    this.isAtEnd = !this.page.has_later && this.getDistanceToEnd() < END_TOLERANCE_PIXELS;
    if (this.isAtEnd && !document.hidden) {
      this.passedItems = this.page.items;
    }
    this.checkVisibleMessages();
  }

  checkVisibleMessages() {
    this.readMarker.scheduleMarking();
    this.onChange();
  }

  handleScroll() {
    this.updatePosition();
    const preloadPixels = PRELOAD_VIEWPORT_COUNT * this.element.clientHeight;
    if (
      (this.page.has_earlier && this.element.scrollTop < preloadPixels) ||
      (this.page.has_later && this.getDistanceToEnd() < preloadPixels)
    ) {
      this.load();
    }
  }

  /** Returns the distance from the top of the viewport to the top of an item. */
  getTop(cursor) {
    return this.elementsByCursor.get(cursor).offsetTop - this.element.scrollTop;
  }

  getHeight(cursor) {
    return this.elementsByCursor.get(cursor).offsetHeight;
  }

  listVisibleItems() {
    return this.page.items.filter(({ cursor }) => {
      const top = this.getTop(cursor);
      return top + this.getHeight(cursor) > 0 && top < this.element.clientHeight;
    });
  }

  /** A message counts once its end is in view with all of it, or with half a viewport of it. */
  listVisibleUnreadIds() {
    const viewportHeight = this.element.clientHeight;
    const isInView = (cursor) => {
      const height = this.getHeight(cursor);
      const bottom = this.getTop(cursor) + height;
      return bottom >= Math.min(height, viewportHeight / 2) && bottom <= viewportHeight;
    };
    return this.page.items
      .filter(({ unread, cursor }) => unread && isInView(cursor))
      .map(({ id }) => id);
  }
}
