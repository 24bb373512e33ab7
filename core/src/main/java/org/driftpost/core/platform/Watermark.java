package org.driftpost.core.platform;

/**
 * Lower bounds on the durable length of the log, as log positions. The log alone cannot tell a lost
 * tail from a write that never completed.
 *
 * @param commitEnd the end of the last commit
 * @param protectedEnd the end of the last commit that changed more than envelopes
 */
public record Watermark(long commitEnd, long protectedEnd) {
  public static final Watermark NONE = new Watermark(0, 0);
}
