package org.driftpost.core.network;

import org.driftpost.core.model.Position;

/** A named site of the network file. {@code position} is near its relay, and not at it. */
public record Village(String name, int zone, Position position) {}
