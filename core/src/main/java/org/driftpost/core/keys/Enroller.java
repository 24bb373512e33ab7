package org.driftpost.core.keys;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.StoredNetwork;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.store.SingleRecords;
import org.jspecify.annotations.Nullable;

/**
 * Checks and stages a node's enrollment, and redeems its one-time code. It never commits. A {@code
 * reserveSpace} argument frees the given bytes of the store, or returns false.
 */
public final class Enroller {
  private final RecordStore records;
  private final Keyring keyring;
  private final LongSupplier nowSeconds;
  private final RandomSource random;
  private final TicketIssuer issuer;

  /** The X25519 private key with which this phone claims its held ticket. */
  private byte[] claimKey = new byte[0];

  public Enroller(
      RecordStore records, Keyring keyring, LongSupplier nowSeconds, RandomSource random) {
    this.records = records;
    this.keyring = keyring;
    this.nowSeconds = nowSeconds;
    this.random = random;
    issuer = new TicketIssuer(records, keyring, nowSeconds, random);
    records.forEach(
        RecordType.HELD_TICKET,
        (id, buffer, offset, length) ->
            claimKey =
                Arrays.copyOfRange(buffer, offset + length - X25519.KEY_BYTES, offset + length));
  }

  /**
   * Stages {@code code} and any newer file in it. This object and its keyring are then outdated.
   */
  public void stageCode(EnrollmentCode code, IntPredicate reserveSpace) {
    if (code.getRole() != keyring.getRole()) {
      throw refuseCode(
          keyring.getRole() == Role.RELAY
              ? "is for a phone; a relay must never hold its keys"
              : "is for a relay, and this node is a phone");
    }
    if (code.ticket != null) {
      stageTicket(code.ticket, reserveSpace);
      return;
    }
    checkSigner(code.getNetwork().getSignerKey());
    Enrollment enrollment = Objects.requireNonNull(code.enrollment);
    NetworkFile network = keyring.getNetwork();
    boolean newer = network.isPlaceholder() || network.isSupersededBy(code.getNetwork());
    if (!newer && !enrollment.hasNewestKeys(network)) {
      throw refuseCode("is revoked; ask the operator for a new one");
    }
    byte[] body = enrollment.encode();
    int networkBytes = newer ? StoredNetwork.getRequiredBytes(code.getNetwork()) : 0;
    requireSpace(reserveSpace, 2 * RecordStore.getRecordBytes(body.length) + networkBytes);
    if (newer) {
      StoredNetwork.stage(records, code.getNetwork());
    }
    SingleRecords.put(records, RecordType.ENROLLMENT, body);
    SingleRecords.remove(records, RecordType.HELD_TICKET);
    SingleRecords.remove(records, RecordType.ISSUED_TICKETS);
  }

  private void stageTicket(Ticket ticket, IntPredicate reserveSpace) {
    checkSigner(ticket.signerKey());
    long now = nowSeconds.getAsLong();
    if (now >= ticket.expirySeconds()) {
      throw refuseCode("has expired; ask for a new one, and check the clocks of both phones");
    }
    if (issuer.hasIssued(ticket)) {
      throw refuseCode("was created by this phone");
    }
    Ticket pending = keyring.getPendingTicket(now);
    if (pending != null && Arrays.equals(pending.secret(), ticket.secret())) {
      // A second scan must keep the key to which the issuer may have bound the ticket.
      return;
    }
    byte[] body =
        ticket
            .encode(new FieldWriter())
            .writeBytes(random.nextBytes(X25519.KEY_BYTES))
            .toByteArray();
    requireSpace(reserveSpace, RecordStore.getRecordBytes(body.length));
    SingleRecords.put(records, RecordType.HELD_TICKET, body);
  }

  private void checkSigner(byte[] signerKey) {
    NetworkFile network = keyring.getNetwork();
    if (!network.isPlaceholder() && !Arrays.equals(signerKey, network.getSignerKey())) {
      throw refuseCode("is for another network than this node's");
    }
  }

  /** Stages a ticket for this phone's own enrollment, and returns its code. */
  public EnrollmentCode issueOneTimeCode(IntPredicate reserveSpace) {
    return issuer.issueCode(reserveSpace);
  }

  /** Returns this phone's code, sealed to the claimant, or null unless {@code claim} is valid. */
  public byte @Nullable [] answerClaim(byte[] handshakeHash, byte[] claim) {
    return issuer.answerClaim(handshakeHash, claim);
  }

  /** Returns the claim of the pending ticket for one link, or null without one. */
  public byte @Nullable [] createClaim(byte[] handshakeHash) {
    Ticket ticket = keyring.getPendingTicket(nowSeconds.getAsLong());
    return ticket == null
        ? null
        : ticket.sealClaim(handshakeHash, X25519.generatePublicKey(claimKey));
  }

  /** Returns the code in the issuer's reply, or null if the ticket has expired meanwhile. */
  public @Nullable EnrollmentCode openReply(byte[] reply) {
    Ticket ticket = keyring.getPendingTicket(nowSeconds.getAsLong());
    if (ticket == null) {
      return null;
    }
    FieldReader reader = new FieldReader("enrollment reply", reply);
    byte[] key = ticket.deriveReplyKey(X25519.agree(claimKey, reader.readBytes(X25519.KEY_BYTES)));
    byte[] body = Siv.open(key, new byte[0], reader.readBytes(reader.getRemainingBytes()));
    EnrollmentCode code = body == null ? null : EnrollmentCode.decode(body);
    if (code == null || !Arrays.equals(code.getNetwork().getSignerKey(), ticket.signerKey())) {
      throw new MalformedDataException("the enrollment reply does not match the one-time code");
    }
    return code;
  }

  static void requireSpace(IntPredicate reserveSpace, int recordBytes) {
    if (!reserveSpace.test(recordBytes)) {
      throw new RefusedException(
          "store_full", "the store lacks " + recordBytes + " free bytes for enrollment");
    }
  }

  private static RefusedException refuseCode(String problem) {
    return new RefusedException("enrollment_invalid", "the enrollment code " + problem);
  }
}
