package org.driftpost.core.keys;

import org.driftpost.core.crypto.X25519;
import org.driftpost.core.keys.EnrollmentStatus.CodeState;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;

/**
 * The one-time code that a phone has accepted, and the body of its HELD_TICKET record.
 *
 * @param claimKey the X25519 private key with which the phone claims the ticket
 */
record HeldTicket(Ticket ticket, byte[] claimKey, CodeState state) {
  CodeState getState(long nowSeconds) {
    return state == CodeState.WAITING && ticket.hasExpired(nowSeconds) ? CodeState.EXPIRED : state;
  }

  byte[] encode() {
    FieldWriter writer = ticket.encode(new FieldWriter()).writeBytes(claimKey);
    return writer.writeUnsigned(state.ordinal()).toByteArray();
  }

  static HeldTicket decode(byte[] bytes) {
    FieldReader reader = new FieldReader("ticket", bytes);
    return new HeldTicket(
        Ticket.decode(reader),
        reader.readBytes(X25519.KEY_BYTES),
        // Release 0.2.0 stored no state.
        reader.hasRemaining() ? reader.readEnum("state", CodeState.values()) : CodeState.WAITING);
  }
}
