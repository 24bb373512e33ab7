package org.driftpost.core.network;

/** A link between two relay sites, by index. {@code dailyTrips} is 0 if only positions imply it. */
record Route(int first, int second, int dailyTrips) {}
