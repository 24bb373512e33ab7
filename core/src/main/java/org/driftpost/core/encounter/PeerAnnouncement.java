package org.driftpost.core.encounter;

import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The pages that have arrived of the peer's announcement. */
final class PeerAnnouncement {
  private @Nullable ValueTable table;
  private boolean complete;

  /** Returns the values of all pages so far. */
  ValueTable addPage(Page page) {
    if (table == null) {
      table = new ValueTable(page.valueBits());
    }
    if (complete
        || page.valueBits() != table.valueBits
        || table.getSize() == Page.MAX_PAGE_COUNT * Page.ENTRY_COUNT) {
      throw new MalformedDataException(
          "a page after " + table.getSize() + " values does not continue the announcement");
    }
    complete = page.last();
    table.addAll(page.values());
    return table;
  }
}
