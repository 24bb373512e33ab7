package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The key generations of a network file in ascending order, and when each is valid. Immutable. */
public final class KeySchedule {
  /** How long a replaced generation still authenticates, for nodes whose clock is behind. */
  public static final int GRACE_SECONDS = 24 * 3600;

  /** How long a replaced zone key still unwraps: longer than any envelope's lifetime. */
  public static final int UNWRAP_SECONDS = 100 * 3600;

  static final KeySchedule EMPTY = new KeySchedule(new ArrayList<>());

  private final List<KeyGeneration> generations;

  public KeySchedule(List<KeyGeneration> generations) {
    this.generations = Collections.unmodifiableList(generations);
  }

  public boolean isEmpty() {
    return generations.isEmpty();
  }

  public List<KeyGeneration> getGenerations() {
    return generations;
  }

  /** Returns the number of the last generation; above 0 once the keys have been rotated. */
  public int getNewestNumber() {
    return isEmpty() ? 0 : generations.get(generations.size() - 1).getNumber();
  }

  /**
   * Returns the current generation, then the future ones and those that were replaced less than
   * {@code retentionSeconds} ago.
   */
  public List<KeyGeneration> getValidGenerations(long nowSeconds, int retentionSeconds) {
    if (generations.size() <= 1) {
      return generations;
    }
    List<KeyGeneration> valid = new ArrayList<>();
    boolean currentFound = false;
    for (int index = generations.size() - 1; index >= 0; index--) {
      KeyGeneration generation = generations.get(index);
      boolean current = !currentFound && (generation.getStartSeconds() <= nowSeconds || index == 0);
      valid.add(current ? 0 : valid.size(), generation);
      currentFound |= current;
      if (generation.getStartSeconds() <= nowSeconds - retentionSeconds) {
        break;
      }
    }
    return valid;
  }

  /** Returns the generation in use at {@code nowSeconds}. The schedule must not be empty. */
  public KeyGeneration getCurrentGeneration(long nowSeconds) {
    return getValidGenerations(nowSeconds, 0).get(0);
  }

  /** Returns this schedule, or generation 0 without keys if it is empty. */
  KeySchedule addFirstGeneration() {
    return isEmpty() ? new KeySchedule(Collections.singletonList(new KeyGeneration(0, 0))) : this;
  }

  KeySchedule addGeneration(long startSeconds) {
    List<KeyGeneration> extended = new ArrayList<>(addFirstGeneration().generations);
    extended.add(new KeyGeneration(getNewestNumber() + 1, startSeconds));
    return new KeySchedule(extended);
  }

  /**
   * Returns the current generation and at most one next. Of several that have not started, only the
   * newest excludes every revoked holder. It takes the earliest start, since frequent revocations
   * would otherwise postpone the switch for ever.
   */
  KeySchedule removeExpired(long nowSeconds) {
    List<KeyGeneration> remaining = new ArrayList<>(getValidGenerations(nowSeconds, 0));
    if (remaining.size() > 2) {
      List<KeyGeneration> future = remaining.subList(1, remaining.size());
      long startSeconds =
          future.stream().mapToLong(KeyGeneration::getStartSeconds).min().getAsLong();
      KeyGeneration newest = future.get(0);
      future.clear();
      // The secrets depend on the start, and a published number must keep its secrets.
      int number = newest.getNumber() + (newest.isIssued() ? 1 : 0);
      remaining.add(new KeyGeneration(number, startSeconds));
    }
    return new KeySchedule(remaining);
  }
}
