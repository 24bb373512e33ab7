package org.driftpost.core.link;

/** What the host knows about a link: its largest frame, and its nominal rate. */
public record LinkProperties(int mtuBytes, int bytesPerSecond) {}
