// Marks as read the messages that stayed on the screen for a moment, and no others.

import { ignoreApiError } from '../api/errors.js';
import { changeNode } from '../store.js';
import { coalesceCalls } from '../tasks.js';

const DWELL_MILLIS = 250;

export class ReadMarker {
  constructor(contactId, listVisibleUnreadIds) {
    this.timeoutId = 0;
    this.lastVisibleIds = '';
    this.listVisibleUnreadIds = listVisibleUnreadIds;
    this.markVisibleMessages = coalesceCalls(async () => {
      this.lastVisibleIds = '';
      const ids = listVisibleUnreadIds();
      if (ids.length > 0 && !document.hidden && !document.querySelector('dialog')) {
        await changeNode('POST', '/v1/read-marks', { contact_id: contactId, ids }).catch(
          ignoreApiError,
        );
      }
    });
  }

  /** Starts the wait again if other unread messages have come into view. */
  scheduleMarking() {
    const visibleIds = this.listVisibleUnreadIds().join();
    if (visibleIds !== this.lastVisibleIds) {
      this.lastVisibleIds = visibleIds;
      clearTimeout(this.timeoutId);
      this.timeoutId = setTimeout(this.markVisibleMessages, DWELL_MILLIS);
    }
  }

  close() {
    clearTimeout(this.timeoutId);
  }
}
