package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.Claim;
import org.driftpost.core.policy.LinkClass;
import org.jspecify.annotations.Nullable;

/**
 * A round with a peer that proved the worker key: signatures, claims and direct delivery, then the
 * rest. A claim waits for the peer's signature, because only a resident gets the true one.
 */
final class PhoneRound implements Round {
  /** Creates the parts that depend on the peer's final class. */
  interface Parts {
    /** {@code enrolled} is whether this side has proved the zone key. */
    Claim createClaim(LinkClass peerClass, boolean enrolled);

    Round createExchange(LinkClass peerClass, Claim own, Claim peer);
  }

  private final LinkProof proof;
  private final int zoneCount;
  private final DirectExchange direct;
  private final Parts parts;
  private final boolean enrolled;
  private final ArrayDeque<byte[]> records = new ArrayDeque<>();
  private LinkClass peerClass;
  private @Nullable Claim ownClaim;
  private @Nullable Round exchange;

  PhoneRound(
      LinkProof proof,
      LinkClass provedClass,
      int zoneCount,
      DirectExchange direct,
      Parts parts,
      RandomSource random) {
    this.proof = proof;
    this.zoneCount = zoneCount;
    this.direct = direct;
    this.parts = parts;
    peerClass = provedClass;
    byte[] padding = random.nextBytes(ZoneKey.SIGNATURE_BYTES);
    // Only a peer without the zone key could not verify this side's code.
    byte[] signature = provedClass == LinkClass.WORKER ? proof.createSignature() : null;
    enrolled = provedClass == LinkClass.RESIDENT || signature != null;
    records.add(
        RecordKind.createRecord(RecordKind.SIGNATURE, signature == null ? padding : signature));
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    if (kind == RecordKind.SIGNATURE) {
      handleSignature(RecordKind.readBytes(body, ZoneKey.SIGNATURE_BYTES));
    } else if (kind == RecordKind.CLAIM) {
      handleClaim(Claim.decode(body, zoneCount));
    } else if (kind == RecordKind.DIRECT) {
      direct.handleRecord(body.array(), body.position(), body.remaining());
    } else if (exchange != null) {
      exchange.handleRecord(kind, body);
    } else if (kind == RecordKind.BATCH) {
      // Answers match batches by order, so none may be skipped.
      throw new MalformedDataException("batch before the claim");
    }
  }

  private void handleSignature(byte[] signature) {
    if (ownClaim != null) {
      throw new MalformedDataException("second signature in one round");
    }
    if (peerClass == LinkClass.WORKER && proof.verifySignature(signature)) {
      peerClass = LinkClass.RESIDENT;
    }
    Claim claim = parts.createClaim(peerClass, enrolled);
    ownClaim = claim;
    ByteBuffer record = ByteBuffer.allocate(1 + Claim.BYTES).put(RecordKind.CLAIM);
    claim.encode(record);
    records.add(record.array());
  }

  private void handleClaim(Claim peerClaim) {
    if (ownClaim == null || exchange != null) {
      throw new MalformedDataException("a claim must follow the signature, once in a round");
    }
    exchange = parts.createExchange(peerClass, ownClaim, peerClaim);
  }

  @Override
  public byte @Nullable [] pollUrgent() {
    if (!records.isEmpty()) {
      return records.remove();
    }
    byte[] directRecord = direct.pollRecord();
    if (directRecord != null) {
      return RecordKind.createRecord(RecordKind.DIRECT, directRecord);
    }
    return exchange == null ? null : exchange.pollUrgent();
  }

  @Override
  public byte @Nullable [] pollBulk() {
    return exchange == null ? null : exchange.pollBulk();
  }

  @Override
  public boolean isComplete() {
    return exchange != null && exchange.isComplete();
  }
}
