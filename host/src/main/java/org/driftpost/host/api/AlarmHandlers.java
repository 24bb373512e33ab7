package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.toArray;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** The operations on alarms, for one request. */
record AlarmHandlers(Messenger messenger, Parameters parameters) {
  private static final int MAX_LISTED_COUNT = 100;

  JsonNode listAlarms() {
    List<SentMessage> sent = messenger.listSentAlarms();
    sent = sent.subList(Math.max(0, sent.size() - MAX_LISTED_COUNT), sent.size());
    ObjectNode result = Json.createObject();
    result.set("received", toArray(messenger.listOpenAlarms(MAX_LISTED_COUNT), JsonViews::toJson));
    result.set("sent", toArray(sent, JsonViews::toJson));
    return result.set("recipients", listRecipients());
  }

  JsonNode acknowledgeAlarm() {
    messenger.acknowledgeAlarm(parameters.getId("id"));
    return Json.createObject();
  }

  JsonNode setRecipients() {
    parameters.checkExclusive("names", "contact_ids");
    List<Long> ids = new ArrayList<>();
    if (parameters.has("contact_ids")) {
      for (long id : parameters.getIds("contact_ids")) {
        ids.add(Parameters.findContactById(messenger, id).id());
      }
    } else {
      for (String name : parameters.getTexts("names")) {
        ids.add(Parameters.findContactByName(messenger, name).id());
      }
    }
    messenger.setAlarmRecipients(ids);
    return listRecipients();
  }

  /** Sends to each chosen recipient. One that is refused does not keep it from the others. */
  JsonNode raiseAlarm() {
    List<Contact> recipients = messenger.listAlarmRecipients();
    if (recipients.isEmpty()) {
      throw new RefusedException(
          "no_alarm_recipients",
          "no contact or group is chosen for alarms; run 'driftpost alarm recipients NAME...'");
    }
    ObjectNode result = Json.createObject();
    ArrayNode sent = result.putArray("sent");
    ArrayNode refused = result.putArray("refused");
    List<RefusedException> refusals = new ArrayList<>();
    messenger.runBatch(
        () -> {
          for (Contact recipient : recipients) {
            try {
              sent.add(
                  sendAlarm(recipient, Messenger.DEFAULT_TTL_SECONDS)
                      .put("reachable", recipient.isReachable()));
            } catch (RefusedException refusal) {
              refusals.add(refusal);
              refused.add(ApiError.convertException(refusal).toJson().put("to", recipient.name()));
            }
          }
        });
    if (sent.isEmpty()) {
      throw refusals.get(0);
    }
    return result;
  }

  ObjectNode sendAlarm(Contact contact, int ttlSeconds) {
    String text = parameters.getText("text");
    byte[] bytes = MessageText.encodeForSending(text);
    Alarm alarm = getAlarm();
    String key = parameters.getIdempotencyKey();
    if (key == null) {
      long id = storeAlarm(contact, bytes, ttlSeconds, null, alarm);
      return MessageHandlers.describeSend(id, contact.name());
    }
    // An ordinary message with the same key and text must not make the alarm vanish.
    String alarmKey = key + "\0alarm";
    SentMessage stored = MessageHandlers.findKeyedMessage(messenger, contact, alarmKey, text);
    String scopedKey = MessageHandlers.scopeKey(contact.id(), alarmKey, text);
    return MessageHandlers.describeSend(
        stored != null ? stored.id() : storeAlarm(contact, bytes, ttlSeconds, scopedKey, alarm),
        contact.name());
  }

  private long storeAlarm(
      Contact contact, byte[] text, int ttlSeconds, @Nullable String key, Alarm alarm) {
    try {
      return messenger.sendAlarm(contact.name(), text, ttlSeconds, key, alarm);
    } catch (RefusedException refusal) {
      String remedy = refusal.getCode().equals("clock_untrusted") ? " ('driftpost clock set')" : "";
      throw new RefusedException(
          refusal.getCode(),
          "THE ALARM WAS NOT SENT, so also get help another way: " + refusal.getMessage() + remedy);
    }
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
        contact -> JsonViews.toJson(contact).put("reachable", contact.isReachable()));
  }
}
