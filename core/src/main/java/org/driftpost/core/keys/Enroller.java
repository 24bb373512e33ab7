package org.driftpost.core.keys;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.keys.EnrollmentStatus.CodeState;
import org.driftpost.core.keys.Ticket.Message;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.MissedNetwork;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.StoredNetwork;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * Checks and stages a node's enrollment and network file, and redeems its one-time code. It
 * reserves all space before it stages anything, and leaves the commit to its caller.
 */
public final class Enroller {
  private static final int CLAIM_BYTES = X25519.KEY_BYTES + Siv.OVERHEAD_BYTES;

  public final TicketIssuer issuer;

  private final RecordStore records;
  private final Keyring keyring;
  private final LongSupplier nowSeconds;
  private final RandomSource random;
  private final IntPredicate reserveSpace;

  /** {@code reserveSpace} frees the given bytes of the store, or returns false. */
  public Enroller(
      RecordStore records,
      Keyring keyring,
      LongSupplier nowSeconds,
      RandomSource random,
      IntPredicate reserveSpace) {
    this.records = records;
    this.keyring = keyring;
    this.nowSeconds = nowSeconds;
    this.random = random;
    this.reserveSpace = reserveSpace;
    Consumer<byte[]> putTickets = body -> putTicketRecord(RecordType.ISSUED_TICKETS, body);
    issuer = new TicketIssuer(records, keyring, nowSeconds, random, putTickets);
  }

  /** Stages {@code code} and any newer file in it, which outdates this object and its keyring. */
  public void stageCode(EnrollmentCode code) {
    if (code.getRole() != keyring.getRole()) {
      throw refuseCode(
          keyring.getRole() == Role.RELAY
              ? "is for a phone; a relay must never hold its keys"
              : "is for a relay, and this node is a phone");
    }
    if (code.ticket != null) {
      stageTicket(code.ticket);
      return;
    }
    checkSigner(code.getNetwork().getSignerKey());
    Enrollment enrollment = Objects.requireNonNull(code.enrollment);
    NetworkFile network = keyring.getNetwork();
    boolean newer = network.isPlaceholder() || network.isSupersededBy(code.getNetwork());
    if (enrollment.isRevokedIn(newer ? code.getNetwork() : network)) {
      throw refuseCode("is revoked; ask the operator for a new one");
    }
    byte[] body = enrollment.encode();
    int enrollmentBytes = records.getChargedBytes(RecordType.ENROLLMENT, body.length);
    if (newer) {
      stageNetwork(code.getNetwork(), enrollmentBytes);
    } else {
      requireSpace(enrollmentBytes, "the enrollment");
    }
    records.putSingle(RecordType.ENROLLMENT, body);
    // A one-time code grants the enrollment that its issuer had when it created the code.
    if (!keyring.hasSameHolder(enrollment)) {
      issuer.removeTickets();
    }
    if (keyring.getPendingTicket(nowSeconds.getAsLong()) != null) {
      stageTicketState(CodeState.FINISHED);
    } else {
      records.removeAll(RecordType.HELD_TICKET);
    }
  }

  /**
   * Stages the enrollment in a sealed key grant, unless it does not open. The keyring takes it at
   * once, since a reload would end the link to a relay that has just streamed the grant. {@code
   * spaceReserver} replaces the constructor's, which may commit.
   */
  public void stageGrant(byte[] sealed, byte[] staticPrivateKey, IntPredicate spaceReserver) {
    Enrollment granted = keyring.openGrant(sealed, staticPrivateKey);
    if (granted == null) {
      return;
    }
    byte[] body = granted.encode();
    if (!spaceReserver.test(records.getChargedBytes(RecordType.ENROLLMENT, body.length))) {
      throw new RefusedException("store_full", "the store lacks the space for the enrollment");
    }
    records.putSingle(RecordType.ENROLLMENT, body);
    // The dismissed worker may hold an open one-time code of this phone.
    issuer.removeTickets();
    keyring.setEnrollment(granted);
  }

  /** Stages a newer file of the node's network. This object and its keyring are then outdated. */
  public void stageUpdate(NetworkFile update) {
    if (!keyring.getNetwork().isSupersededBy(update)) {
      throw new RefusedException(
          String.format(
              "network file %s is not a later version of the installed file %s from the same operator",
              update.getSerialNumber(), keyring.getNetwork().getSerialNumber()));
    }
    stageNetwork(update, 0);
  }

  /**
   * Stages what the node needs of a file that does not supersede its own: a relay takes a key
   * generation, and a phone the {@link MissedNetwork}. This object's keyring is then outdated.
   */
  public void stageEarlierFile(NetworkFile file) {
    KeyGeneration generation = keyring.findLackingGeneration(file);
    if (generation == null) {
      requireSpace(MissedNetwork.getRequiredBytes(records, file), "a missed network file");
      MissedNetwork.stage(records, file);
    } else {
      byte[] body = new HeldKeys(generation, null).encode();
      requireSpace(records.getChargedBytes(RecordType.REPLACED_KEYS, body.length), "new keys");
      records.put(-1, RecordType.REPLACED_KEYS, body);
    }
  }

  /** The file has no replaced generation, so the node keeps those that it may still need. */
  private void stageNetwork(NetworkFile update, int enrollmentBytes) {
    if (update.isRelayEdition() && (keyring.getRole() != Role.RELAY || keyring.isHub())) {
      throw new RefusedException(
          "the network file is a relay's edition, and has no phone's or gateway's keys");
    }
    List<byte[]> replacedKeys = keyring.encodeReplacedKeys(update, nowSeconds.getAsLong());
    int keyBytes =
        replacedKeys.stream().mapToInt(keys -> RecordStore.getRecordBytes(keys.length)).sum();
    int fileBytes = StoredNetwork.getRequiredBytes(records, update);
    int requiredBytes = enrollmentBytes + keyBytes + fileBytes;
    NetworkFile missed =
        keyring.getRole() == Role.PHONE
            ? MissedNetwork.selectFile(
                update, keyring.getMissedNetwork(), keyring.getNetwork().getSignedFile())
            : null;
    boolean keepsMissed =
        missed != null
            && reserveSpace.test(requiredBytes + MissedNetwork.getRequiredBytes(records, missed));
    requireSpace(requiredBytes, "the network file");
    StoredNetwork.stage(records, update);
    MissedNetwork.stage(records, keepsMissed ? missed : null);
    records.removeAll(RecordType.REPLACED_KEYS);
    replacedKeys.forEach(keys -> records.tryPut(-1, RecordType.REPLACED_KEYS, keys));
  }

  private void stageTicket(Ticket ticket) {
    checkSigner(ticket.signerKey());
    long now = nowSeconds.getAsLong();
    if (ticket.hasExpired(now)) {
      throw new RefusedException(
          "enrollment_expired",
          "the enrollment code has expired; ask for a new one, and check the clocks of both phones");
    }
    if (issuer.hasIssued(ticket)) {
      throw refuseCode("was created by this phone");
    }
    HeldTicket held = keyring.heldTicket;
    if (held == null || !Arrays.equals(held.ticket().secret(), ticket.secret())) {
      byte[] claimKey = random.nextBytes(X25519.KEY_BYTES);
      byte[] body = new HeldTicket(ticket, claimKey, CodeState.WAITING).encode();
      putTicketRecord(RecordType.HELD_TICKET, body);
    } else if (held.state() != CodeState.WAITING) {
      // A second scan of a waiting code keeps the key to which the issuer may have bound it.
      throw new RefusedException(
          "enrollment_used", "the enrollment code has been used; ask for a new one");
    }
  }

  private void stageTicketState(CodeState state) {
    HeldTicket old = Objects.requireNonNull(keyring.heldTicket);
    HeldTicket changed = new HeldTicket(old.ticket(), old.claimKey(), state);
    for (int id : records.listIds(RecordType.HELD_TICKET)) {
      records.tryPut(id, RecordType.HELD_TICKET, changed.encode());
    }
    keyring.heldTicket = changed;
  }

  private void checkSigner(byte[] signerKey) {
    NetworkFile network = keyring.getNetwork();
    if (!network.isPlaceholder() && !Arrays.equals(signerKey, network.getSignerKey())) {
      throw refuseCode("is for another network than this node's");
    }
  }

  public EnrollmentStatus getStatus() {
    return keyring.getStatus(nowSeconds.getAsLong(), issuer.getStates());
  }

  /**
   * Returns the claim of the pending ticket for one link, the confirmation of a redeemed one, or
   * random bytes, so that no peer but the issuer learns of a ticket. Null where keys are derived
   * and the phone has none.
   */
  public byte @Nullable [] createClaim(byte[] handshakeHash) {
    HeldTicket held = keyring.heldTicket;
    if (held == null || held.ticket().hasExpired(nowSeconds.getAsLong())) {
      return keyring.isDerivedFromNetworkKey() ? null : random.nextBytes(CLAIM_BYTES);
    }
    Message message = held.state() == CodeState.WAITING ? Message.CLAIM : Message.CONFIRMATION;
    return held.ticket()
        .sealMessage(message, handshakeHash, X25519.generatePublicKey(held.claimKey()));
  }

  public boolean isClaiming() {
    return keyring.getPendingTicket(nowSeconds.getAsLong()) != null;
  }

  /** Returns the code in the issuer's reply. Null after a refusal, which is staged, or expiry. */
  public @Nullable EnrollmentCode openReply(byte[] handshakeHash, byte[] reply) {
    HeldTicket held = keyring.getPendingTicket(nowSeconds.getAsLong());
    if (held == null) {
      return null;
    }
    Ticket ticket = held.ticket();
    if (ticket.openMessage(Message.REFUSAL, handshakeHash, reply) != null) {
      stageTicketState(CodeState.USED);
      return null;
    }
    FieldReader reader = new FieldReader("enrollment reply", reply);
    byte[] key =
        ticket.deriveReplyKey(X25519.agree(held.claimKey(), reader.readBytes(X25519.KEY_BYTES)));
    byte[] body = Siv.open(key, new byte[0], reader.readRemaining());
    EnrollmentCode code = body == null ? null : EnrollmentCode.decode(body);
    if (code == null || !Arrays.equals(code.getNetwork().getSignerKey(), ticket.signerKey())) {
      throw new MalformedDataException("the enrollment reply does not match the one-time code");
    }
    return code;
  }

  private void putTicketRecord(RecordType type, byte[] body) {
    requireSpace(records.getChargedBytes(type, body.length), "a one-time code");
    records.putSingle(type, body);
  }

  private void requireSpace(int recordBytes, String purpose) {
    if (!reserveSpace.test(recordBytes)) {
      throw new RefusedException(
          "store_full", "the store lacks " + recordBytes + " free bytes for " + purpose);
    }
  }

  private static RefusedException refuseCode(String problem) {
    return new RefusedException("enrollment_invalid", "the enrollment code " + problem);
  }
}
