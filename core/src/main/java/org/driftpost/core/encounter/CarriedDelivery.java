package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.carry.EnvelopeIndex;
import org.driftpost.core.carry.EnvelopeStore;
import org.driftpost.core.channel.Endpoint;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Role;

/**
 * Delivers envelopes that the node itself carries. One that came before its handshake, or before
 * the earlier messages of its burst, was not recognized on arrival, and may be the only copy.
 */
final class CarriedDelivery {
  /** A periodic scan also covers a restart, a corrected clock and a full inbox. */
  private static final long SCAN_PERIOD_SECONDS = 3600;

  private final EnvelopeStore envelopes;
  private final Endpoint endpoint;
  private int scannedKeyVersion;
  private long scannedPeriod = -1;

  CarriedDelivery(EnvelopeStore envelopes, Endpoint endpoint) {
    this.envelopes = envelopes;
    this.endpoint = endpoint;
  }

  void requestScan() {
    scannedPeriod = -1;
  }

  /** Stages what has become recognizable, and returns whether there was any. Cheap if not due. */
  boolean deliverIfDue(long nowSeconds) {
    long period = nowSeconds / SCAN_PERIOD_SECONDS;
    boolean delivered = false;
    if (scannedPeriod != period || scannedKeyVersion != endpoint.getKeyVersion()) {
      // Each delivery may bring further addresses into the window.
      LongHashSet acceptedAddresses = new LongHashSet();
      while (scanEnvelopes(acceptedAddresses)) {
        delivered = true;
      }
      scannedPeriod = period;
      scannedKeyVersion = endpoint.getKeyVersion();
    }
    return delivered;
  }

  /** Returns whether it accepted an address that is not in {@code acceptedAddresses} yet. */
  private boolean scanEnvelopes(LongHashSet acceptedAddresses) {
    LongArrayList addresses = new LongArrayList();
    endpoint.collectExpectedAddresses(Role.RELAY, addresses);
    LongHashSet expected = new LongHashSet(addresses);
    EnvelopeIndex index = envelopes.getIndex();
    // A delivery may add or evict envelopes, which moves the slots, so the reading comes first.
    List<byte[]> matches = new ArrayList<>();
    for (int slot = 0; slot < index.getSlotCount(); slot++) {
      if (index.isLive(slot) && expected.contains(index.getAddress(slot))) {
        byte[] envelope = new byte[Envelope.MAX_BYTES];
        envelopes.read(slot, envelope, 0);
        matches.add(envelope);
      }
    }
    boolean delivered = false;
    for (byte[] envelope : matches) {
      if (endpoint.acceptEnvelope(envelope, 0)) {
        delivered |= acceptedAddresses.add(Envelope.getAddress(envelope, 0));
      }
    }
    return delivered;
  }
}
