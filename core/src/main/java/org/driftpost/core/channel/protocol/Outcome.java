package org.driftpost.core.channel.protocol;

/**
 * What became of an authentic packet.
 *
 * @param itemId what its sender is answered with, if {@code type} has an answer
 */
public record Outcome(Type type, long itemId) {
  /** Selects the answer, and whether the packet's envelope is vaccinated. */
  public enum Type {
    /** It had its effect, now or earlier. It is acknowledged, and its copies can go. */
    APPLIED,
    /** It will never have an effect, and its sender is told so. */
    REFUSED,
    /** Its envelope is used up without an answer: it has expired, or is stored but held. */
    UNANSWERED,
    /** Nothing changed, and the packet may come again. */
    DEFERRED
  }

  public static final Outcome UNANSWERED = new Outcome(Type.UNANSWERED, 0);
  public static final Outcome DEFERRED = new Outcome(Type.DEFERRED, 0);

  public static Outcome createApplied(long itemId) {
    return new Outcome(Type.APPLIED, itemId);
  }

  public static Outcome createRefused(long itemId) {
    return new Outcome(Type.REFUSED, itemId);
  }
}
