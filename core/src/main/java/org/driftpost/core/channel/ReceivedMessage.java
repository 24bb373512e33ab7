package org.driftpost.core.channel;

/** A message in the inbox. Times are Unix seconds. */
public record ReceivedMessage(
    long id,
    String from,
    byte[] text,
    long createdSeconds,
    long deliveredSeconds,
    long expirySeconds) {}
