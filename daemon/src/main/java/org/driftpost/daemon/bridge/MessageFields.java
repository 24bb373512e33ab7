package org.driftpost.daemon.bridge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.regex.Pattern;
import org.driftpost.host.api.Json;

/** A received message as other systems get it, from the bridge and in a CSV file. */
public final class MessageFields {
  /** Without a prefix, a spreadsheet would round an ID that looks like a number. */
  public static final String ID_PREFIX = "id:";

  public static final List<String> NAMES =
      List.of(
          "id",
          "sequence_number",
          "created",
          "delivered",
          "expires",
          "from",
          "name",
          "staff_id",
          "author",
          "text",
          "urgent",
          "alarm",
          "latitude",
          "longitude",
          "possible_duplicate");

  /** What SMS gateways pass unchanged. Kannel, for one, splits {@code to} at spaces. */
  private static final Pattern PORTABLE_ADDRESS = Pattern.compile("[A-Za-z0-9._/-]+");

  private MessageFields() {}

  /** Converts an element of the API's inbox. */
  public static ObjectNode convertMessage(JsonNode message) {
    ObjectNode fields = Json.createObject();
    NAMES.forEach(name -> fields.set(name, message.get(name)));
    // Only first_id is the same after a resend or a restore, and only an ID survives a renaming.
    String contactAddress = ID_PREFIX + message.path("contact_id").asText();
    String staffId = message.path("staff_id").asText("");
    return fields
        .put("id", message.path("first_id").asText())
        .put("from", PORTABLE_ADDRESS.matcher(staffId).matches() ? staffId : contactAddress)
        .put("name", message.path("from").asText());
  }
}
