package org.driftpost.replay.adversary;

/** An observation with its label. The tracking attacks see only the observation. */
record Sighting(int phone, Observation observation) {}
