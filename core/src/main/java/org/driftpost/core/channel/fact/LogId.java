package org.driftpost.core.channel.fact;

/**
 * Identifies a log.
 *
 * @param issuerId the device that issues its facts
 * @param id the group's ID, or the issuer's ID for the one contact that the log is for
 */
public record LogId(long issuerId, long id) {}
