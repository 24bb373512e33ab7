package org.driftpost.cli.benchmark;

import java.lang.reflect.Field;
import java.util.SplittableRandom;
import org.driftpost.core.Node;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.CopyReceiver;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.node.LoadedNode;

/** Fills a node's cache directly, since encounters would take hours. */
final class CopyInjector {
  private static final int COPIES_PER_FLUSH = 5000;
  private static final int ENVELOPE_BYTES = 135;

  private final LoadedNode loaded;
  private final CopyReceiver receiver;
  private int copyCount;

  CopyInjector(Node node) {
    node.getMessenger();
    loaded = (LoadedNode) readField(node, "loaded");
    receiver = (CopyReceiver) readField(loaded, "receivedCopies");
  }

  /** Returns an envelope of a typical size, which expires in 4 to 72 hours. */
  static byte[] createEnvelope(SplittableRandom random, long nowSeconds, int zone) {
    long expirySeconds = nowSeconds + 3600L * random.nextInt(4, 72);
    int sizeClass = Envelope.selectSizeClass(ENVELOPE_BYTES);
    byte[] envelope = Envelope.create(sizeClass, random.nextLong(), expirySeconds, zone);
    for (int offset = Envelope.HEADER_BYTES; offset < envelope.length; offset++) {
      envelope[offset] = (byte) random.nextInt();
    }
    return envelope;
  }

  void storeCopy(byte[] envelope, float weight) {
    int slot = receiver.storeCached(envelope, 0, weight);
    if (slot != CopyIndex.ABSENT) {
      loaded.copies.getCopies(Label.LOCAL).setWeight(slot, weight);
    }
    if (++copyCount % COPIES_PER_FLUSH == 0) {
      loaded.copies.flush();
    }
  }

  private static Object readField(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read the field " + name, e);
    }
  }
}
