package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.toArray;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.AlarmRecipient;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/** The operations on alarms, for one request. */
record AlarmHandlers(Messenger messenger, Parameters parameters) {
  private static final int MAX_LISTED_COUNT = 1000;

  static void addWarnings(Messenger messenger, ArrayNode warnings) {
    String names =
        messenger.listAlarmRecipients().stream()
            .filter(recipient -> !recipient.isReachable())
            .map(recipient -> "'" + recipient.contact().name() + "'")
            .collect(Collectors.joining(", "));
    Warning.ALARM_RECIPIENT_UNREACHABLE.addIf(!names.isEmpty(), warnings, names);
  }

  JsonNode listAlarms() {
    int limit = parameters.getCount("limit", MAX_LISTED_COUNT, MAX_LISTED_COUNT);
    long before =
        parameters.has("before") ? parameters.getSequenceNumber("before") : Long.MAX_VALUE;
    ObjectNode result = Json.createObject();
    result.set("received", toArray(messenger.listOpenAlarms(before, limit), JsonViews::toJson));
    result.put("received_count", messenger.getInboxStatus().openAlarmCount());
    putNewest(result, "sent", messenger.listSentAlarms(), limit);
    putNewest(result, "expired", messenger.listExpiredAlarms(), limit);
    return result.set("recipients", listRecipients());
  }

  private static void putNewest(ObjectNode result, String name, List<SentMessage> all, int limit) {
    List<SentMessage> newest = all.subList(Math.max(0, all.size() - limit), all.size());
    result.set(name, toArray(newest, JsonViews::toJson));
    result.put(name + "_count", all.size());
  }

  JsonNode acknowledgeAlarm() {
    messenger.acknowledgeAlarm(parameters.getId("id"));
    return Json.createObject();
  }

  JsonNode setRecipients() {
    parameters.checkExclusive("names", "contact_ids");
    List<Long> ids = new ArrayList<>();
    if (parameters.has("contact_ids")) {
      Arrays.stream(parameters.getIds("contact_ids")).forEach(ids::add);
    } else {
      for (String name : parameters.getTexts("names")) {
        ids.add(Parameters.findContactByName(messenger, name).id());
      }
    }
    messenger.setAlarmRecipients(ids);
    return listRecipients();
  }

  /** Sends to each chosen recipient. One that is refused does not keep it from the others. */
  JsonNode raiseAlarm(NetworkFile network) {
    List<AlarmRecipient> recipients = messenger.listAlarmRecipients();
    if (recipients.isEmpty()) {
      throw new RefusedException(
          "no_alarm_recipients",
          "no contact or group is chosen for alarms; run 'driftpost alarm recipients NAME...'");
    }
    ObjectNode result = Json.createObject();
    ArrayNode sent = result.putArray("sent");
    ArrayNode refused = result.putArray("refused");
    Alarm.Coordinates position = getAlarm().position();
    RefusedException doubt =
        position == null
            ? null
            : StatedPosition.findRangeError(
                network, position.getLatitude(), position.getLongitude());
    result.set("position_error", doubt == null ? null : ApiError.convertException(doubt).toJson());
    boolean omitsPosition = parameters.getFlag("omit_doubtful_position") && doubt != null;
    Alarm alarm = omitsPosition ? Alarm.WITHOUT_POSITION : new Alarm(position);
    List<RefusedException> refusals = new ArrayList<>();
    messenger.runBatch(
        () -> {
          for (AlarmRecipient recipient : recipients) {
            try {
              sent.add(sendToRecipient(recipient, alarm));
            } catch (RefusedException refusal) {
              refusals.add(refusal);
              String name = recipient.contact().name();
              refused.add(ApiError.convertException(refusal).toJson().put("to", name));
            }
          }
        });
    if (sent.isEmpty()) {
      throw refusals.get(0);
    }
    return result;
  }

  private ObjectNode sendToRecipient(AlarmRecipient recipient, Alarm alarm) {
    Contact contact = recipient.contact();
    if (contact.state() == Contact.State.REMOVED) {
      // Its name may belong to another person by now.
      throw createNotSentError(
          "contact_blocked", "the contact '" + contact.name() + "' is removed");
    }
    long id = findOrStoreAlarm(contact, Messenger.DEFAULT_TTL_SECONDS, alarm);
    return addReachability(MessageHandlers.describeSend(id, contact.name()), recipient)
        .put("urgent", Objects.requireNonNull(messenger.findSentMessage(id)).urgent());
  }

  ObjectNode sendAlarm(Contact contact, int ttlSeconds) {
    long id = findOrStoreAlarm(contact, ttlSeconds, getAlarm());
    return MessageHandlers.describeSend(id, contact.name());
  }

  private long findOrStoreAlarm(Contact contact, int ttlSeconds, Alarm alarm) {
    String text = parameters.getText("text");
    byte[] bytes = MessageText.encodeForSending(text);
    String key = parameters.getIdempotencyKey();
    if (key == null) {
      return storeAlarm(contact, bytes, ttlSeconds, null, alarm);
    }
    // An ordinary message with the same key and text must not make the alarm vanish.
    String alarmKey = key + "\0alarm";
    SentMessage stored = MessageHandlers.findKeyedMessage(messenger, contact, alarmKey, text);
    String scopedKey = MessageHandlers.scopeKey(contact.id(), alarmKey, text);
    return stored != null ? stored.id() : storeAlarm(contact, bytes, ttlSeconds, scopedKey, alarm);
  }

  private long storeAlarm(
      Contact contact, byte[] text, int ttlSeconds, @Nullable String key, Alarm alarm) {
    try {
      return messenger.sendAlarm(contact.name(), text, ttlSeconds, key, alarm);
    } catch (RefusedException refusal) {
      String remedy = refusal.getCode().equals("clock_untrusted") ? " ('driftpost clock set')" : "";
      throw createNotSentError(refusal.getCode(), refusal.getMessage() + remedy);
    }
  }

  private static RefusedException createNotSentError(String code, String reason) {
    return new RefusedException(
        code, "THE ALARM WAS NOT SENT, so also get help another way: " + reason);
  }

  private Alarm getAlarm() {
    return parameters.has("latitude") || parameters.has("longitude")
        ? new Alarm(
            Alarm.Coordinates.fromDegrees(
                parameters.getDouble("latitude"), parameters.getDouble("longitude")))
        : Alarm.WITHOUT_POSITION;
  }

  private ArrayNode listRecipients() {
    return toArray(
        messenger.listAlarmRecipients(),
        recipient -> addReachability(JsonViews.toJson(recipient.contact()), recipient));
  }

  private static ObjectNode addReachability(ObjectNode json, AlarmRecipient recipient) {
    AlarmRecipient.Problem problem = recipient.problem();
    return json.put("reachable", problem == null)
        .put("unreachable_reason", problem == null ? null : JsonViews.formatName(problem));
  }
}
