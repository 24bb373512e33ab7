package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.List;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.Member;

/**
 * Provisional facts are not replicated, so a restored creator would sign a device anew that its
 * lost disk had excluded. A member's inventory therefore ends with each provisional subject that is
 * not active on its first device: the low 32 bits of the subject, and of its active device or 0.
 */
final class ImportedExclusions {
  private static final int ENTRY_BYTES = 2 * Integer.BYTES;

  private ImportedExclusions() {}

  /** Appends the entries that fit in {@code maxBytes} in all. */
  static void encode(Roster roster, long recipientId, int maxBytes, ByteBuffer output) {
    if (roster.group().isList
        || roster.group().summary != null
        || recipientId != roster.getCreatorId()) {
      return;
    }
    for (Member member : roster.log().getMembers()) {
      long deviceId = GroupReconciler.getActiveDeviceId(member);
      if (deviceId != member.getSubject() && output.position() + ENTRY_BYTES <= maxBytes) {
        output.putInt((int) member.getSubject()).putInt((int) deviceId);
      }
    }
  }

  /**
   * Returns a provisional Remove for each member that the sender knows to be gone, or on a later
   * device. The sender's word is unsigned, so it adds nobody, and counts only during the catch-up.
   */
  static List<Fact> createRemovals(Roster roster, long senderId, ByteBuffer input) {
    FactIssuer issuer = FactIssuer.createProvisional(roster.log());
    boolean isAwaited =
        roster.isOwned()
            && roster.group().isCatchingUp()
            && roster.findActiveMember(senderId) != null;
    while (isAwaited && input.remaining() >= ENTRY_BYTES) {
      int shortSubject = input.getInt();
      int shortDeviceId = input.getInt();
      for (Member member : roster.log().getMembers()) {
        ContactRecord contact = roster.rules().findContact(member);
        if ((int) member.getSubject() == shortSubject
            && member.isProvisional()
            && member.getStatus() == Member.Status.ACTIVE
            && contact != null
            && contact.listDeviceIds().stream().noneMatch(id -> id.intValue() == shortDeviceId)) {
          issuer.remove(member.getSubject());
        }
      }
    }
    return issuer.getIssued();
  }
}
