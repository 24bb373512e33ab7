package org.driftpost.core.channel.fact;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;

/**
 * Selects the facts that precede one moment, including those that arrive only later.
 *
 * @param position the highest selected {@link Position}
 * @param leaves the positions of the Bind facts that had a Leave
 */
public record LogHead(long position, PositionSet leaves) {
  /** Selects the provisional Bind, Retire and Remove facts. */
  public static final LogHead PROVISIONAL = new LogHead(Position.PROVISIONAL, PositionSet.EMPTY);

  public void encode(ByteBuffer output) {
    Fields.putVarints(output, position);
    leaves.encode(output);
  }

  public static LogHead decode(ByteBuffer input) {
    return new LogHead(Fields.getLongVarint(input), PositionSet.decode(input));
  }
}
