package org.driftpost.core.encounter.relay;

import org.driftpost.core.crypto.ChaChaPoly;
import org.driftpost.core.link.Link;

/** The sizes of a relay link's records. docs/protocol/relay.md has the layouts. */
public final class BlockFormat {
  public static final int NONCE_BYTES = Long.BYTES;

  /** The most envelopes in a block, each of which has an entry in its index. */
  public static final int ENTRY_COUNT = 24;

  /** An entry has this much of an address, or a whole int if the block's entries then still fit. */
  public static final int ENTRY_BYTES = 3;

  public static final int CONTENT_BYTES = 2048;

  /** An encrypted index, with its nonce. */
  public static final int INDEX_BYTES =
      NONCE_BYTES + ENTRY_COUNT * ENTRY_BYTES + ChaChaPoly.TAG_BYTES;

  /** An encrypted block, with its nonce. */
  public static final int BLOCK_BYTES = NONCE_BYTES + CONTENT_BYTES + ChaChaPoly.TAG_BYTES;

  /** A page is a sequence of indexes, each after a byte that is 1 if its block is dropped. */
  public static final int PAGE_ITEM_BYTES = 1 + INDEX_BYTES;

  public static final int MAX_PAGE_ITEM_COUNT = (Link.MAX_RECORD_BYTES - 1) / PAGE_ITEM_BYTES;

  /** The blocks that a phone requests for each page on a slow link. */
  public static final int REQUEST_COUNT = 2;

  /** The relay's own envelopes that a phone takes in {@link #REPORT_PERIOD_MILLIS}. */
  static final int MAX_REPORT_COUNT = 4;

  static final long REPORT_PERIOD_MILLIS = 10 * 60_000;

  private BlockFormat() {}

  /** Returns the wide index entry of the envelope at {@code address}. */
  static int toEntry(long address) {
    return (int) (address >>> Integer.SIZE);
  }

  /** Returns what remains of {@code entry} in an index of narrow entries. */
  static int narrowEntry(int entry) {
    return entry & -(1 << Byte.SIZE);
  }
}
