package org.driftpost.operator.plan;

/** A link between two relay sites, by index. {@code dailyTrips} is 0 if only positions imply it. */
public record SiteRoute(int first, int second, int dailyTrips) {}
