package org.driftpost.host.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.AbstractList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.bouncycastle.util.Pack;
import org.bouncycastle.util.encoders.Hex;
import org.driftpost.core.Node;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.model.Trip;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.release.ReleaseStore;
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

  /** Returns a read-only view: a tree of a large inbox takes six times the list's memory. */
  static <T> ArrayNode toArray(List<T> items, Function<T, ObjectNode> converter) {
    return toArray(items.size(), index -> converter.apply(items.get(index)));
  }

  static ArrayNode toArray(int size, IntFunction<JsonNode> getElement) {
    return new ArrayNode(
        JsonNodeFactory.instance,
        new AbstractList<>() {
          @Override
          public JsonNode get(int index) {
            return getElement.apply(index);
          }

          @Override
          public int size() {
            return size;
          }
        });
  }

  static @Nullable Integer toZone(int zone) {
    return zone < 0 ? null : zone;
  }

  static ObjectNode describeTrip(NetworkFile network, Trip trip) {
    return Json.createObject()
        .put("village", Villages.formatZone(network, trip.zone()))
        .put("zone", trip.zone())
        .put("until", formatTime(trip.untilSeconds()));
  }

  static @Nullable ObjectNode describeRelease(ReleaseStore releases) {
    AppRelease release = releases.getRelease();
    return release == null
        ? null
        : Json.createObject()
            .put("version", release.getVersionName())
            .put("sha256", Hex.toHexString(release.getHash()))
            .put("size_bytes", release.getLength())
            .put("segment_count", release.getSegmentCount())
            .put("held_segment_count", releases.getHeldCount());
  }

  static ObjectNode describeSettings(Node node, NodeStatus status) {
    return Json.createObject()
        .put("retention_days", node.getMessenger().getRetentionDays())
        .put("private_travel", status.privateTravel())
        .put("carry_choice_needed", status.carryChoiceNeeded())
        .put("stationary", status.stationary())
        .put("radio_seconds_per_day", status.limits().radioSeconds())
        .put("wifi_seconds_per_day", status.limits().wifiSeconds())
        .put("flash_bytes_per_day", status.limits().flashBytes())
        .put("storage_bytes", status.capacityBytes());
  }

  static ObjectNode toJson(EnrollmentStatus enrollment) {
    ObjectNode issuedCodes = Json.createObject();
    enrollment
        .issuedCodes()
        .forEach((id, state) -> issuedCodes.put(formatId(id), formatName(state)));
    return Json.createObject()
        .put("state", formatName(enrollment.state()))
        .put("village", enrollment.village())
        .put("zone", toZone(enrollment.zone()))
        .put("courier", enrollment.courier())
        .put("can_enroll_others", enrollment.canEnrollOthers())
        .put("accepted_code", formatOptionalName(enrollment.acceptedCode()))
        .put("issued_code", formatOptionalName(enrollment.issuedCode()))
        .set("issued_codes", issuedCodes);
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
        .put("staff_id", contact.staffId())
        .put("office", contact.isOffice())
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
            .put("managed", group.managed())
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
        .put("first_id", formatId(message.firstId()))
        .put("possible_duplicate", message.possibleDuplicate())
        .put("staff_id", message.staffId())
        .put("urgent", message.urgent())
        .put("author", message.author().equals(message.from()) ? null : message.author())
        .put("acknowledged", message.acknowledged())
        .setAll(describeAlarm(message.alarm()));
  }

  private static ObjectNode describeAlarm(@Nullable Alarm alarm) {
    Alarm.Coordinates position = alarm == null ? null : alarm.position();
    return Json.createObject()
        .put("alarm", alarm != null)
        .put("latitude", position == null ? null : toDecimal(position.latitudeMicrodegrees()))
        .put("longitude", position == null ? null : toDecimal(position.longitudeMicrodegrees()));
  }

  /** A double near 0 would be written with an exponent. */
  private static BigDecimal toDecimal(int microdegrees) {
    return BigDecimal.valueOf(microdegrees, 6);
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
        .put("first_id", formatId(message.firstId()))
        .put("recipient_count", message.recipientCount())
        .put("delivered_count", message.deliveredCount())
        .put("refused_count", message.refusedCount())
        .put("missed_count", message.missedCount())
        .put("urgent", message.urgent())
        .put("has_left", message.hasLeft())
        .put("can_cancel", message.state() == SentMessage.State.QUEUED && !message.resent())
        .put("can_resend", message.canResend())
        .put("acknowledged_count", message.acknowledgedCount())
        .setAll(describeAlarm(message.alarm()));
  }

  static ObjectNode toJson(SentMessage.Recipient recipient) {
    return Json.createObject()
        .put("contact_id", formatId(recipient.contactId()))
        .put("name", recipient.name())
        .put("state", formatName(recipient.state()))
        .put("lost", recipient.lost())
        .put("acknowledged", recipient.acknowledged());
  }

  static ObjectNode toJson(Conversation conversation) {
    return toJson(conversation.contact())
        .put("unread_count", conversation.unreadCount())
        .put("urgent_count", conversation.urgentCount())
        .put("refused_count", conversation.refusedCount())
        .put("draft", Draft.decode(conversation.draft()).text())
        .set("last_message", describeLastMessage(conversation.lastItem()));
  }

  static ObjectNode toJson(Contact.MemberChange change) {
    return Json.createObject()
        .put("contact_id", formatId(change.contactId()))
        .put("name", change.name())
        .put("membership", formatName(change.membership()))
        .put("learned", formatTime(change.seconds()));
  }

  static ObjectNode toJson(Conversation.Item item) {
    ObjectNode view = Json.createObject().put("type", "message").put("cursor", item.cursor());
    ReceivedMessage received = item.received();
    SentMessage sent = item.sent();
    if (received != null) {
      return view.put("direction", "in").setAll(toJson(received));
    } else if (sent != null) {
      return view.put("direction", "out").setAll(toJson(sent));
    }
    return view.put("type", "gap").put("missing_count", item.missingCount());
  }

  private static @Nullable ObjectNode describeLastMessage(Conversation.@Nullable Item item) {
    ReceivedMessage received = item == null ? null : item.received();
    SentMessage sent = item == null ? null : item.sent();
    if (received != null) {
      return describeMessage("in", received.text(), received.createdSeconds())
          .put("stored", formatTime(received.deliveredSeconds()))
          .putNull("state");
    }
    return sent == null
        ? null
        : describeMessage("out", sent.text(), sent.createdSeconds())
            .put("stored", formatTime(sent.createdSeconds()))
            .put("state", formatName(sent.state()));
  }

  private static ObjectNode describeMessage(String direction, byte[] text, long seconds) {
    return Json.createObject()
        .put("direction", direction)
        .put("text", MessageText.decode(text))
        .put("time", formatTime(seconds));
  }
}
