package org.driftpost.replay.adversary;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.replay.engine.VirtualClock;

/** Creates the envelopes that a relay plants in one visit, all for one random other zone. */
final class MarkerFactory {
  /** A tracer outlives the 24 hours of a trial by half a day. */
  private static final int TRACER_LIFETIME_SECONDS = 36 * 3600;

  private final Visit visit;
  private final int destination;

  MarkerFactory(VisitRecorder recorder, RandomSource random) {
    visit = recorder.visit;
    int zoneCount = recorder.keyring.getNetwork().getZoneMap().getZoneCount();
    destination = (recorder.site.zone + 1 + random.nextInt(Math.max(1, zoneCount - 1))) % zoneCount;
  }

  /** Returns whether the envelope at {@code offset} is a marker, whose ciphertext is all zero. */
  static boolean isMarker(byte[] buffer, int offset) {
    return ByteBuffer.wrap(buffer).getLong(offset + Envelope.HEADER_BYTES) == 0;
  }

  /**
   * Returns an envelope for each of {@link Tracers#WEIGHTS}, too long to be routed as a receipt.
   */
  List<byte[]> createTracers() {
    int sizeClass = Envelope.selectSizeClass(Envelope.MAX_CONTROL_BYTES + 1);
    return IntStream.range(0, Tracers.WEIGHTS.size())
        .mapToObj(
            i ->
                createEnvelope(sizeClass, Tracers.getAddress(visit.id, i), TRACER_LIFETIME_SECONDS))
        .toList();
  }

  /** Returns an envelope with the latest expiry, which the baseline evicts last. */
  byte[] createCookieMarker(int marker) {
    return createEnvelope(0, Cookies.getAddress(marker), Envelope.MAX_TTL_SECONDS);
  }

  private byte[] createEnvelope(int sizeClass, long address, int lifetimeSeconds) {
    long expirySeconds = VirtualClock.START_SECONDS + visit.timeSeconds + lifetimeSeconds;
    return Envelope.create(sizeClass, address, expirySeconds, destination);
  }
}
