package org.driftpost.core.model;

/**
 * One of the states in a directory in which a copy of a store was written over another.
 *
 * @param id the sequence number of the state's last segment
 * @param whole whether the state has each of its segments, at its full length
 */
public record StoreState(long id, boolean whole) {}
