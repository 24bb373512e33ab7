package org.driftpost.core.channel.api;

/**
 * An office's invitation to one worker.
 *
 * @param isAuthorized false if the network file does not name the office. Until it does, the owner
 *     answers the office's groups and introductions as anyone's
 */
public record Card(String officeName, boolean isAuthorized) {}
