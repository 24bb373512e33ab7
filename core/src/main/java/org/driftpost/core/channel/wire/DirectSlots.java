package org.driftpost.core.channel.wire;

import java.util.Arrays;
import org.driftpost.core.link.LinkProperties;

/**
 * The number and sizes of the slots that one side sends in a round of direct delivery. They depend
 * only on the link, so that an observer of frame lengths cannot tell whether two phones are
 * contacts. Slot 0 starts with the offer. If {@link #hasSummary}, the summary follows it, and slot
 * 1 starts with the request.
 */
public final class DirectSlots {
  private static final int OFFER_SLOT_BYTES = Short.BYTES + DirectRecords.OFFER_BYTES;
  private static final int FIRST_SLOT_BYTES =
      OFFER_SLOT_BYTES + Short.BYTES + DirectSummary.MAX_BYTES;
  private static final int REQUEST_SLOT_BYTES = Short.BYTES + DirectSummary.REQUEST_BYTES;

  /** Six acknowledgments, or the answers to two handshake chains. */
  private static final int RECEIPT_SLOT_BYTES = 56;

  /** The longest message, or two of mean length. */
  private static final int MIN_DATA_SLOT_BYTES =
      Short.BYTES
          + DirectRecords.SEALED_OVERHEAD_BYTES
          + DirectRecords.ITEM_PREFIX_BYTES
          + Packet.MAX_BYTES;

  private static final int MAX_DATA_SLOT_BYTES = 1200;
  private static final int MAX_UNPADDED_SLOT_BYTES = 2400;

  /** The least exchange that delivers and acknowledges: an answer, packets, and their receipts. */
  private static final DirectSlots SLOW =
      new DirectSlots(
          false, OFFER_SLOT_BYTES, RECEIPT_SLOT_BYTES, MIN_DATA_SLOT_BYTES, RECEIPT_SLOT_BYTES);

  /** Receipts and the offer of a handshake's new chains. */
  private static final int REKEY_SLOT_BYTES = RECEIPT_SLOT_BYTES + OFFER_SLOT_BYTES;

  /** The second message of a handshake or a recovery, or a short message. */
  private static final int REPLY_SLOT_BYTES = 140;

  /** The fewest turns that also complete a handshake, and deliver on its chains. */
  private static final DirectSlots MEDIUM =
      new DirectSlots(
          true,
          FIRST_SLOT_BYTES,
          REQUEST_SLOT_BYTES + RECEIPT_SLOT_BYTES,
          OFFER_SLOT_BYTES + MIN_DATA_SLOT_BYTES,
          REKEY_SLOT_BYTES,
          RECEIPT_SLOT_BYTES,
          REPLY_SLOT_BYTES,
          REKEY_SLOT_BYTES,
          MIN_DATA_SLOT_BYTES,
          RECEIPT_SLOT_BYTES);

  private static final int MIN_FAST_BYTES_PER_SECOND = 100_000;

  /** Enough turns for a recovery handshake, the messages that waited for it, and their receipts. */
  private static final int FAST_SLOT_COUNT = 13;

  /** On a fast link, one slot takes this fraction of a second, within the limits of its size. */
  private static final int FAST_SLOTS_PER_SECOND = 400;

  private final boolean hasSummary;
  private final int[] sizes;

  private DirectSlots(boolean hasSummary, int... sizes) {
    this.hasSummary = hasSummary;
    this.sizes = sizes;
  }

  /** Returns any number of slots without padding, for a network that does not hide contacts. */
  public static DirectSlots createUnpadded(LinkProperties link) {
    return new DirectSlots(link.isFast());
  }

  public static DirectSlots createPadded(LinkProperties link) {
    if (!link.isFast()) {
      return SLOW;
    }
    long bytesPerSecond = link.bytesPerSecond();
    if (bytesPerSecond < MIN_FAST_BYTES_PER_SECOND) {
      return MEDIUM;
    }
    int[] sizes = new int[FAST_SLOT_COUNT];
    long slotBytes = Math.min(MAX_DATA_SLOT_BYTES, bytesPerSecond / FAST_SLOTS_PER_SECOND);
    Arrays.fill(sizes, (int) Math.max(MIN_DATA_SLOT_BYTES, slotBytes));
    sizes[0] = FIRST_SLOT_BYTES;
    return new DirectSlots(true, sizes);
  }

  /**
   * Returns whether a round has a summary and a request. On a packet radio they would delay the
   * first packet beyond the end of a short encounter.
   */
  public boolean hasSummary() {
    return hasSummary;
  }

  public boolean isPadded() {
    return sizes.length > 0;
  }

  /** Returns whether slot {@code index} may leave. Padded slots alternate with the peer's. */
  public boolean isDue(int index, int receivedCount) {
    // Slot 1 answers the peer's summary.
    return isPadded()
        ? index < sizes.length && index <= receivedCount
        : !hasSummary || index != 1 || receivedCount > 0;
  }

  /** Unpadded slots start small, so that a short encounter commits something, and then double. */
  public int getBytes(int index) {
    if (isPadded()) {
      return sizes[index];
    }
    if (index == 0) {
      return hasSummary ? FIRST_SLOT_BYTES : OFFER_SLOT_BYTES;
    }
    return Math.min(
        MAX_UNPADDED_SLOT_BYTES, MIN_DATA_SLOT_BYTES << Math.min(Byte.SIZE, (index - 1) / 2));
  }
}
