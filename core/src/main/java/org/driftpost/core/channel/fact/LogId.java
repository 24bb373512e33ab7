package org.driftpost.core.channel.fact;

/**
 * Identifies a log.
 *
 * @param issuerId the device that issues its facts
 * @param id the group's ID, or the issuer's ID for the one recipient that the log is for
 */
public record LogId(long issuerId, long id) implements Comparable<LogId> {
  @Override
  public int compareTo(LogId other) {
    return issuerId != other.issuerId
        ? Long.compare(issuerId, other.issuerId)
        : Long.compare(id, other.id);
  }
}
