package org.driftpost.core.channel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The summary of the messages exchanged with one contact.
 *
 * @param urgentCount the unread messages that are urgent
 * @param refusedCount the refused messages that have not been sent again
 * @param lastItem the latest message, or null
 */
public record Conversation(
    Contact contact,
    int unreadCount,
    int urgentCount,
    int refusedCount,
    @Nullable Item lastItem,
    byte[] draft) {
  /**
   * Conversations, the most recently active first.
   *
   * @param revision the argument with which to ask for later changes
   * @param complete whether these are all conversations, or only the changed ones
   */
  public record Listing(long revision, boolean complete, List<Conversation> conversations) {}

  /**
   * A received message, a sent message, or else a gap of {@code missingCount} messages.
   *
   * @param cursor stays valid when the message is deleted, and across restarts
   */
  public record Item(
      String cursor,
      @Nullable ReceivedMessage received,
      @Nullable SentMessage sent,
      long missingCount) {}

  /**
   * Items in display order: both directions merged, each in the order of writing.
   *
   * @param firstUnreadCursor the cursor of the conversation's first unread message, or null
   */
  public record Page(
      List<Item> items, boolean hasEarlier, boolean hasLater, @Nullable String firstUnreadCursor) {}
}
