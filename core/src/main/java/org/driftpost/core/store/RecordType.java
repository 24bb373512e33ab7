package org.driftpost.core.store;

/** The kinds of stored record. A code (1 to 63) is part of the store format and never changes. */
public enum RecordType {
  NODE(1),
  NETWORK(2),
  CLOCK(3),
  ENVELOPE(4),
  MOVEMENT(5),
  RELAY_CREDENTIAL(6),
  ENROLLMENT(7),
  HELD_TICKET(8),
  ISSUED_TICKETS(9),
  NETWORK_PART(10),
  REPLACED_KEYS(11),
  DAMAGE(12),
  MISSED_NETWORK(13),
  PREFERENCES(14),
  PEER_HISTORY(15),

  IDENTITY(16),
  CHANNEL(18),
  INBOX(19),
  OUTBOX(20),
  DRAFT(21),
  GROUP(22),
  HELD_PACKET(23),
  LOST_MESSAGES(27),
  DEVICE_REPORT(30),

  /** The type code, the state and the body of a record that the node could not decode. */
  UNDECODABLE(31),
  SENT_REPORTS(32),

  DEVICE_IDENTITY(33),
  DEVICE(34),
  INVITATION(35),
  ACKNOWLEDGMENTS(36),
  TRANSMISSION(37),
  LIST_KEY(38),
  LIST_SUBSCRIPTION(39),
  LIST_KEY_HOLDER(53),
  LIST_ENVELOPES(54),

  MAILBOX(40),
  SENT_MESSAGE(41),
  RECEIVED_MESSAGE(42),
  HELD_MESSAGE(43),
  GROUP_ORDER(44),
  CURSOR(45),
  RECIPIENT_SLOTS(46),

  CONTACT(48),
  GROUP_STATE(49),
  FACT(50),
  PEER_LOG(51),
  EARLY_NOTICE(52),
  OFFICE(55),
  NOTICE_RECEIPTS(56),
  TEAM_FREEZE(57),
  DECISION_LOG(58),
  DECISION_REPLICA(59),

  HOLDER_STATEMENT(60),
  STAFF_HOLDER(61),
  COLLEAGUE_REPORT(62);

  final int code;

  RecordType(int code) {
    this.code = code;
  }

  /** Returns whether the node cannot start without the record, which is then written twice. */
  static boolean isMirrored(int code) {
    return code == NODE.code
        || code == NETWORK.code
        || code == NETWORK_PART.code
        || code == IDENTITY.code
        || code == DEVICE_IDENTITY.code
        || code == MAILBOX.code
        || code == ENROLLMENT.code
        || code == RELAY_CREDENTIAL.code;
  }

  /**
   * Returns whether other records refer to this one, and no peer can replace it. The {@link Parity}
   * then covers it from its commit. Packets rewrite a channel's record, so there it covers the
   * version that {@code isNew}, from which a reset recovers. The network file gives a relay a
   * parity.
   */
  static boolean needsParity(int code, boolean isNew) {
    return code == CONTACT.code
        || code == GROUP_STATE.code
        || code == FACT.code
        || code == TEAM_FREEZE.code
        || (isNew && (code == DEVICE.code || code == INVITATION.code || code == NETWORK.code));
  }

  /** Returns whether the record is a message, or exists only for one. */
  static boolean isMessage(int code) {
    return code == SENT_MESSAGE.code
        || code == RECEIVED_MESSAGE.code
        || code == HELD_MESSAGE.code
        || code == TRANSMISSION.code;
  }

  /** Returns whether the loss of a change to the record must be reported as a rollback. */
  static boolean isProtected(int code) {
    return code != ENVELOPE.code;
  }

  /** Returns whether {@link RecordStore#eraseDeadRecords} erases the record's dead bodies. */
  static boolean isSecret(int code) {
    return code != ENVELOPE.code
        && code != CLOCK.code
        && code != NETWORK.code
        && code != NETWORK_PART.code;
  }
}
