package org.driftpost.replay.checkpoint;

import com.carrotsearch.hppc.IntArrayList;

/**
 * All the state of a device that is shut down.
 *
 * @param envelopeRanges the start and the end of each envelope in {@code bytes}, ascending
 */
public record Snapshot(byte[] bytes, IntArrayList envelopeRanges) {}
