package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.fact.LogHead;
import org.driftpost.core.channel.wire.Fields;

/**
 * The state of a group at one moment, which determines the recipients of a message.
 *
 * @param blockSerial how many blocks and unblocks the owner had made
 * @param seconds only tells a missed member from a later one
 */
public record GroupHead(LogHead log, int blockSerial, long seconds) {
  public void encode(ByteBuffer output) {
    log.encode(output);
    Fields.putVarints(output, blockSerial, seconds);
  }

  public static GroupHead decode(ByteBuffer input) {
    return new GroupHead(
        LogHead.decode(input), Fields.getVarint(input), Fields.getLongVarint(input));
  }
}
