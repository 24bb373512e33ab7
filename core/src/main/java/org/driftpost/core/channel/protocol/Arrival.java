package org.driftpost.core.channel.protocol;

/**
 * What the keys that opened a packet say about it.
 *
 * @param peerIncarnation the sender's, as {@link Device#getPeerIncarnation} labels it
 * @param opensWithKeyFromBackup whether an earlier incarnation of this node could open it too
 */
public record Arrival(long peerIncarnation, boolean opensWithKeyFromBackup) {}
