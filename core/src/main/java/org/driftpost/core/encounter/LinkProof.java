package org.driftpost.core.encounter;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.nio.ByteBuffer;
import java.util.List;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.LinkClass;
import org.jspecify.annotations.Nullable;

/**
 * Creates and verifies the proofs of one round. A hello has four codes, each random without its
 * key: of the worker key, of the worker key with the prover's zone, of the zone key, and of the
 * instance key, by which a node recognizes its own hello. A peer that cannot verify the third gets
 * a signature.
 */
public final class LinkProof {
  private static final byte[] SIGNATURE_LABEL = "driftpost/3/link/resident".getBytes(UTF_8);
  private static final String WORKER_LABEL = "driftpost/3/link/worker";
  private static final String INSTANCE_LABEL = "driftpost/3/link/instance";

  private final Keyring keyring;
  private final long nowSeconds;
  private final int zone;
  private final byte[] handshakeHash;
  private final boolean initiator;
  private final byte @Nullable [] instanceKey;
  private final List<byte[]> workerKeys;
  private final List<ZoneKey> zoneKeys;

  /** {@code zone} is this node's, or none without a recent fix. */
  public LinkProof(
      Keyring keyring, long nowSeconds, int zone, byte[] handshakeHash, boolean initiator) {
    this.keyring = keyring;
    this.nowSeconds = nowSeconds;
    this.zone = zone;
    this.handshakeHash = handshakeHash;
    this.initiator = initiator;
    instanceKey = keyring.getInstanceKey();
    workerKeys = keyring.getWorkerKeys(nowSeconds);
    zoneKeys = zone == NO_ZONE ? List.of() : keyring.getZoneKeys(zone, nowSeconds);
  }

  public byte[] createCodes(RandomSource random) {
    ByteBuffer codes = ByteBuffer.wrap(random.nextBytes(Hello.PROOF_BYTES));
    if (!workerKeys.isEmpty()) {
      codes.putLong(computeCode(workerKeys.get(0), WORKER_LABEL, initiator));
      codes.putLong(computePositionCode(workerKeys.get(0), initiator, zone));
      if (!zoneKeys.isEmpty()) {
        codes.putLong(computeZoneCode(initiator));
      }
    }
    if (instanceKey != null) {
      codes.putLong(3 * Long.BYTES, computeCode(instanceKey, INSTANCE_LABEL, initiator));
    }
    return codes.array();
  }

  /**
   * Returns what the peer's codes prove. A relay can tunnel frames, so this node itself proves
   * nothing, and neither does a peer in another zone.
   */
  public LinkClass verifyCodes(byte[] codes) {
    if (instanceKey != null
        && Pack.bigEndianToLong(codes, 3 * Long.BYTES)
            == computeCode(instanceKey, INSTANCE_LABEL, !initiator)) {
      return LinkClass.RELAY;
    }
    for (byte[] key : workerKeys) {
      if (Pack.bigEndianToLong(codes, 0) != computeCode(key, WORKER_LABEL, !initiator)) {
        continue;
      }
      long positionCode = Pack.bigEndianToLong(codes, Long.BYTES);
      if (zone != NO_ZONE && positionCode == computePositionCode(key, !initiator, zone)) {
        boolean resident =
            !zoneKeys.isEmpty()
                && Pack.bigEndianToLong(codes, 2 * Long.BYTES) == computeZoneCode(!initiator);
        return resident ? LinkClass.RESIDENT : LinkClass.WORKER;
      }
      if (zone == NO_ZONE || positionCode == computePositionCode(key, !initiator, NO_ZONE)) {
        return LinkClass.WORKER;
      }
    }
    return LinkClass.RELAY;
  }

  /** Returns this side's signature under the zone key, or null without that key. */
  public byte @Nullable [] createSignature() {
    return zoneKeys.isEmpty() ? null : zoneKeys.get(0).sign(createMessage(initiator));
  }

  public boolean verifySignature(byte[] signature) {
    return zone != NO_ZONE
        && keyring.verifyZoneSignature(zone, createMessage(!initiator), signature, nowSeconds);
  }

  private long computeCode(byte[] key, String label, boolean prover) {
    return Pack.bigEndianToLong(Kdf.derive(key, label, handshakeHash, toByte(prover)), 0);
  }

  private long computePositionCode(byte[] key, boolean prover, int proverZone) {
    byte[][] context = {handshakeHash, toByte(prover), Pack.intToBigEndian(proverZone)};
    return Pack.bigEndianToLong(Kdf.derive(key, "driftpost/3/link/position", context), 0);
  }

  private long computeZoneCode(boolean prover) {
    byte[] hash = zoneKeys.get(0).deriveKey("driftpost/3/link/zone", handshakeHash, toByte(prover));
    return Pack.bigEndianToLong(hash, 0);
  }

  private byte[] createMessage(boolean prover) {
    return Arrays.concatenate(
        SIGNATURE_LABEL, handshakeHash, toByte(prover), Pack.intToBigEndian(zone));
  }

  private static byte[] toByte(boolean value) {
    return new byte[] {(byte) (value ? 1 : 0)};
  }
}
