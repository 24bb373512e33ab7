package org.driftpost.core.channel.wire;

/** The secrets of one link and round, from which each side derives its offers and record keys. */
public record DirectSalts(byte[] own, byte[] peer) {}
