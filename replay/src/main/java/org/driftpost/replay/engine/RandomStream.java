package org.driftpost.replay.engine;

import com.carrotsearch.hppc.BitMixer;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.driftpost.core.platform.RandomSource;

/** The independent random streams of a run. Each depends on a seed and two keys, not on threads. */
enum RandomStream {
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
  VISIT;

  RandomGenerator createGenerator(long seed, long firstKey, long secondKey) {
    long state = BitMixer.mix64(BitMixer.mix64(seed + 1) + ordinal());
    state = BitMixer.mix64(BitMixer.mix64(state + firstKey) + secondKey);
    // A split generator has its own increment, so streams are not offsets into one cycle.
    return new SplittableRandom(state).split();
  }

  RandomSource create(long seed, long firstKey, long secondKey) {
    return createGenerator(seed, firstKey, secondKey)::nextLong;
  }
}
