package org.driftpost.core.network;

import org.driftpost.core.model.Position;

/** A relay's site, and the number of workers who live nearer to it than to any other. */
public record RelaySite(String name, Position position, int workerCount) {}
