package org.driftpost.daemon.bridge;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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

  /** {@link #NAMES}, and the text for a far end that reads no other field. */
  public static final List<String> REQUEST_NAMES =
      Stream.concat(NAMES.stream(), Stream.of("annotated_text")).toList();

  /** What SMS gateways pass unchanged. Kannel, for one, splits {@code to} at spaces. */
  private static final Pattern PORTABLE_ADDRESS = Pattern.compile("[A-Za-z0-9._/-]+");

  private MessageFields() {}

  /** Converts an element of the API's inbox. */
  public static ObjectNode convertMessage(JsonNode message) {
    ObjectNode fields = Json.createObject();
    NAMES.forEach(name -> fields.set(name, message.get(name)));
    for (String name : List.of("latitude", "longitude")) {
      if (message.path(name).isNumber()) {
        // A double would be written as 5.0E-4.
        BigDecimal degrees = message.path(name).decimalValue().stripTrailingZeros();
        fields.set(name, DecimalNode.valueOf(degrees.setScale(Math.max(1, degrees.scale()))));
      }
    }
    fields.put("annotated_text", formatAnnotatedText(fields));
    // Only first_id is the same after a resend or a restore, and only an ID survives a renaming.
    String contactAddress = ID_PREFIX + message.path("contact_id").asText();
    String staffId = message.path("staff_id").asText("");
    return fields
        .put("id", message.path("first_id").asText())
        .put("from", PORTABLE_ADDRESS.matcher(staffId).matches() ? staffId : contactAddress)
        .put("name", message.path("from").asText());
  }

  /** The mark is the first word, by which RapidPro selects a flow. */
  private static String formatAnnotatedText(JsonNode fields) {
    String position =
        fields.hasNonNull("latitude")
            ? fields.path("latitude").asText() + "," + fields.path("longitude").asText() + " "
            : "";
    String mark = fields.path("alarm").asBoolean() ? "ALARM " + position + "- " : "";
    return mark + fields.path("text").asText();
  }
}
