package org.driftpost.host.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import org.driftpost.core.channel.api.MessageQuery;
import org.jspecify.annotations.Nullable;

/**
 * Lists the inbox with each contact's messages in the order of writing, although its pages come in
 * the order of delivery. A first pass notes the messages that were overtaken. The second holds a
 * message back only until all that it overtook have been read.
 */
final class WritingOrderPager implements MessageListing {
  private static final class ContactOrder {
    final TreeSet<Long> overtakenKeys = new TreeSet<>();
    final PriorityQueue<JsonNode> held =
        new PriorityQueue<>(Comparator.comparingLong(WritingOrderPager::getOrderKey));
    long maxKey = Long.MIN_VALUE;
  }

  private final int maxCount;
  private final Queue<JsonNode> keptPages = new ArrayDeque<>();
  private final Map<String, ContactOrder> ordersByContactId = new LinkedHashMap<>();
  private @Nullable MessagePager secondPass;
  private int unreleasedCount;
  private boolean finished;

  /**
   * Runs the first pass, to list the last {@code maxCount} messages that {@code query} selects. The
   * second pass reads the source again only if they exceed {@code maxKeptCount}.
   */
  WritingOrderPager(Source source, MessageQuery query, int maxCount, long maxKeptCount)
      throws IOException {
    this.maxCount = maxCount;
    MessagePager firstPass = new MessagePager(source, query);
    JsonNode firstPage = firstPass.readPage();
    unreleasedCount = noteOvertaken(firstPage);
    keptPages.add(firstPage);
    while (firstPass.hasNextPage()) {
      JsonNode page = firstPass.readPage();
      unreleasedCount += noteOvertaken(page);
      keptPages.add(page);
      if (unreleasedCount > maxKeptCount) {
        keptPages.clear();
      }
    }
    if (keptPages.isEmpty()) {
      long start = MessagePager.getSequenceNumber(firstPage, 0) - 1;
      secondPass =
          new MessagePager(
              source, MessageQuery.selectAfter(query.contactName(), start, unreleasedCount));
    }
  }

  @Override
  public boolean hasNextPage() {
    return !finished;
  }

  @Override
  public JsonNode readPage() throws IOException {
    if (secondPass == null) {
      JsonNode page = keptPages.remove();
      return releaseMessages(page, keptPages.isEmpty());
    }
    JsonNode page = secondPass.readPage();
    return releaseMessages(page, !secondPass.hasNextPage());
  }

  private int noteOvertaken(JsonNode page) {
    for (JsonNode message : page) {
      ContactOrder order = getContactOrder(message);
      long key = getOrderKey(message);
      if (key < order.maxKey) {
        order.overtakenKeys.add(key);
      } else {
        order.maxKey = key;
      }
    }
    return page.size();
  }

  private JsonNode releaseMessages(JsonNode page, boolean lastPage) {
    ArrayNode released = Json.createArray();
    for (JsonNode message : page) {
      ContactOrder order = getContactOrder(message);
      order.overtakenKeys.remove(getOrderKey(message));
      order.held.add(message);
      releaseHeld(order, released);
    }
    finished = lastPage;
    if (lastPage) {
      // An overtaken message may have been deleted between the passes.
      for (ContactOrder order : ordersByContactId.values()) {
        order.overtakenKeys.clear();
        releaseHeld(order, released);
      }
    }
    return released;
  }

  private void releaseHeld(ContactOrder order, ArrayNode released) {
    while (!order.held.isEmpty()
        && order.overtakenKeys.lower(getOrderKey(order.held.element())) == null) {
      JsonNode message = order.held.remove();
      if (unreleasedCount-- <= maxCount) {
        released.add(message);
      }
    }
  }

  private ContactOrder getContactOrder(JsonNode message) {
    return ordersByContactId.computeIfAbsent(
        message.path("contact_id").asText(), id -> new ContactOrder());
  }

  private static long getOrderKey(JsonNode message) {
    return message.path("order_key").asLong();
  }
}
