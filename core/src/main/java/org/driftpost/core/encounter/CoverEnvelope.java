package org.driftpost.core.encounter;

import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.RandomSource;

/** Creates random bytes in the form of an envelope for the current zone. */
final class CoverEnvelope {
  private CoverEnvelope() {}

  static byte[] create(NodeContext node, long address) {
    RandomSource random = node.random;
    long expirySeconds = node.clock.getNowSeconds() + random.nextInt(Envelope.MAX_TTL_SECONDS);
    byte[] envelope =
        Envelope.create(
            random.nextInt(Envelope.SIZE_CLASS_COUNT),
            address,
            expirySeconds,
            Math.max(0, node.router.getCurrentZone()));
    byte[] ciphertext = random.nextBytes(envelope.length - Envelope.HEADER_BYTES);
    System.arraycopy(ciphertext, 0, envelope, Envelope.HEADER_BYTES, ciphertext.length);
    return envelope;
  }
}
