package org.driftpost.core.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The key generations of a network file in ascending order, and when each is valid. Immutable. */
public record KeySchedule(List<KeyGeneration> generations) {
  /** How long a replaced generation still authenticates, for nodes whose clock is behind. */
  public static final int GRACE_SECONDS = 24 * 3600;

  /** How long a replaced zone key still unwraps: longer than any envelope's lifetime. */
  public static final int UNWRAP_SECONDS = 100 * 3600;

  static final KeySchedule EMPTY = new KeySchedule(new ArrayList<>());

  public KeySchedule {
    generations = List.copyOf(generations);
  }

  public boolean isEmpty() {
    return generations.isEmpty();
  }

  /** Returns the number of the last generation; above 0 once the keys have been rotated. */
  public int getNewestNumber() {
    return isEmpty() ? 0 : generations.get(generations.size() - 1).number();
  }

  /** Returns whether {@code generation} has a higher number and a later start than the last one. */
  public boolean isFollowedBy(KeyGeneration generation) {
    return generation.number() > getNewestNumber()
        && generation.startSeconds() > getNewestGeneration().startSeconds();
  }

  /** Returns the last generation, or generation 0 without keys if there is none. */
  KeyGeneration getNewestGeneration() {
    return isEmpty() ? new KeyGeneration(0, 0) : generations.get(generations.size() - 1);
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
      boolean current = !currentFound && (generation.startSeconds() <= nowSeconds || index == 0);
      valid.add(current ? 0 : valid.size(), generation);
      currentFound |= current;
      if (generation.startSeconds() <= nowSeconds - retentionSeconds) {
        break;
      }
    }
    return valid;
  }

  /** Returns the numbers of {@link #getValidGenerations}, in that order. */
  public Set<Integer> getValidNumbers(long nowSeconds, int retentionSeconds) {
    Set<Integer> numbers = new LinkedHashSet<>();
    getValidGenerations(nowSeconds, retentionSeconds).forEach(valid -> numbers.add(valid.number()));
    return numbers;
  }

  /** Returns the generation in use at {@code nowSeconds}. The schedule must not be empty. */
  public KeyGeneration getCurrentGeneration(long nowSeconds) {
    return getValidGenerations(nowSeconds, 0).get(0);
  }

  /** Returns the first start after {@code nowSeconds}, or {@link Long#MAX_VALUE}. */
  public long findSwitchSeconds(long nowSeconds) {
    return generations.stream()
        .mapToLong(KeyGeneration::startSeconds)
        .filter(startSeconds -> startSeconds > nowSeconds)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns this schedule, or generation 0 without keys if it is empty. */
  public KeySchedule addFirstGeneration() {
    return isEmpty() ? new KeySchedule(Collections.singletonList(new KeyGeneration(0, 0))) : this;
  }

  KeySchedule addGeneration(long startSeconds, int usedNumber) {
    List<KeyGeneration> extended = new ArrayList<>(addFirstGeneration().generations);
    extended.add(new KeyGeneration(Math.max(getNewestNumber(), usedNumber) + 1, startSeconds));
    return new KeySchedule(extended);
  }

  /**
   * Returns the current generation and at most one next. Of several that have not started, only the
   * newest excludes every revoked holder. It takes the earliest start, since frequent revocations
   * would otherwise postpone the switch for ever. The replaced generation stays until {@code
   * confirmedSeconds} has reached a published switch.
   */
  KeySchedule removeExpired(long nowSeconds, long confirmedSeconds) {
    List<KeyGeneration> remaining = new ArrayList<>(getValidGenerations(nowSeconds, 0));
    if (remaining.size() > 2) {
      List<KeyGeneration> future = remaining.subList(1, remaining.size());
      long startSeconds = future.stream().mapToLong(KeyGeneration::startSeconds).min().getAsLong();
      KeyGeneration newest = future.get(0);
      future.clear();
      // The secrets depend on the start, and a published number must keep its secrets.
      int number = newest.number() + (newest.isIssued() ? 1 : 0);
      remaining.add(new KeyGeneration(number, startSeconds));
    }
    int index = isEmpty() ? 0 : generations.indexOf(remaining.get(0));
    if (index > 0
        && remaining.get(0).isIssued()
        && remaining.get(0).startSeconds() > confirmedSeconds) {
      remaining.add(0, generations.get(index - 1));
    }
    return new KeySchedule(remaining);
  }
}
