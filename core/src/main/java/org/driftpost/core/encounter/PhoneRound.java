package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Revision;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.policy.Claim;
import org.driftpost.core.policy.Disclosure;
import org.driftpost.core.policy.Forwarding;
import org.driftpost.core.policy.LinkClass;
import org.jspecify.annotations.Nullable;

/**
 * A round with a peer that proved the worker key: signatures, claims and direct delivery, then the
 * rest. A claim waits for the peer's signature, because only a resident gets the true one.
 */
final class PhoneRound implements Round {

  private final LinkProof proof;
  private final LinkSession session;
  private final int number;
  private final Role peerRole;
  private final DirectExchange direct;
  private final boolean enrolled;

  private final ArrayDeque<byte[]> records = new ArrayDeque<>();
  private LinkClass peerClass;
  private @Nullable Claim ownClaim;
  private @Nullable Round exchange;
  private boolean released;
  private boolean offersAuthoredCopies;

  PhoneRound(
      LinkSession session, int number, LinkProof proof, LinkClass provedClass, Role peerRole) {
    this.session = session;
    this.number = number;
    this.proof = proof;
    this.peerRole = peerRole;
    peerClass = provedClass;
    session.node().receiver().sealDueEnvelopes();
    if (!Disclosure.isTrusted(provedClass)) {
      session.node().committer().requestSync();
    }
    direct = session.startDirectExchange(number);
    byte[] padding = session.node().random().nextBytes(ZoneKey.SIGNATURE_BYTES);
    // Only a peer without the zone key could not verify this side's code.
    byte[] signature = provedClass == LinkClass.WORKER ? proof.createSignature() : null;
    enrolled = provedClass == LinkClass.RESIDENT || signature != null;
    records.add(
        RecordKind.createRecord(RecordKind.SIGNATURE, signature == null ? padding : signature));
  }

  @Override
  public Revision getRevision() {
    return exchange == null ? Revision.BASE : exchange.getRevision();
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    if (kind == RecordKind.SIGNATURE) {
      handleSignature(RecordKind.readBytes(body, ZoneKey.SIGNATURE_BYTES));
    } else if (kind == RecordKind.CLAIM) {
      handleClaim(body);
    } else if (kind == RecordKind.DIRECT) {
      direct.handleRecord(body.array(), body.position(), body.remaining());
    } else if (exchange != null) {
      exchange.handleRecord(kind, body);
    } else if (kind == RecordKind.BATCH) {
      // Answers match batches by order, so none may be skipped.
      throw new MalformedDataException("batch before the claim, or after the end");
    }
  }

  @Override
  public void handleLostRecord(byte kind, ByteBuffer body) {
    if (exchange != null) {
      exchange.handleLostRecord(kind, body);
    }
  }

  private void handleSignature(byte[] signature) {
    if (ownClaim != null) {
      throw new MalformedDataException("second signature in one round");
    }
    if (peerClass == LinkClass.WORKER && proof.verifySignature(signature)) {
      peerClass = LinkClass.RESIDENT;
    }
    if (number == 0 && isPeerTrusted() && session.node().hidesClock()) {
      short coarseTime = (short) Hello.toCoarseTime(session.node().clock().getNowSeconds());
      records.add(RecordKind.createRecord(RecordKind.TIME, Pack.shortToBigEndian(coarseTime)));
    }
    ownClaim = session.node().policy().createClaim(session.link(), peerClass, enrolled);
    ByteBuffer record = ByteBuffer.allocate(1 + Claim.BYTES).put(RecordKind.CLAIM);
    ownClaim.encode(record);
    record.put(1, getOwnRevision().encode(record.get(1)));
    records.add(record.array());
  }

  private Revision getOwnRevision() {
    return isPeerTrusted() ? Revision.EXTENDED : Revision.BASE;
  }

  private void handleClaim(ByteBuffer body) {
    Revision revision = getOwnRevision().negotiate(body.duplicate().get());
    Claim peerClaim = Claim.decode(body, session.node().network().getZoneMap().getZoneCount());
    if (ownClaim == null || exchange != null || released) {
      throw new MalformedDataException("a claim must follow the signature, once in a round");
    }
    Forwarding forwarding =
        session
            .node()
            .policy()
            .createForwarding(session.rate().getMeasuredLink(), peerClass, ownClaim, peerClaim);
    offersAuthoredCopies = forwarding.disclosure().authoredCopies();
    exchange = new PhoneExchange(session, number, peerRole, forwarding, revision);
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

  /** Frees the lists of a finished round. The next round repeats a late request or reply. */
  void releaseLists() {
    exchange = null;
    released = true;
  }

  boolean isPeerTrusted() {
    return Disclosure.isTrusted(peerClass);
  }

  /** Returns whether the peer could take a new message, as a carrier or as its recipient. */
  boolean mayTakeOwnMessage() {
    return isPeerTrusted() || offersAuthoredCopies || direct.mayReachRecipient();
  }

  boolean isAirtimeExhausted() {
    return session.node().policy().isAirtimeExhausted(session.link(), peerClass);
  }

  @Override
  public boolean isComplete() {
    return exchange != null && exchange.isComplete();
  }
}
