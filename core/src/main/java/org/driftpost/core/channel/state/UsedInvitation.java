package org.driftpost.core.channel.state;

/**
 * What an inviter keeps to tell a second holder that the handshake {@code sessionId} came first.
 */
public record UsedInvitation(long sessionId, SendChain rejectionChain) {}
