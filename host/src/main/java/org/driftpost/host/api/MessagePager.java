package org.driftpost.host.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.driftpost.core.channel.api.MessageQuery;

/**
 * Reads a listing of the inbox or the outbox page by page, oldest first, in bounded memory. Each
 * message that stays in the store meanwhile is read exactly once. Not thread-safe.
 */
final class MessagePager implements MessageListing {
  static final int PAGE_MESSAGE_COUNT = 1000;

  private final Source source;
  private final MessageQuery query;
  private boolean started;
  private long remainingCount;

  // The sequence numbers that bound the unread rest of the listing, both exclusive.
  private long lowerBound;
  private long upperBound = Long.MAX_VALUE;

  MessagePager(Source source, MessageQuery query) {
    this.source = source;
    this.query = query;
    remainingCount = query.maxCount();
    lowerBound = query.forward() ? query.cursor() : 0;
  }

  @Override
  public JsonNode readPage() throws IOException {
    if (!started && !query.forward()) {
      started = true;
      JsonNode newest = fetchPage(false, query.cursor(), remainingCount);
      if (newest.size() < PAGE_MESSAGE_COUNT || remainingCount == PAGE_MESSAGE_COUNT) {
        remainingCount = 0;
        return newest;
      }
      findBounds(newest);
    }
    return readNextPage();
  }

  @Override
  public boolean hasNextPage() {
    return remainingCount > 0;
  }

  /** Walks back from {@code newest} to the start of the listing, if a limit cuts it off. */
  private void findBounds(JsonNode newest) throws IOException {
    upperBound = getSequenceNumber(newest, newest.size() - 1) + 1;
    if (query.maxCount() == Integer.MAX_VALUE) {
      return;
    }
    JsonNode page = newest;
    for (long count = query.maxCount(); !page.isEmpty(); ) {
      lowerBound = getSequenceNumber(page, 0) - 1;
      count -= page.size();
      if (count == 0) {
        return;
      }
      page = fetchPage(false, lowerBound + 1, count);
    }
  }

  private JsonNode readNextPage() throws IOException {
    JsonNode page = fetchPage(true, lowerBound, remainingCount);
    int count = page.size();
    while (count > 0 && getSequenceNumber(page, count - 1) >= upperBound) {
      count--;
    }
    remainingCount = count < PAGE_MESSAGE_COUNT ? 0 : remainingCount - count;
    if (count > 0) {
      lowerBound = getSequenceNumber(page, count - 1);
    }
    return JsonViews.toArray(count, page::get);
  }

  private JsonNode fetchPage(boolean forward, long cursor, long maxCount) throws IOException {
    ObjectNode parameters = Json.createObject().put("contact", query.contactName());
    parameters.put("limit", Math.min(maxCount, PAGE_MESSAGE_COUNT));
    if (forward || cursor != Long.MAX_VALUE) {
      parameters.put(forward ? "after" : "before", cursor);
    }
    return source.listMessages(parameters);
  }

  static long getSequenceNumber(JsonNode page, int index) {
    return page.get(index).path(JsonViews.SEQUENCE_NUMBER_FIELD).asLong();
  }
}
