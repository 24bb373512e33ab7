package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How the commands show contacts and messages to a person. */
final class OutputLines {
  static final String LOST_NOTE = " (since lost in a restore)";

  private static final String DECIDE = "; run 'contact accept' or 'contact decline'";

  private OutputLines() {}

  /** Formats the fields of {@code record} at {@code paths}, such as "trip/zone". Null is empty. */
  static String formatFields(JsonNode record, String format, String... paths) {
    Object[] values = new Object[paths.length];
    Arrays.setAll(values, index -> record.at("/" + paths[index]).asText(""));
    return String.format(Locale.ROOT, format, values);
  }

  static String formatContact(JsonNode contact) {
    List<String> fields = new ArrayList<>();
    fields.add(formatFields(contact, "%-20s  %-11s", "name", "state"));
    if (contact.hasNonNull("group")) {
      fields.add(contact.at("/group/announce_only").asBoolean() ? "announcement list" : "team");
      String membership = contact.at("/group/membership").asText();
      if (!membership.equals("active")) {
        fields.add(membership.equals("left") ? "you have left" : "its creator has removed you");
      }
    } else if (contact.path("state").asText().equals("removed")) {
      fields.add(contact.path("contact_id").asText());
    } else {
      fields.add(contact.path("safety_number").asText("-"));
    }
    if (contact.hasNonNull("staff_id")) {
      fields.add("staff id " + contact.path("staff_id").asText());
    }
    if (contact.path("office").asBoolean()) {
      fields.add("your office");
    }
    if (contact.hasNonNull("introduced_by")) {
      boolean pending = contact.path("state").asText().equals("introduced");
      fields.add(
          "introduced by " + contact.path("introduced_by").asText() + (pending ? DECIDE : ""));
    }
    if (contact.hasNonNull("problem")) {
      fields.add(describeProblem(contact));
    }
    if (contact.hasNonNull("restored")) {
      fields.add("restored a backup at " + contact.path("restored").asText());
    }
    if (contact.path("missing_count").asLong() > 0) {
      fields.add(formatMissingCount(contact.path("missing_count").asLong()));
    }
    return String.join("  ", fields);
  }

  /** Formats a received or a sent message. */
  static String formatMessage(JsonNode message) {
    String party =
        message.has("from")
            ? "from "
                + formatSender(message)
                + formatUrgency(message)
                + formatDuplicateMark(message)
                + (message.path("late").asBoolean() ? " (late)" : "")
            : formatFields(message, "%-11s  to %s", "state", "to")
                + formatUrgency(message)
                + describeProgress(message);
    return formatFields(message, "%s  %s  ", "id", "created")
        + party
        + formatFields(message, ": %s", "text");
  }

  static String formatSender(JsonNode message) {
    String from = message.path("from").asText();
    return message.hasNonNull("author") ? message.path("author").asText() + " in " + from : from;
  }

  /** Returns the line that precedes a received message after a gap, or else null. */
  static @Nullable String formatGapBefore(JsonNode message) {
    long count = message.path("missing_before_count").asLong();
    return count == 0 ? null : formatGap(count, message.path("from").asText());
  }

  /** Returns the mark of an alarm or of another urgent message, or the empty string. */
  static String formatUrgency(JsonNode message) {
    if (!message.path("alarm").asBoolean()) {
      return message.path("urgent").asBoolean() ? " (urgent)" : "";
    }
    String position =
        message.hasNonNull("latitude")
            ? String.format(
                Locale.ROOT,
                " at %.6f,%.6f",
                message.path("latitude").asDouble(),
                message.path("longitude").asDouble())
            : "";
    int count = message.path("acknowledged_count").asInt();
    String state =
        count > 0 && message.path("recipient_count").asInt() > 1
            ? "acknowledged by " + count
            : count > 0 || message.path("acknowledged").asBoolean()
                ? "acknowledged"
                : "not acknowledged";
    return " (ALARM" + position + ", " + state + ")";
  }

  static String formatDuplicateMark(JsonNode message) {
    return message.path("possible_duplicate").asBoolean() ? " (possible duplicate)" : "";
  }

  static String formatGap(long missingCount, String name) {
    return "-- " + formatMissingCount(missingCount) + " here, from " + name + " --";
  }

  private static String formatMissingCount(long count) {
    return count + (count == 1 ? " message is missing" : " messages are missing");
  }

  private static String describeProgress(JsonNode message) {
    int refusedCount = message.path("refused_count").asInt();
    if (message.path("recipient_count").asInt() > 1) {
      return formatFields(message, " (delivered to %s of %s", "delivered_count", "recipient_count")
          + (refusedCount > 0 ? ", refused or lost by " + refusedCount + ")" : ")");
    }
    if (refusedCount > 0
        && message.path("state").asText().equals("delivered")
        && !message.path("resent").asBoolean()) {
      return LOST_NOTE;
    }
    return switch (message.path("queued_reason").asText()) {
      case "no_position" -> " (this device needs a position)";
      case "not_connected" ->
          " (the invitation is unanswered, or no member of the group has answered)";
      case "contact_blocked" -> " (see 'contact list')";
      case "clock_untrusted" -> " (the clock is untrusted)";
      case "store_full" -> " (the store is full)";
      default -> message.path("resent").asBoolean() ? " (sent again)" : "";
    };
  }

  private static String describeProblem(JsonNode contact) {
    String reporter = contact.path("replacement_reported_by").asText("a contact");
    String problem = contact.path("problem").asText();
    return switch (problem) {
      case "replacement_reported" ->
          reporter
              + " says that this phone is replaced, so messages wait; if that is wrong, run 'contact decline'";
      case "replacement_offered" ->
          reporter + " has introduced a new phone, so messages wait" + DECIDE;
      case "restore_unconfirmed" ->
          "a phone restored an old backup of this contact; ask whose it is" + DECIDE;
      case "reconnect_requested" ->
          "its phone has lost this contact, and asks to connect again; ask who has it" + DECIDE;
      case "superseded" ->
          "writes to a phone that restored your backup; 'contact accept' takes the contact back";
      case "invitation_used" ->
          contact.path("office").asBoolean()
              ? "the card is used or void, or this phone has scanned another worker's; ask the office for a new card"
              : "someone else used the invitation; remove this contact, and ask for a new one";
      case "unanswered" -> "no answer for a week";
      case "departed" ->
          reporter + " has removed this person from the staff; 'contact decline' keeps the contact";
      case "roster_frozen" ->
          reporter
              + " says that the creator's phone is replaced, so its changes of members are ignored; if that is wrong, run 'contact decline'";
      case "office_revoked" -> "the operator has revoked the office";
      case "introducer_revoked" ->
          "its office is revoked, so messages wait for another office's card; compare the safety number before 'contact accept'";
      default -> problem;
    };
  }
}
