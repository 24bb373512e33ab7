package org.driftpost.core.encounter.relay;

import static org.driftpost.core.encounter.relay.BlockFormat.CONTENT_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.ENTRY_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.ENTRY_COUNT;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;

/** The plaintext of a block and its index. Each item follows a prefix byte, and zeros pad both. */
public final class BlockContent {
  private static final int VACCINE_PREFIX = 1;
  private static final int ENVELOPE_BIT = 0x80;
  private static final int URGENT_BIT = 0x40;
  private static final int INDEX_BYTES = ENTRY_COUNT * ENTRY_BYTES;

  /** The last int of an index of wide entries. */
  private static final int WIDE_MARK = 1;

  private static final int MARK_OFFSET = INDEX_BYTES - Integer.BYTES;

  private final ByteBuffer content = ByteBuffer.allocate(CONTENT_BYTES);
  private final IntArrayList entries = new IntArrayList(ENTRY_COUNT);

  /** Receives an envelope of a block, at {@code offset} of its content. */
  public interface EnvelopeHandler {
    void handleEnvelope(int offset, float weight, boolean urgent);
  }

  /** Returns whether an envelope of {@code length} bytes fits. */
  public boolean canAddEnvelope(int length) {
    return entries.size() < ENTRY_COUNT && content.remaining() > length;
  }

  public boolean canAddVaccine() {
    return content.remaining() > Vaccine.BYTES;
  }

  /** Adds the envelope at the start of {@code buffer}, with a coarse {@code weightCode}. */
  public void addEnvelope(byte[] buffer, int weightCode, boolean urgent) {
    addUnlistedEnvelope(buffer, weightCode, urgent);
    entries.add(BlockFormat.toEntry(Envelope.getAddress(buffer, 0)));
  }

  /** As {@link #addEnvelope}, without an entry in the index. */
  void addUnlistedEnvelope(byte[] buffer, int weightCode, boolean urgent) {
    content.put((byte) (ENVELOPE_BIT | (urgent ? URGENT_BIT : 0) | weightCode));
    content.put(buffer, 0, Envelope.getLength(buffer[0]));
  }

  public void addVaccine(byte[] buffer, int offset) {
    content.put((byte) VACCINE_PREFIX).put(buffer, offset, Vaccine.BYTES);
  }

  byte[] getContent() {
    return content.array();
  }

  byte[] getIndex() {
    ByteBuffer index = ByteBuffer.allocate(INDEX_BYTES);
    boolean wide = entries.size() * Integer.BYTES <= MARK_OFFSET;
    for (int entry : entries.toArray()) {
      index.put(Pack.intToBigEndian(entry), 0, wide ? Integer.BYTES : ENTRY_BYTES);
    }
    return wide ? index.putInt(MARK_OFFSET, WIDE_MARK).array() : index.array();
  }

  /**
   * Passes each item of {@code content}. A malformed one ends the block without an error, which
   * would show the relay that the phone could decrypt it.
   */
  public static void forEachItem(byte[] content, EnvelopeHandler envelopes, IntConsumer vaccines) {
    for (int offset = 1; offset < content.length; ) {
      int prefix = content[offset - 1] & 0xff;
      boolean envelope = prefix >= ENVELOPE_BIT && CacheItem.isEnvelope(content[offset]);
      int length = envelope ? Envelope.getLength(content[offset]) : Vaccine.BYTES;
      if (offset + length > content.length || !(envelope || prefix == VACCINE_PREFIX)) {
        return;
      }
      if (envelope) {
        envelopes.handleEnvelope(offset, Weight.decodeCoarse(prefix), (prefix & URGENT_BIT) != 0);
      } else {
        vaccines.accept(offset);
      }
      offset += length + 1;
    }
  }

  /** Passes each entry of {@code index}. The low byte of a narrow one is 0. */
  public static void forEachEntry(byte[] index, IntConsumer handler) {
    boolean wide = Pack.bigEndianToInt(index, MARK_OFFSET) == WIDE_MARK;
    for (ByteBuffer input = ByteBuffer.wrap(index, 0, wide ? MARK_OFFSET : INDEX_BYTES);
        input.hasRemaining(); ) {
      int entry =
          wide
              ? input.getInt()
              : input.getShort() << Short.SIZE | (input.get() & 0xff) << Byte.SIZE;
      if (entry != 0) {
        handler.accept(entry);
      }
    }
  }
}
