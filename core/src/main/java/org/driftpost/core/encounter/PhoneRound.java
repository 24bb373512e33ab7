package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.policy.Claim;
import org.driftpost.core.policy.LinkClass;
import org.jspecify.annotations.Nullable;

/** A round with a peer that proved the worker key: claims and direct delivery, then the rest. */
final class PhoneRound implements Round {
  private final LinkProof proof;
  private final LinkClass provedClass;
  private final int zoneCount;
  private final DirectExchange direct;
  private final BiFunction<LinkClass, Claim, Round> exchangeFactory;
  private byte @Nullable [] claimRecord;
  private @Nullable Round exchange;

  /** {@code exchangeFactory} gets the peer's final class and its claim. */
  PhoneRound(
      LinkProof proof,
      LinkClass provedClass,
      Claim ownClaim,
      int zoneCount,
      DirectExchange direct,
      BiFunction<LinkClass, Claim, Round> exchangeFactory) {
    this.proof = proof;
    this.provedClass = provedClass;
    this.zoneCount = zoneCount;
    this.direct = direct;
    this.exchangeFactory = exchangeFactory;
    ByteBuffer record = ByteBuffer.allocate(1 + Claim.BYTES).put(RecordKind.CLAIM);
    ownClaim.encode(record);
    // A peer without the zone key could not verify this side's code.
    byte[] signature = provedClass == LinkClass.WORKER ? proof.createSignature() : null;
    claimRecord =
        signature == null
            ? record.array()
            : org.bouncycastle.util.Arrays.concatenate(record.array(), signature);
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    if (kind == RecordKind.CLAIM) {
      handleClaim(body);
    } else if (kind == RecordKind.DIRECT) {
      direct.handleRecord(body.array(), body.position(), body.remaining());
    } else if (exchange != null) {
      exchange.handleRecord(kind, body);
    } else if (kind == RecordKind.BATCH) {
      // Answers match batches by order, so none may be skipped.
      throw new MalformedDataException("batch before the claim");
    }
  }

  private void handleClaim(ByteBuffer body) {
    if (exchange != null) {
      throw new MalformedDataException("second claim in one round");
    }
    Claim claim = Claim.decode(body, zoneCount);
    boolean resident =
        provedClass == LinkClass.RESIDENT
            || (body.hasRemaining()
                && proof.verifySignature(RecordKind.readBytes(body, ZoneKey.SIGNATURE_BYTES)));
    exchange = exchangeFactory.apply(resident ? LinkClass.RESIDENT : LinkClass.WORKER, claim);
  }

  @Override
  public byte @Nullable [] pollUrgent() {
    byte[] record = claimRecord;
    claimRecord = null;
    if (record == null) {
      byte[] directRecord = direct.pollRecord();
      record =
          directRecord == null ? null : RecordKind.createRecord(RecordKind.DIRECT, directRecord);
    }
    return record != null || exchange == null ? record : exchange.pollUrgent();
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
