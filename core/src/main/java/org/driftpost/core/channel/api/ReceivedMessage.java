package org.driftpost.core.channel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message in the inbox. Times are Unix seconds.
 *
 * @param sequenceNumber grows in the order of delivery, also across restarts, deletions and
 *     restores, and is the cursor of a {@link MessageQuery}
 * @param orderKey grows in the order in which the contact wrote its messages
 * @param missingBeforeCount how many messages written just before this one have not arrived
 * @param late whether it arrived after a later message had been read or handed out
 * @param unread whether it lacks a read mark
 * @param author the contact who wrote it, if {@code from} names a group; otherwise equal to {@code
 *     from}
 * @param firstId the same in every arrival of the message, also after a restore
 * @param possibleDuplicate whether the disk that a restore replaced may have handed it out
 * @param urgent also true for each alarm
 * @param alarm null unless it is one
 * @param acknowledged whether the owner has acknowledged the alarm
 * @param staffId at an office, the ID in the sender's row; otherwise null
 */
public record ReceivedMessage(
    long id,
    String from,
    byte[] text,
    long createdSeconds,
    long deliveredSeconds,
    long expirySeconds,
    long sequenceNumber,
    long contactId,
    long orderKey,
    long missingBeforeCount,
    boolean late,
    boolean unread,
    String author,
    long firstId,
    boolean possibleDuplicate,
    boolean urgent,
    @Nullable Alarm alarm,
    boolean acknowledged,
    @Nullable String staffId) {
  /** Returns {@code messages} with each contact's in the order of writing, at their indexes. */
  public static List<ReceivedMessage> sortByWriting(List<ReceivedMessage> messages) {
    return WritingOrder.sortWithinContacts(
        messages, ReceivedMessage::contactId, ReceivedMessage::orderKey);
  }
}
