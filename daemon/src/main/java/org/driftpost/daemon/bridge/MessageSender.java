package org.driftpost.daemon.bridge;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Route;

/** Puts a far end's message into the outbox. A repeat with the same {@code id} adds nothing. */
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
    // The allowance could end between two parts of an urgent text.
    List<String> parts =
        TextSplitter.splitText(
            parameters.getValue("text"), "true".equals(urgent) ? 1 : MAX_PART_COUNT);
    ObjectNode request = createObject().put("urgent", urgent);
    request.put("ttl_seconds", parameters.findValue("ttl_seconds"));
    String key = "bridge\n" + bridgeName + "\n" + (id == null ? UUID.randomUUID() : id);
    List<String> messageIds =
        node.callNode(client -> sendTo(client, recipient, request, key, parts));
    if (id != null) {
      reporter.addReport(id, recipient, messageIds);
    }
    return messageIds;
  }

  /** A staff ID precedes a name, since a reply must reach the sender of {@code from}. */
  private static List<String> sendTo(
      NodeClient client, String recipient, ObjectNode request, String key, List<String> parts)
      throws IOException {
    if (recipient.matches(MessageFields.ID_PREFIX + "\\p{XDigit}{16}")) {
      String contactId = recipient.substring(MessageFields.ID_PREFIX.length());
      return sendParts(client, request.put("contact_id", contactId), key, parts);
    }
    return sendParts(client, request.put("address", recipient), key, parts);
  }

  private static List<String> sendParts(
      NodeClient client, ObjectNode request, String key, List<String> parts) throws IOException {
    List<String> messageIds = new ArrayList<>();
    for (int index = 0; index < parts.size(); index++) {
      request.put("text", parts.get(index)).put("idempotency_key", key + "\n" + index);
      JsonNode result = client.execute(Route.SEND_MESSAGE, request);
      // A split list has one message for each of its own parts.
      for (JsonNode message : result.has("parts") ? result.get("parts") : List.of(result)) {
        messageIds.add(message.path("id").asText());
      }
    }
    return messageIds;
  }
}
