package org.driftpost.core.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.store.SingleRecords;
import org.jspecify.annotations.Nullable;

/** Issues one-time codes, and answers the first claim of each with this phone's enrollment. */
final class TicketIssuer {
  private static final int TICKET_LIFETIME_SECONDS = 3600;

  /** Bounds the work per claim. A further ticket replaces the oldest. */
  private static final int MAX_TICKET_COUNT = 64;

  /** {@code claimantKey} is empty until the first claim, which binds the ticket to that key. */
  private record IssuedTicket(Ticket ticket, byte[] claimantKey) {}

  private final RecordStore records;
  private final Keyring keyring;
  private final LongSupplier nowSeconds;
  private final RandomSource random;
  private final List<IssuedTicket> issuedTickets = new ArrayList<>();

  TicketIssuer(RecordStore records, Keyring keyring, LongSupplier nowSeconds, RandomSource random) {
    this.records = records;
    this.keyring = keyring;
    this.nowSeconds = nowSeconds;
    this.random = random;
    records.forEach(
        RecordType.ISSUED_TICKETS,
        (id, buffer, offset, length) -> {
          FieldReader reader = new FieldReader("issued tickets", buffer, offset, length);
          while (reader.getRemainingBytes() > 0) {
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
    tickets.removeIf(issued -> now >= issued.ticket.expirySeconds());
    if (tickets.size() == MAX_TICKET_COUNT) {
      tickets.remove(0);
    }
    tickets.add(new IssuedTicket(ticket, new byte[0]));
    byte[] body = encodeTickets(tickets);
    Enroller.requireSpace(reserveSpace, RecordStore.getRecordBytes(body.length));
    SingleRecords.put(records, RecordType.ISSUED_TICKETS, body);
    issuedTickets.clear();
    issuedTickets.addAll(tickets);
    return new EnrollmentCode(ticket);
  }

  /** Returns this phone's code, sealed to the claimant, or null unless the claim is valid. */
  byte @Nullable [] answerClaim(byte[] handshakeHash, byte[] claim) {
    for (int index = 0; index < issuedTickets.size(); index++) {
      IssuedTicket issued = issuedTickets.get(index);
      byte[] claimantKey =
          nowSeconds.getAsLong() < issued.ticket.expirySeconds()
              ? issued.ticket.openClaim(handshakeHash, claim)
              : null;
      if (claimantKey != null
          && (issued.claimantKey.length == 0 || Arrays.equals(issued.claimantKey, claimantKey))) {
        byte[] reply = sealReply(issued.ticket, claimantKey);
        issuedTickets.set(index, new IssuedTicket(issued.ticket, claimantKey));
        RecordType type = RecordType.ISSUED_TICKETS;
        records.tryPut(SingleRecords.findId(records, type), type, encodeTickets(issuedTickets));
        return reply;
      }
    }
    return null;
  }

  private byte[] sealReply(Ticket ticket, byte[] claimantKey) {
    byte[] ephemeralKey = random.nextBytes(X25519.KEY_BYTES);
    byte[] replyKey = ticket.deriveReplyKey(X25519.agree(ephemeralKey, claimantKey));
    return new FieldWriter()
        .writeBytes(X25519.generatePublicKey(ephemeralKey))
        .writeBytes(Siv.seal(replyKey, new byte[0], keyring.exportCode().encode()))
        .toByteArray();
  }

  private static byte[] encodeTickets(List<IssuedTicket> tickets) {
    FieldWriter writer = new FieldWriter();
    tickets.forEach(issued -> issued.ticket.encode(writer).writeLengthPrefixed(issued.claimantKey));
    return writer.toByteArray();
  }
}
