package org.driftpost.host.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.AbstractList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.bouncycastle.util.Pack;
import org.bouncycastle.util.encoders.Hex;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/** How the API shows the node's values. */
public final class JsonViews {
  static final String SEQUENCE_NUMBER_FIELD = "sequence_number";

  private JsonViews() {}

  public static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static String formatTime(long epochSeconds) {
    return Instant.ofEpochSecond(epochSeconds).toString();
  }

  static @Nullable String formatOptionalName(@Nullable Enum<?> value) {
    return value == null ? null : formatName(value);
  }

  /** Returns null for 0, which stands for never. */
  static @Nullable String formatOptionalTime(long epochSeconds) {
    return epochSeconds == 0 ? null : formatTime(epochSeconds);
  }

  static String formatId(long id) {
    return Hex.toHexString(Pack.longToBigEndian(id));
  }

  /**
   * Returns a read-only view, because a tree of a large inbox takes six times the list's memory.
   */
  static <T> ArrayNode toArray(List<T> items, Function<T, ObjectNode> converter) {
    return new ArrayNode(
        JsonNodeFactory.instance,
        new AbstractList<>() {
          @Override
          public JsonNode get(int index) {
            return converter.apply(items.get(index));
          }

          @Override
          public int size() {
            return items.size();
          }
        });
  }

  static ArrayNode truncateArray(JsonNode array, int length) {
    ArrayNode prefix = JsonNodeFactory.instance.arrayNode(length);
    for (int index = 0; index < length; index++) {
      prefix.add(array.get(index));
    }
    return prefix;
  }

  static @Nullable Integer toZone(int zone) {
    return zone < 0 ? null : zone;
  }

  static ObjectNode describeTrip(NetworkFile network, int zone, long untilSeconds) {
    return Json.createObject()
        .put("village", Villages.formatZone(network, zone))
        .put("zone", zone)
        .put("until", formatTime(untilSeconds));
  }

  static ObjectNode toJson(EnrollmentStatus enrollment) {
    return Json.createObject()
        .put("state", formatName(enrollment.state()))
        .put("village", enrollment.village())
        .put("zone", toZone(enrollment.zone()))
        .put("courier", enrollment.courier())
        .put("can_enroll_others", enrollment.canEnrollOthers())
        .put("accepted_code", formatCodeState(enrollment.acceptedCode()))
        .put("issued_code", formatCodeState(enrollment.issuedCode()));
  }

  private static @Nullable String formatCodeState(EnrollmentStatus.@Nullable CodeState state) {
    return state == null ? null : formatName(state);
  }

  static ObjectNode toJson(Contact contact) {
    return Json.createObject()
        .put("contact_id", formatId(contact.id()))
        .put("name", contact.name())
        .put("state", formatName(contact.state()))
        .put("safety_number", contact.safetyNumber())
        .put("introduced_by", contact.introducedBy())
        .put(
            "introduced_by_id",
            contact.introducerId() == 0 ? null : formatId(contact.introducerId()))
        .put("problem", formatOptionalName(contact.problem()))
        .put("replacement_reported_by", contact.replacementReportedBy())
        .put("restored", formatOptionalTime(contact.restoredSeconds()))
        .put("missing_count", contact.missingCount())
        .put("has_invitation", contact.hasInvitation())
        .put("has_replaced_phone", contact.hasReplacedDevice())
        .set("group", describeGroup(contact.group()));
  }

  private static @Nullable ObjectNode describeGroup(Contact.@Nullable Group group) {
    if (group == null) {
      return null;
    }
    ObjectNode view =
        Json.createObject()
            .put("announce_only", group.announceOnly())
            .put("owned", group.owned())
            .put("membership", formatName(group.membership()));
    group.memberIds().stream().map(JsonViews::formatId).forEach(view.putArray("member_ids")::add);
    return view;
  }

  static ObjectNode toJson(ReceivedMessage message) {
    return Json.createObject()
        .put("id", formatId(message.id()))
        .put("from", message.from())
        .put("text", MessageText.decode(message.text()))
        .put("created", formatTime(message.createdSeconds()))
        .put("delivered", formatTime(message.deliveredSeconds()))
        .put("expires", formatTime(message.expirySeconds()))
        .put(SEQUENCE_NUMBER_FIELD, message.sequenceNumber())
        .put("contact_id", formatId(message.contactId()))
        .put("order_key", message.orderKey())
        .put("missing_before_count", message.missingBeforeCount())
        .put("late", message.late())
        .put("unread", message.unread())
        .put("author", message.author().equals(message.from()) ? null : message.author());
  }

  static ObjectNode toJson(SentMessage message) {
    return Json.createObject()
        .put("id", formatId(message.id()))
        .put("to", message.to())
        .put("text", MessageText.decode(message.text()))
        .put("state", formatName(message.state()))
        .put("created", formatTime(message.createdSeconds()))
        .put("expires", formatTime(message.expirySeconds()))
        .put(SEQUENCE_NUMBER_FIELD, message.sequenceNumber())
        .put("contact_id", formatId(message.contactId()))
        .put("queued_reason", formatOptionalName(message.queuedReason()))
        .put("resent", message.resent())
        .put("recipient_count", message.recipientCount())
        .put("delivered_count", message.deliveredCount())
        .put("refused_count", message.refusedCount())
        .put("urgent", message.urgent());
  }

  static ObjectNode toJson(SentMessage.Recipient recipient) {
    return Json.createObject()
        .put("contact_id", formatId(recipient.contactId()))
        .put("name", recipient.name())
        .put("state", formatName(recipient.state()));
  }
}
