package org.driftpost.core.channel;

/** The secrets of one link and round, from which each side derives its offers and record keys. */
record DirectSalts(byte[] own, byte[] peer) {}
