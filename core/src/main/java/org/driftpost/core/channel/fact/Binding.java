package org.driftpost.core.channel.fact;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the owner has decided about one contact's devices.
 *
 * @param deviceId 0 while it has none
 * @param dismissedIds the facts that the owner has answered, and each {@link #getWaiverId}
 * @param origin the Bind from which the contact has its device, or null
 */
public record Binding(
    long deviceId,
    List<Long> formerDeviceIds,
    Collection<Long> dismissedIds,
    @Nullable Fact origin) {
  /** Returns what applies to a member's device that has no contact. */
  public static Binding of(Fact bind) {
    return new Binding(bind.getDeviceId(), List.of(), List.of(), bind);
  }

  /** Returns the ID that dismisses {@code retire} for as long as the reconciler keeps it. */
  public static long getWaiverId(Fact retire) {
    return ~retire.getId();
  }

  public boolean isDismissed(Fact fact) {
    return dismissedIds.contains(fact.getId()) || dismissedIds.contains(getWaiverId(fact));
  }
}
