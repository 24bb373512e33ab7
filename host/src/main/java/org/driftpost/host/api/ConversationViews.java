package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.formatName;
import static org.driftpost.host.api.JsonViews.formatTime;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Set;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.jspecify.annotations.Nullable;

/** How the API shows conversations and their items. */
final class ConversationViews {
  private static final Set<SentMessage.State> RESENDABLE_STATES =
      Set.of(SentMessage.State.UNCONFIRMED, SentMessage.State.REFUSED, SentMessage.State.CANCELLED);

  private ConversationViews() {}

  static ObjectNode toJson(Conversation conversation) {
    return JsonViews.toJson(conversation.contact())
        .put("unread_count", conversation.unreadCount())
        .put("refused_count", conversation.refusedCount())
        .put("draft", Draft.decode(conversation.draft()).text())
        .set("last_message", describeLastMessage(conversation.lastItem()));
  }

  static ObjectNode toJson(Conversation.Item item) {
    ObjectNode view = Json.createObject().put("type", "message").put("cursor", item.cursor());
    ReceivedMessage received = item.received();
    SentMessage sent = item.sent();
    if (received != null) {
      return view.put("direction", "in").setAll(JsonViews.toJson(received));
    } else if (sent != null) {
      view.put("direction", "out").setAll(JsonViews.toJson(sent));
      return view.put("can_cancel", sent.state() == SentMessage.State.QUEUED)
          .put(
              "can_resend",
              (RESENDABLE_STATES.contains(sent.state()) || sent.refusedCount() > 0)
                  && !sent.resent());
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
