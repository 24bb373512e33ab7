package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import org.driftpost.core.channel.fact.LogHead;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * The state of a group at one moment, which determines the recipients of a message.
 *
 * @param blockSerial how many blocks and unblocks the owner had made
 * @param seconds only tells a missed member from a later one
 * @param wasCatchingUp whether a restore may have lost facts that precede the moment
 * @param untrustedSubjects the members that only an untrusted creator had added
 * @param importedMembers if not null, it selects the recipients in place of {@code log}, by the
 *     order of {@link ContactImporter#addMember}
 */
public record GroupHead(
    LogHead log,
    int blockSerial,
    long seconds,
    boolean wasCatchingUp,
    List<Long> untrustedSubjects,
    @Nullable BitSet importedMembers) {

  GroupHead withoutTime() {
    return new GroupHead(log, blockSerial, 0, wasCatchingUp, untrustedSubjects, importedMembers);
  }

  public void encode(ByteBuffer output) {
    log.encode(output);
    Ids.encode(output.put((byte) (wasCatchingUp ? 1 : 0)), untrustedSubjects);
    byte[] members = importedMembers == null ? new byte[0] : importedMembers.toByteArray();
    Fields.putVarints(
        output, blockSerial, seconds, importedMembers == null ? 0 : members.length + 1);
    output.put(members);
  }

  public static GroupHead decode(ByteBuffer input) {
    LogHead log = LogHead.decode(input);
    boolean wasCatchingUp = input.get() != 0;
    List<Long> untrustedSubjects = Ids.decode(input);
    int blockSerial = Fields.getVarint(input);
    long seconds = Fields.getLongVarint(input);
    int length = Fields.getVarint(input) - 1;
    return new GroupHead(
        log,
        blockSerial,
        seconds,
        wasCatchingUp,
        untrustedSubjects,
        length < 0 ? null : BitSet.valueOf(Fields.getBytes(input, length)));
  }
}
