package org.driftpost.core.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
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
final class TicketIssuer {
  private static final int TICKET_LIFETIME_SECONDS = 3600;

  /** Bounds the work per claim. A further ticket replaces the oldest. */
  private static final int MAX_TICKET_COUNT = 64;

  private static final byte[] UNCLAIMED = {};
  private static final byte[] CONFIRMED = {1};

  /** {@code claimantKey} is the key of the first claim, or one of the two values above. */
  private record IssuedTicket(Ticket ticket, byte[] claimantKey) {}

  private final RecordStore records;
  private final Keyring keyring;
  private final LongSupplier nowSeconds;
  private final RandomSource random;
  private List<IssuedTicket> issuedTickets = new ArrayList<>();

  TicketIssuer(RecordStore records, Keyring keyring, LongSupplier nowSeconds, RandomSource random) {
    this.records = records;
    this.keyring = keyring;
    this.nowSeconds = nowSeconds;
    this.random = random;
    records.forEach(
        RecordType.ISSUED_TICKETS,
        (id, buffer, offset, length) -> {
          FieldReader reader = new FieldReader("issued tickets", buffer, offset, length);
          while (reader.hasRemaining()) {
            issuedTickets.add(new IssuedTicket(Ticket.decode(reader), reader.readLengthPrefixed()));
          }
        });
  }

  boolean hasIssued(Ticket ticket) {
    return issuedTickets.stream()
        .anyMatch(own -> Arrays.equals(own.ticket.secret(), ticket.secret()));
  }

  EnrollmentCode issueCode(IntPredicate reserveSpace) {
    long now = nowSeconds.getAsLong();
    if (!keyring.getStatus(now).canEnrollOthers()) {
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
    tickets.removeIf(issued -> issued.ticket.hasExpired(now));
    if (tickets.size() == MAX_TICKET_COUNT) {
      tickets.remove(0);
    }
    tickets.add(new IssuedTicket(ticket, UNCLAIMED));
    stageTickets(tickets, reserveSpace);
    return new EnrollmentCode(ticket);
  }

  /** Returns the state of the newest code, or null without one. */
  @Nullable CodeState getNewestState() {
    if (issuedTickets.isEmpty()) {
      return null;
    }
    IssuedTicket newest = issuedTickets.get(issuedTickets.size() - 1);
    if (Arrays.equals(newest.claimantKey, CONFIRMED)) {
      return CodeState.FINISHED;
    }
    if (newest.ticket.hasExpired(nowSeconds.getAsLong())) {
      return CodeState.EXPIRED;
    }
    return newest.claimantKey.length == 0 ? CodeState.WAITING : CodeState.CLAIMED;
  }

  /** See {@link Enroller#answerClaim}. */
  byte @Nullable [] answerClaim(byte[] handshakeHash, byte[] claim, IntPredicate reserveSpace) {
    for (IssuedTicket issued : issuedTickets) {
      Ticket ticket = issued.ticket;
      if (ticket.hasExpired(nowSeconds.getAsLong())) {
        continue;
      }
      byte[] key = ticket.openMessage(Message.CLAIM, handshakeHash, claim);
      if (key != null) {
        if (issued.claimantKey.length > 0 && !Arrays.equals(issued.claimantKey, key)) {
          return ticket.sealMessage(Message.REFUSAL, handshakeHash, key);
        }
        byte[] reply = sealReply(ticket, key);
        bindTicket(issued, key, reserveSpace);
        return reply;
      }
      if (Arrays.equals(
          issued.claimantKey, ticket.openMessage(Message.CONFIRMATION, handshakeHash, claim))) {
        bindTicket(issued, CONFIRMED, reserveSpace);
        break;
      }
    }
    return null;
  }

  private void bindTicket(IssuedTicket issued, byte[] claimantKey, IntPredicate reserveSpace) {
    List<IssuedTicket> tickets = new ArrayList<>(issuedTickets);
    tickets.set(tickets.indexOf(issued), new IssuedTicket(issued.ticket, claimantKey));
    stageTickets(tickets, reserveSpace);
  }

  private void stageTickets(List<IssuedTicket> tickets, IntPredicate reserveSpace) {
    FieldWriter writer = new FieldWriter();
    tickets.forEach(issued -> issued.ticket.encode(writer).writeLengthPrefixed(issued.claimantKey));
    Enroller.putRecord(records, RecordType.ISSUED_TICKETS, writer.toByteArray(), reserveSpace);
    issuedTickets = tickets;
  }

  void removeTickets() {
    records.removeAll(RecordType.ISSUED_TICKETS);
    issuedTickets.clear();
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
