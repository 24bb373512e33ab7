package org.driftpost.core.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.keys.EnrollmentStatus.CodeState;
import org.driftpost.core.keys.Ticket.Message;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** Issues one-time codes, and answers the first claim of each with this phone's enrollment. */
public final class TicketIssuer {
  private static final int TICKET_LIFETIME_SECONDS = 3600;

  /** Bounds the work per claim. A further ticket replaces the oldest redeemed one. */
  private static final int MAX_TICKET_COUNT = 64;

  private static final byte[] UNCLAIMED = {};
  private static final byte[] CONFIRMED = {1};

  /** {@code claimantKey} is the key of the first claim, or one of the two values above. */
  private record IssuedTicket(Ticket ticket, byte[] claimantKey) {}

  private final RecordStore records;
  private final Keyring keyring;
  private final LongSupplier nowSeconds;
  private final RandomSource random;
  private final Consumer<byte[]> putRecord;
  private List<IssuedTicket> issuedTickets;

  TicketIssuer(
      RecordStore records,
      Keyring keyring,
      LongSupplier nowSeconds,
      RandomSource random,
      Consumer<byte[]> putRecord) {
    this.records = records;
    this.keyring = keyring;
    this.nowSeconds = nowSeconds;
    this.random = random;
    this.putRecord = putRecord;
    issuedTickets =
        records.readSingle(RecordType.ISSUED_TICKETS, TicketIssuer::decode).orElse(List.of());
  }

  boolean hasIssued(Ticket ticket) {
    return issuedTickets.stream()
        .anyMatch(own -> Arrays.equals(own.ticket.secret(), ticket.secret()));
  }

  /** Stages a ticket for this phone's own enrollment, and returns its code. */
  public EnrollmentCode issueCode() {
    long now = nowSeconds.getAsLong();
    if (!keyring.getStatus(now, Map.of()).canEnrollOthers()) {
      throw new RefusedException(
          "not_enrolled",
          "only a phone with a village's valid enrollment code can enroll another phone");
    }
    Ticket ticket =
        new Ticket(
            keyring.getNetwork().getSignerKey(),
            keyring.getNetworkKeys(now).get(0),
            random.nextBytes(Ticket.SECRET_BYTES),
            now + TICKET_LIFETIME_SECONDS);
    List<IssuedTicket> tickets = new ArrayList<>(issuedTickets);
    tickets.removeIf(issued -> hasExpired(issued.ticket));
    if (tickets.size() == MAX_TICKET_COUNT) {
      tickets.remove(getOldestRedeemed(tickets));
    }
    tickets.add(new IssuedTicket(ticket, UNCLAIMED));
    stageTickets(tickets);
    return new EnrollmentCode(ticket);
  }

  private static IssuedTicket getOldestRedeemed(List<IssuedTicket> tickets) {
    for (IssuedTicket issued : tickets) {
      if (Arrays.equals(issued.claimantKey, CONFIRMED)) {
        return issued;
      }
    }
    throw new RefusedException(
        "this phone has "
            + tickets.size()
            + " open one-time codes; wait until one is used or has expired");
  }

  /** Returns the state of each stored code by its ID, oldest first. */
  Map<Long, CodeState> getStates() {
    Map<Long, CodeState> states = new LinkedHashMap<>();
    issuedTickets.forEach(issued -> states.put(issued.ticket.deriveId(), getState(issued)));
    return states;
  }

  /** A code from a date that has been corrected must not stay valid until that date. */
  private boolean hasExpired(Ticket ticket) {
    long now = nowSeconds.getAsLong();
    return ticket.hasExpired(now) || ticket.expirySeconds() > now + 2 * TICKET_LIFETIME_SECONDS;
  }

  private CodeState getState(IssuedTicket issued) {
    if (Arrays.equals(issued.claimantKey, CONFIRMED)) {
      return CodeState.FINISHED;
    }
    if (hasExpired(issued.ticket)) {
      return CodeState.EXPIRED;
    }
    return issued.claimantKey.length == 0 ? CodeState.WAITING : CodeState.CLAIMED;
  }

  /**
   * Returns this phone's code, sealed to the claimant; a refusal; or null if {@code claim} is for
   * no valid code. What this stages must be durable before the result leaves.
   */
  public byte @Nullable [] answerClaim(byte[] handshakeHash, byte[] claim) {
    for (IssuedTicket issued : issuedTickets) {
      Ticket ticket = issued.ticket;
      if (hasExpired(ticket)) {
        continue;
      }
      byte[] key = ticket.openMessage(Message.CLAIM, handshakeHash, claim);
      if (key != null) {
        boolean used = issued.claimantKey.length > 0 && !Arrays.equals(issued.claimantKey, key);
        if (used || keyring.getState(nowSeconds.getAsLong()) == EnrollmentStatus.State.REVOKED) {
          return ticket.sealMessage(Message.REFUSAL, handshakeHash, key);
        }
        byte[] reply = sealReply(ticket, key);
        bindTicket(issued, key);
        return reply;
      }
      if (Arrays.equals(
          issued.claimantKey, ticket.openMessage(Message.CONFIRMATION, handshakeHash, claim))) {
        bindTicket(issued, CONFIRMED);
        break;
      }
    }
    return null;
  }

  private void bindTicket(IssuedTicket issued, byte[] claimantKey) {
    List<IssuedTicket> tickets = new ArrayList<>(issuedTickets);
    tickets.set(tickets.indexOf(issued), new IssuedTicket(issued.ticket, claimantKey));
    stageTickets(tickets);
  }

  private void stageTickets(List<IssuedTicket> tickets) {
    FieldWriter writer = new FieldWriter();
    tickets.forEach(issued -> issued.ticket.encode(writer).writeLengthPrefixed(issued.claimantKey));
    putRecord.accept(writer.toByteArray());
    issuedTickets = tickets;
  }

  private static List<IssuedTicket> decode(byte[] body) {
    return new FieldReader("issued tickets", body)
        .readAll(reader -> new IssuedTicket(Ticket.decode(reader), reader.readLengthPrefixed()));
  }

  public void removeTickets() {
    records.removeAll(RecordType.ISSUED_TICKETS);
    issuedTickets = List.of();
  }

  private byte[] sealReply(Ticket ticket, byte[] claimantKey) {
    byte[] ephemeralKey = random.nextBytes(X25519.KEY_BYTES);
    byte[] replyKey = ticket.deriveReplyKey(X25519.agree(ephemeralKey, claimantKey));
    return new FieldWriter()
        .writeBytes(X25519.generatePublicKey(ephemeralKey))
        .writeBytes(Siv.seal(replyKey, new byte[0], keyring.exportCode().encode()))
        .toByteArray();
  }
}
