package org.driftpost.core.channel;

/**
 * What an inviter keeps to tell a second holder that the handshake {@code sessionId} came first.
 */
record UsedInvitation(long sessionId, SendChain rejectionChain) {}
