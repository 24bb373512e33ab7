package org.driftpost.replay.scenario;

/**
 * A row of messages.csv; {@code index} numbers the rows from 0. Rows with the same {@code
 * broadcast} number have the same sender and text.
 */
public record MessageRow(
    int index, int timeSeconds, int sender, int recipient, int sizeBytes, int broadcast) {
  public static final int NO_BROADCAST = -1;

  public MessageRow(int index, int timeSeconds, int sender, int recipient, int sizeBytes) {
    this(index, timeSeconds, sender, recipient, sizeBytes, NO_BROADCAST);
  }
}
