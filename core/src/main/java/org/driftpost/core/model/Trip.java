package org.driftpost.core.model;

/** A journey that the owner has stated: the phone also receives in {@code zone} until then. */
public record Trip(int zone, long untilSeconds) {}
