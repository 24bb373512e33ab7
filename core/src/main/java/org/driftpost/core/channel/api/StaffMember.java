package org.driftpost.core.channel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker, as the office knows them.
 *
 * @param card the URI of the unused card, or null
 * @param isCardReused whether a further phone has tried the card, within 30 days of its first use
 * @param hasLeftGroup whether the worker has left the row's team or one of its lists
 * @param lastHeardSeconds the date of the latest status from the worker's phone, or 0
 * @param receiptDelaySeconds how long the latest few receipts took, the newest first
 */
public record StaffMember(
    StaffEntry entry,
    long contactId,
    String contactName,
    @Nullable String card,
    boolean isCardReused,
    boolean hasLeftGroup,
    long lastHeardSeconds,
    List<Long> receiptDelaySeconds) {}
