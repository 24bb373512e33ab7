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
 * @param seconds the confirmed time; a member that was added before it is a recipient
 * @param wallSeconds the author's date, which only tells a missed member from a later one
 * @param wasCatchingUp whether a restore may have lost facts that precede the moment
 * @param untrustedSubjects the members that only an untrusted creator had added
 * @param importedMembers if not null, it selects the recipients in place of {@code log}, by the
 *     order of {@link ContactImporter#addMember}
 */
public record GroupHead(
    LogHead log,
    int blockSerial,
    long seconds,
    long wallSeconds,
    boolean wasCatchingUp,
    List<Long> untrustedSubjects,
    @Nullable BitSet importedMembers) {
  private static final int WAS_CATCHING_UP = 1;
  private static final int HAS_WALL_SECONDS = 2;

  GroupHead withoutTime() {
    return new GroupHead(log, blockSerial, 0, 0, wasCatchingUp, untrustedSubjects, importedMembers);
  }

  public void encode(ByteBuffer output) {
    log.encode(output);
    boolean hasWallSeconds = wallSeconds != seconds;
    int flags = (wasCatchingUp ? WAS_CATCHING_UP : 0) | (hasWallSeconds ? HAS_WALL_SECONDS : 0);
    Ids.encode(output.put((byte) flags), untrustedSubjects);
    byte[] members = importedMembers == null ? new byte[0] : importedMembers.toByteArray();
    Fields.putVarints(
        output, blockSerial, seconds, importedMembers == null ? 0 : members.length + 1);
    if (hasWallSeconds) {
      Fields.putVarints(output, wallSeconds);
    }
    output.put(members);
  }

  public static GroupHead decode(ByteBuffer input) {
    LogHead log = LogHead.decode(input);
    int flags = input.get();
    List<Long> untrustedSubjects = Ids.decode(input);
    int blockSerial = Fields.getVarint(input);
    long seconds = Fields.getLongVarint(input);
    int length = Fields.getVarint(input) - 1;
    return new GroupHead(
        log,
        blockSerial,
        seconds,
        (flags & HAS_WALL_SECONDS) == 0 ? seconds : Fields.getLongVarint(input),
        (flags & WAS_CATCHING_UP) != 0,
        untrustedSubjects,
        length < 0 ? null : BitSet.valueOf(Fields.getBytes(input, length)));
  }
}
