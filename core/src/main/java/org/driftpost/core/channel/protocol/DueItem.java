package org.driftpost.core.channel.protocol;

/** An item, and the traffic that creates its packet. */
public record DueItem(Traffic traffic, Item item) {}
