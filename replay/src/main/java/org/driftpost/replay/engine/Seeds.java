package org.driftpost.replay.engine;

import com.carrotsearch.hppc.BitMixer;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.driftpost.core.platform.RandomSource;

/** Derives independent random streams from a run's seed, so that no stream depends on threads. */
final class Seeds {
  /** What a stream is used for. */
  enum Purpose {
    NODE,
    LOSS,
    CHANNEL,
    TEXT,
    LOAD,
    SETUP,
    FIX,
    CLOCK,
    INVITATION,
    PRIVATE_TRAVEL,
    INDOORS,
    URGENT,
    VISIT
  }

  private Seeds() {}

  static RandomSource createRandom(long seed, Purpose purpose, long firstKey, long secondKey) {
    return createGenerator(seed, purpose, firstKey, secondKey)::nextLong;
  }

  static RandomGenerator createGenerator(
      long seed, Purpose purpose, long firstKey, long secondKey) {
    long state = BitMixer.mix64(BitMixer.mix64(seed + 1) + purpose.ordinal());
    state = BitMixer.mix64(BitMixer.mix64(state + firstKey) + secondKey);
    // A split generator has its own increment, so streams are not offsets into one cycle.
    return new SplittableRandom(state).split();
  }
}
