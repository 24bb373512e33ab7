package org.driftpost.replay.scenario;

/** A row of messages.csv; {@code index} numbers the rows from 0. */
public record MessageRow(int index, int timeSeconds, int sender, int recipient, int sizeBytes) {}
