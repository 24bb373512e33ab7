package org.driftpost.core.store;

/** The kinds of stored record. A code is part of the store format and never changes. */
public enum RecordType {
  NODE(1),
  NETWORK(2),
  CLOCK(3),
  ENVELOPE(4),
  MOVEMENT(5),
  RELAY_CREDENTIAL(6),

  IDENTITY(16),
  INVITATION(17),
  CHANNEL(18),
  INBOX(19),
  OUTBOX(20);

  final int code;

  RecordType(int code) {
    this.code = code;
  }
}
