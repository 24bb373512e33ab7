package org.driftpost.core.channel.protocol;

/**
 * What the keys that opened a packet say about it.
 *
 * @param peerIncarnation the sender's, as {@link Device#getPeerIncarnation} labels it
 * @param defaultStream the stream of a packet that names none
 * @param opensWithKeyFromBackup whether an earlier incarnation of this node could open it too
 */
public record Arrival(long peerIncarnation, long defaultStream, boolean opensWithKeyFromBackup) {}
