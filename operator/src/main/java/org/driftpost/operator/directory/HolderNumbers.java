package org.driftpost.operator.directory;

import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Set;

/** Draws unused holder numbers. A counter would repeat after a restore from an old backup. */
final class HolderNumbers {
  private final SecureRandom random = new SecureRandom();
  private final OperatorState state;
  private final Set<Integer> usedNumbers = new HashSet<>();

  HolderNumbers(OperatorState state) {
    this.state = state;
    state.listKeyHolders().forEach(holder -> usedNumbers.add(holder.number()));
  }

  int drawNumber() {
    while (true) {
      int number = random.nextInt(Integer.MAX_VALUE);
      if (!state.network().isRevoked(number) && usedNumbers.add(number)) {
        return number;
      }
    }
  }

  /** Returns the state in which each village without a valid number has a new one. */
  OperatorState assignMissingNumbers() {
    return state.withRelays(
        state.relays().stream()
            .map(
                relay ->
                    relay.villageHolder() < 0 || state.network().isRevoked(relay.villageHolder())
                        ? relay.withVillageHolder(drawNumber())
                        : relay)
            .toList());
  }
}
