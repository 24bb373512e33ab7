package org.driftpost.core.channel.fact;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * What a group's header says about its log, so that a member knows which facts are in transit.
 *
 * @param position the sender's head
 * @param activeBinds the positions of the active members' Bind facts; null if they did not fit
 */
public record LogSummary(
    long position, long numberedCount, long leaveCount, @Nullable PositionSet activeBinds) {
  public static LogSummary of(FactLog log, long position) {
    Inventory inventory = log.getInventory();
    return new LogSummary(
        position,
        inventory.numbered().countUpTo(position),
        inventory.leaves().countUpTo(position),
        PositionSet.of(
            log.getMembers().stream()
                .filter(member -> member.getStatus() == Member.Status.ACTIVE)
                .flatMap(member -> member.getHeads().stream())
                .mapToLong(Fact::getPosition)));
  }

  public LogSummary withoutActiveBinds() {
    return new LogSummary(position, numberedCount, leaveCount, null);
  }

  public boolean isCoveredBy(FactLog log) {
    Inventory inventory = log.getInventory();
    return inventory.numbered().countUpTo(position) >= numberedCount
        && inventory.leaves().countUpTo(position) >= leaveCount;
  }

  /** Returns false if the sender may have had a fact that ends {@code bind}. */
  public boolean confirms(Fact bind) {
    return bind.isProvisional()
        || bind.getPosition() > position
        || (activeBinds != null && activeBinds.contains(bind.getPosition()));
  }

  public void encode(ByteBuffer output) {
    Fields.putVarints(output, position, numberedCount, leaveCount, activeBinds == null ? 0 : 1);
    if (activeBinds != null) {
      activeBinds.encode(output);
    }
  }

  public static LogSummary decode(ByteBuffer input) {
    return new LogSummary(
        Fields.getLongVarint(input) & Long.MAX_VALUE,
        Fields.getLongVarint(input),
        Fields.getLongVarint(input),
        input.get() == 0 ? null : PositionSet.decode(input));
  }
}
