package org.driftpost.host.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.WritingOrder;
import org.jspecify.annotations.Nullable;

/**
 * Lists the inbox with each contact's messages in the order of writing, although its pages come in
 * the order of delivery. A first pass sorts their sequence numbers. A listing that is too long to
 * keep is then read again in parts, so that no order of delivery can exhaust the memory.
 */
final class WritingOrderPager implements MessageListing {
  private record Key(int contactIndex, long orderKey, long sequenceNumber) {}

  private final Source source;
  private final @Nullable String contactName;
  private final int maxKeptCount;

  /** In the order of the listing. */
  private final long[] sequenceNumbers;

  /** The whole listing if it is short enough, and otherwise the part that is being read. */
  private final Map<Long, JsonNode> keptMessages = new HashMap<>();

  private int position;
  private boolean finished;

  /** Runs the first pass, to list the last {@code maxCount} messages that {@code query} selects. */
  WritingOrderPager(Source source, MessageQuery query, int maxCount, long maxKeptCount)
      throws IOException {
    this.source = source;
    this.maxKeptCount = (int) Math.min(maxKeptCount, Integer.MAX_VALUE);
    contactName = query.contactName();
    List<Key> keys = new ArrayList<>();
    Map<String, Integer> contactIndexes = new HashMap<>();
    for (MessagePager pager = new MessagePager(source, query); pager.hasNextPage(); ) {
      for (JsonNode message : pager.readPage()) {
        String contactId = message.path("contact_id").asText();
        int contactIndex = contactIndexes.computeIfAbsent(contactId, id -> contactIndexes.size());
        keys.add(new Key(contactIndex, message.path("order_key").asLong(), getNumber(message)));
        if (keys.size() <= maxKeptCount) {
          keptMessages.put(getNumber(message), message);
        }
      }
    }
    if (keys.size() > maxKeptCount) {
      keptMessages.clear();
    }
    sequenceNumbers =
        WritingOrder.sortWithinContacts(keys, Key::contactIndex, Key::orderKey).stream()
            .skip(Math.max(0, keys.size() - maxCount))
            .mapToLong(Key::sequenceNumber)
            .toArray();
  }

  @Override
  public boolean hasNextPage() {
    return !finished;
  }

  @Override
  public JsonNode readPage() throws IOException {
    int count = Math.min(maxKeptCount, sequenceNumbers.length - position);
    long[] part = Arrays.copyOfRange(sequenceNumbers, position, position + count);
    if (keptMessages.isEmpty()) {
      fetchMessages(part.clone());
    }
    ArrayNode page = Json.createArray();
    for (long number : part) {
      // It may have been deleted since the first pass.
      if (keptMessages.containsKey(number)) {
        page.add(keptMessages.get(number));
      }
    }
    keptMessages.clear();
    position += count;
    finished = position == sequenceNumbers.length;
    return page;
  }

  private void fetchMessages(long[] numbers) throws IOException {
    Arrays.sort(numbers);
    long lastReadNumber = 0;
    for (long number : numbers) {
      if (number > lastReadNumber) {
        MessageQuery query =
            MessageQuery.selectAfter(contactName, number - 1, MessagePager.PAGE_MESSAGE_COUNT);
        for (JsonNode message : new MessagePager(source, query).readPage()) {
          lastReadNumber = getNumber(message);
          if (Arrays.binarySearch(numbers, lastReadNumber) >= 0) {
            keptMessages.put(lastReadNumber, message);
          }
        }
      }
    }
  }

  private static long getNumber(JsonNode message) {
    return message.path(JsonViews.SEQUENCE_NUMBER_FIELD).asLong();
  }
}
