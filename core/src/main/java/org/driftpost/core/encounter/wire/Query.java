package org.driftpost.core.encounter.wire;

import java.nio.ByteBuffer;
import org.driftpost.core.carry.SaltedLookup;
import org.driftpost.core.filter.RicePage;

/**
 * Asks the peer for the sender's own envelopes. Its length does not depend on its content. It names
 * no zone, which would show a visitor's home.
 *
 * @param announcement what the sender asks for besides the matches
 * @param values the salted values of the addresses that it expects, and random ones
 * @param revision selects the bits of each hash: see {@link #computeValue}
 */
public record Query(Announcement announcement, int[] values, Revision revision) {
  public enum Announcement {
    NONE(0),
    /** As much as the link's budget allows, for a phone that discloses no address. */
    BUDGETED(1),
    /** Every copy for this zone, for a node that expects too many addresses for a query. */
    WHOLE(2);

    private final byte code;

    Announcement(int code) {
      this.code = (byte) code;
    }

    /** An unknown code counts as {@link #BUDGETED}. */
    private static Announcement decode(byte code) {
      return code == NONE.code ? NONE : code == WHOLE.code ? WHOLE : BUDGETED;
    }
  }

  public static final int MAX_VALUE_COUNT = RicePage.MAX_VALUES;

  /** A full query has one false match, which acts as a decoy, in 65,000 copies. */
  public static final int VALUE_BITS = SaltedLookup.VALUE_BITS;

  public Query(Announcement announcement, int[] values) {
    this(announcement, values, Revision.BASE);
  }

  /** An extended query has the bits of an offer, which the holder finds in the same table. */
  public static int computeValue(long hash, Revision revision) {
    return revision == Revision.BASE ? Page.getValue(hash, VALUE_BITS) : SaltedLookup.toValue(hash);
  }

  public byte[] encode() {
    byte[] page = RicePage.encode(values, VALUE_BITS);
    ByteBuffer record = ByteBuffer.allocate(2 + page.length);
    record.put(revision == Revision.BASE ? RecordKind.QUERY : RecordKind.EXTENDED_QUERY);
    return record.put(announcement.code).put(page).array();
  }

  /** Decodes what follows the kind byte. */
  public static Query decode(ByteBuffer body) {
    return decode(body, Revision.BASE);
  }

  public static Query decode(ByteBuffer body, Revision revision) {
    return new Query(Announcement.decode(body.get()), RicePage.decode(body, VALUE_BITS), revision);
  }
}
