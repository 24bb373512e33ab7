package org.driftpost.core.platform;

/** Everything that a node takes from its host. */
public record Platform(Storage storage, Clock clock, RandomSource random, NodeListener listener) {}
