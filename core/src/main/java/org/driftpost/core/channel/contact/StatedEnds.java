package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactIssuer;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.wire.Fields;

/**
 * Merge rule 9. No signature proves a provisional fact, so it is not replicated. Instead, an
 * inventory ends with its sender's word on each such subject that is not active on its first
 * device. That word only ends a provisional membership, and any fact of the creator supersedes it.
 */
final class StatedEnds {
  private static final int ENTRY_BYTES = 3 * Integer.BYTES;

  /** The time of a statement that follows from the creator's signed log. */
  private static final long SIGNED_SECONDS = 0xffffffffL;

  private StatedEnds() {}

  /** Appends the latest entries that fit in a notice. Only an active member gets others'. */
  static void encode(Roster roster, long recipientId, ByteBuffer output) {
    boolean isSigned = !roster.log().getFacts().isEmpty();
    if (roster.group().isList
        || roster.isOwned()
        || (isSigned && (roster.group().summary == null || !roster.isComplete()))) {
      return;
    }
    Member recipient = roster.findActiveMember(recipientId);
    List<Member> members =
        new ArrayList<>(
            recipientId == roster.getCreatorId() || (recipient != null && roster.isPeer(recipient))
                ? roster.log().getMembers()
                : roster.log().listMembers(recipientId));
    members.removeIf(member -> !member.getFacts().get(0).isProvisional());
    members.sort(Comparator.comparingLong(StatedEnds::getBindSeconds).reversed());
    for (Member member : members) {
      long deviceId = roster.isConfirmed(member) ? GroupReconciler.getActiveDeviceId(member) : 0;
      if (deviceId != member.getSubject()
          && output.position() + ENTRY_BYTES <= Messenger.MAX_MESSAGE_BYTES) {
        output.putInt((int) member.getSubject()).putInt((int) deviceId);
        output.putInt((int) (isSigned ? SIGNED_SECONDS : getBindSeconds(member)));
      }
    }
  }

  /** Returns a provisional Remove for each member that is gone, or on a later device. */
  static List<Fact> createRemovals(Roster roster, long senderId, ByteBuffer input) {
    FactIssuer issuer = FactIssuer.createProvisional(roster.log());
    boolean isFromMember = !roster.group().isList && roster.findActiveMember(senderId) != null;
    while (isFromMember && input.remaining() >= ENTRY_BYTES) {
      int shortSubject = input.getInt();
      int shortDeviceId = input.getInt();
      long seconds = Fields.getSeconds(input);
      for (Member member : roster.log().getMembers()) {
        long deviceId = GroupReconciler.getActiveDeviceId(member);
        if ((int) member.getSubject() == shortSubject
            && member.isProvisional()
            && deviceId != 0
            && (int) deviceId != shortDeviceId
            && seconds >= getBindSeconds(member)) {
          issuer.remove(member.getSubject());
        }
      }
    }
    return issuer.getIssued();
  }

  /** Returns the creator's time of the subject's latest known change, or 0. */
  private static long getBindSeconds(Member member) {
    Fact bind = member.findLatestBind();
    return bind == null ? 0 : bind.getProfile().seconds();
  }
}
