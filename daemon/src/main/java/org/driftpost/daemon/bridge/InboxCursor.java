package org.driftpost.daemon.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;

/**
 * Which messages of the inbox the far end has accepted: all up to the node's named cursor, except
 * those that the node holds under the same name. So the node keeps every other message, and its
 * backup has that state. Not thread-safe.
 */
final class InboxCursor {
  private static final String NUMBER = "sequence_number";

  private final SharedNode node;
  private final String name;

  /** The held numbers, for the operator. A number that is only here gets its hold too. */
  private final TaskDirectory rejectedMessages;

  /** The accepted messages above the cursor, each with its ID. Losing one only repeats it. */
  private final TaskDirectory acceptedMessages;

  /** By sequence number, which a node that is created again gives to another message. */
  private final NavigableMap<Long, String> acceptedIds = new TreeMap<>();

  private long position;

  InboxCursor(SharedNode node, String name, Path stateDirectory) throws IOException {
    this.node = node;
    this.name = name;
    rejectedMessages = TaskDirectory.create(stateDirectory.resolve("rejected"));
    acceptedMessages = TaskDirectory.create(stateDirectory.resolve("accepted"));
    for (long number : listNumbers(acceptedMessages)) {
      acceptedIds.put(number, new String(acceptedMessages.readTask(formatNumber(number)), UTF_8));
    }
  }

  static long getNumber(JsonNode message) {
    return message.path(NUMBER).asLong();
  }

  long getPosition() {
    return position;
  }

  /** Reads the cursor, and returns whether it is new, or another client or a restore moved it. */
  boolean reloadPosition() throws IOException {
    long previousPosition = position;
    for (JsonNode cursor : node.callDaemon(Route.LIST_CURSORS, createObject())) {
      if (cursor.path("name").asText().equals(name)) {
        position = getNumber(cursor);
        removePassedNumbers();
        return position != previousPosition;
      }
    }
    node.callDaemon(Route.SET_CURSOR, createRequest(0));
    position = 0;
    return true;
  }

  /** Returns false if another client has moved the cursor, which then stays there. */
  boolean tryAdvance(long number) throws IOException {
    try {
      node.callDaemon(
          Route.SET_CURSOR, createRequest(number).put("previous_sequence_number", position));
    } catch (ApiError e) {
      if (e.getCode().equals("cursor_moved")) {
        return false;
      }
      throw e;
    }
    position = number;
    removePassedNumbers();
    return true;
  }

  JsonNode listMessages(long afterNumber, int maxCount) throws IOException {
    ObjectNode query = createObject().put("after", afterNumber).put("limit", maxCount);
    return node.callDaemon(Route.LIST_INBOX, query.put("include_possible_duplicates", true));
  }

  /** Returns a missing node if the inbox is empty. */
  JsonNode findNewestMessage() throws IOException {
    return node.callDaemon(Route.LIST_INBOX, createObject().put("limit", 1)).path(0);
  }

  @Nullable JsonNode findMessage(long number) throws IOException {
    JsonNode message = listMessages(number - 1, 1).path(0);
    return getNumber(message) == number ? message : null;
  }

  /** Returns whether the far end has accepted the message, which is above the cursor. */
  boolean isAcceptedAhead(JsonNode message) {
    return message.path("id").asText().equals(acceptedIds.get(getNumber(message)));
  }

  /** Call it before the cursor passes the message. {@code isNext} says that it will at once. */
  void markAccepted(JsonNode message, boolean isNext) throws IOException {
    long number = getNumber(message);
    String id = message.path("id").asText();
    boolean isAhead = !isNext && number > position;
    markRead(message);
    if (isAhead) {
      acceptedIds.put(number, id);
    }
    if (!isNext || rejectedMessages.hasTask(formatNumber(number))) {
      releaseMessage(number);
    }
    if (isAhead) {
      acceptedMessages.putTask(formatNumber(number), id.getBytes(UTF_8));
    }
  }

  /** Call it before the cursor passes a message that the far end has not accepted. */
  void holdMessage(long number) throws IOException {
    node.callDaemon(Route.HOLD_MESSAGE, createRequest(number));
    if (!rejectedMessages.hasTask(formatNumber(number))) {
      rejectedMessages.putTask(formatNumber(number), new byte[0]);
    }
  }

  void releaseMessage(long number) throws IOException {
    rejectedMessages.removeTask(formatNumber(number));
    node.callDaemon(Route.RELEASE_MESSAGE, createRequest(number));
  }

  /** Returns the held messages that the cursor has passed. */
  NavigableSet<Long> loadHeldNumbers() throws IOException {
    NavigableSet<Long> heldNumbers = new TreeSet<>();
    for (int previousCount = -1; heldNumbers.size() > previousCount; ) {
      previousCount = heldNumbers.size();
      long afterNumber = heldNumbers.isEmpty() ? 0 : heldNumbers.last();
      node.callDaemon(Route.LIST_HOLDS, createObject().put("name", name).put("after", afterNumber))
          .forEach(number -> heldNumbers.add(number.asLong()));
    }
    NavigableSet<Long> listedNumbers = listNumbers(rejectedMessages);
    NavigableSet<Long> allNumbers = new TreeSet<>(heldNumbers);
    allNumbers.addAll(listedNumbers);
    for (long number : allNumbers) {
      // A hold above the cursor stays, since the cursor can be set forward again.
      if (!heldNumbers.contains(number) || !listedNumbers.contains(number)) {
        tryHoldMessage(number);
      }
    }
    return allNumbers.headSet(position, true);
  }

  /** A full disk must not stop the retries, which need only one of the two lists. */
  private void tryHoldMessage(long number) {
    try {
      holdMessage(number);
    } catch (IOException | ApiError e) {
      // The next pass repeats it.
    }
  }

  private void removePassedNumbers() throws IOException {
    while (!acceptedIds.isEmpty() && acceptedIds.firstKey() <= position) {
      acceptedMessages.removeTask(formatNumber(acceptedIds.firstKey()));
      acceptedIds.pollFirstEntry();
    }
  }

  private void markRead(JsonNode message) throws IOException {
    ObjectNode request = createObject().put("contact_id", message.path("contact_id").asText());
    request.putArray("ids").add(message.path("id"));
    try {
      node.callDaemon(Route.MARK_READ, request);
    } catch (ApiError e) {
      // A deletion or damage has taken the contact's record. That must not stop later messages.
      if (!e.getCode().equals("unknown_contact")) {
        throw e;
      }
    }
  }

  private ObjectNode createRequest(long number) {
    return createObject().put("name", name).put(NUMBER, number);
  }

  private static NavigableSet<Long> listNumbers(TaskDirectory tasks) throws IOException {
    NavigableSet<Long> numbers = new TreeSet<>();
    tasks.listTasks().forEach(taskName -> numbers.add(Long.parseLong(taskName)));
    return numbers;
  }

  private static String formatNumber(long number) {
    return String.format(Locale.ROOT, "%016d", number);
  }
}
