package org.driftpost.daemon.bridge;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Route;

/**
 * Puts a far end's message into the outbox. A repeat with the same {@code id} adds nothing, unless
 * the message has failed. A cancelled message stays cancelled.
 */
record MessageSender(SharedNode node, String bridgeName, DeliveryReporter reporter) {
  private static final int MAX_PART_COUNT = 10;
  private static final int MAX_ID_LENGTH = 128;

  /** Returns the IDs of the parts, once they and their pending report are on disk. */
  List<String> sendMessage(SendParameters parameters) throws IOException {
    String id = parameters.findValue("id");
    if (id != null && id.length() > MAX_ID_LENGTH) {
      throw new MalformedDataException("parameter 'id' exceeds " + MAX_ID_LENGTH + " characters");
    }
    if (id != null && id.contains("{{")) {
      // All messages would share it, and each repeated text would vanish.
      throw new MalformedDataException("parameter 'id' is a placeholder that was not replaced");
    }
    String recipient = parameters.getValue("to");
    String urgent = parameters.findValue("urgent");
    String text = parameters.getValue("text");
    // The allowance could end between two parts of an urgent text.
    List<String> parts = TextSplitter.splitText(text, "true".equals(urgent) ? 1 : MAX_PART_COUNT);
    ObjectNode request = createObject().put("urgent", urgent);
    parts.forEach(request.putArray("texts")::add);
    if (id != null && parts.size() > 1) {
      TextSplitter.splitAtLineBreaks(text, MAX_PART_COUNT)
          .forEach(request.putArray("previous_texts")::add);
    }
    request.put("ttl_seconds", parameters.findTtlSeconds());
    request.put("hold", id == null ? null : reporter.findHoldName());
    request.put(
        "idempotency_key", "bridge\n" + bridgeName + "\n" + (id == null ? UUID.randomUUID() : id));
    if (recipient.matches(MessageFields.ID_PREFIX + "\\p{XDigit}{16}")) {
      request.put("contact_id", recipient.substring(MessageFields.ID_PREFIX.length()));
    } else {
      request.put("address", recipient);
    }
    List<String> messageIds = node.callNode(client -> sendParts(client, request));
    if (id != null) {
      reporter.addReport(id, recipient, messageIds);
    }
    return messageIds;
  }

  /** The node stores all parts or none. A split list has one message for each of its own parts. */
  private static List<String> sendParts(NodeClient client, ObjectNode request) throws IOException {
    List<String> messageIds = new ArrayList<>();
    boolean isCancelled = true;
    for (JsonNode part : storeParts(client, request)) {
      String messageId = part.path("id").asText();
      messageIds.add(messageId);
      List<JsonNode> attempts = SentAttempts.listAttempts(client::execute, messageId);
      JsonNode latest = attempts.isEmpty() ? null : attempts.get(attempts.size() - 1);
      if (latest == null || !latest.path("state").asText().equals("cancelled")) {
        isCancelled = false;
        if (latest != null) {
          resendIfFailed(client, latest, request.path("ttl_seconds"));
        }
      }
    }
    if (isCancelled) {
      throw new ApiError(
          409, "message_cancelled", "the message with this 'id' was cancelled; use another 'id'");
    }
    return messageIds;
  }

  private static JsonNode storeParts(NodeClient client, ObjectNode request) throws IOException {
    try {
      return client.execute(Route.SEND_MESSAGE, request).path("parts");
    } catch (ApiError e) {
      // The bridge chooses the names, so the far end is not at fault. This has no code of its own.
      if (String.valueOf(e.getMessage()).startsWith("unknown parameter ")) {
        throw new ApiError(
            503, "daemon_outdated", "the node's daemon runs an earlier release; restart it");
      }
      throw e;
    }
  }

  /** A resend keeps the message's identity, so a recipient that has it shows no second one. */
  private static void resendIfFailed(NodeClient client, JsonNode attempt, JsonNode ttlSeconds)
      throws IOException {
    boolean hasFailed =
        attempt.path("can_resend").asBoolean()
            || !List.of("queued", "sent", "delivered").contains(attempt.path("state").asText());
    if (hasFailed) {
      ObjectNode request = createObject().put("id", attempt.path("id").asText());
      request.put("ttl_seconds", ttlSeconds.asText(String.valueOf(Messenger.DEFAULT_TTL_SECONDS)));
      client.execute(Route.RESEND_MESSAGES, request);
    }
  }
}
