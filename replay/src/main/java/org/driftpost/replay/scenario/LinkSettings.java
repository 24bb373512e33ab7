package org.driftpost.replay.scenario;

/** A half-duplex link. A packet takes (size + overhead) / rate, and is lost with {@code loss}. */
public record LinkSettings(
    int bytesPerSecond, int mtuBytes, int packetOverheadBytes, double loss) {}
