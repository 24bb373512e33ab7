package org.driftpost.core.channel.contact;

/** The first byte of each notice in docs/protocol/groups.md. A log's ID (8) follows it. */
final class NoticeCodes {
  static final int HEADER = 16;

  /** Its ID has only the low 32 bits, which a message has named. */
  static final int HEADER_REQUEST = 17;

  static final int GROUP_FACT = 18;
  static final int CONTACT_FACT = 19;
  static final int INVENTORY_REQUEST = 20;
  static final int INVENTORY_REPLY = 21;

  /** An unsigned fact of the recipient, which is a restored office. */
  static final int RETURNED_FACT = 22;

  /** A member's report that the creator's device is replaced. */
  static final int FREEZE = 24;

  /** A page of the sender's {@link DecisionLog}, and one of the recipient's. No ID follows. */
  static final int PAGE = 25;

  static final int RETURNED_PAGE = 26;

  /** To an office: devices that another office has introduced to the sender. No ID follows. */
  static final int COLLEAGUES = 27;

  /** A {@link #FREEZE} of an earlier incarnation of the recipient. */
  static final int RETURNED_FREEZE = 28;

  /** Another member's {@link #FREEZE}, for a member whose addition that one lacked. */
  static final int FORWARDED_FREEZE = 29;

  private NoticeCodes() {}
}
