package org.driftpost.core.channel.protocol;

/** What became of an authentic packet. */
public enum Outcome {
  /** It had its effect, now or earlier. It is acknowledged, and its copies can go. */
  APPLIED,
  /** It will never have an effect, and its sender is told so. */
  REFUSED,
  /** Its envelope is used up without an answer: it has expired, or is stored but held. */
  UNANSWERED,
  /** Nothing changed, and the packet may come again. */
  DEFERRED
}
