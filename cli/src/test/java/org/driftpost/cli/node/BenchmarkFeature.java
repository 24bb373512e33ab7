package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;

/**
 * An operation on a {@link BenchmarkPhone}, with new parameters for each call.
 *
 * @param command its command line, or "" if it has none. {@code $name} stands for a parameter, and
 *     {@code $output} for a new file.
 */
record BenchmarkFeature(
    String name, Route route, String command, Supplier<Map<String, ?>> parameters) {

  private static final int MAX_CALL_COUNT = 20;

  /** Returns every operation on {@code phone}. {@code peer} supplies the invitations to accept. */
  static List<BenchmarkFeature> listFeatures(Node phone, Node peer) {
    Deque<String> receivedIds = new ArrayDeque<>();
    for (ReceivedMessage message : phone.getMessenger().listInbox("c1", MAX_CALL_COUNT)) {
      receivedIds.add(HexFormat.of().toHexDigits(message.id()));
    }
    Deque<String> queuedIds = new ArrayDeque<>();
    Deque<String> conversationNames = new ArrayDeque<>();
    for (int index = 0; index < MAX_CALL_COUNT; index++) {
      queuedIds.add(
          HexFormat.of().toHexDigits(BenchmarkPhone.sendText(phone.getMessenger(), "c2")));
      conversationNames.add("c" + (10 + index));
    }
    Deque<String> cancelledIds = new ArrayDeque<>(queuedIds);
    Deque<String> unreadNames = new ArrayDeque<>(conversationNames);
    Deque<String> oldNames = new ArrayDeque<>(List.of("c4"));
    Deque<String> addedNames = new ArrayDeque<>();
    Supplier<String> addName =
        () -> {
          String name = createName();
          addedNames.add(name);
          return name;
        };
    NetworkFile[] network = {peer.getNetwork()};
    Supplier<byte[]> updateNetwork =
        () -> {
          network[0] = NetworkBuilder.startUpdate(new byte[32], network[0]).build();
          return network[0].encode();
        };
    String tomorrow = Instant.now().plus(Duration.ofDays(1)).toString();
    return List.of(
        new BenchmarkFeature("Status", Route.GET_STATUS, "status", Map::of),
        new BenchmarkFeature("List contacts", Route.LIST_CONTACTS, "contact list", Map::of),
        new BenchmarkFeature(
            "Invite",
            Route.CREATE_INVITATION,
            "invite create $name",
            () -> Map.of("name", createName())),
        new BenchmarkFeature(
            "Accept an invitation",
            Route.ACCEPT_INVITATION,
            "invite accept $name $uri",
            () ->
                Map.of(
                    "name",
                    addName.get(),
                    "uri",
                    peer.getMessenger().createInvitation(createName()))),
        new BenchmarkFeature(
            "Introduce",
            Route.INTRODUCE_CONTACTS,
            "contact introduce $first $second",
            () -> Map.of("first", addedNames.getFirst(), "second", addedNames.getLast())),
        new BenchmarkFeature(
            "Remove a contact",
            Route.REMOVE_CONTACT,
            "contact remove $name",
            () -> Map.of("name", addedNames.remove())),
        new BenchmarkFeature(
            "Replace a contact",
            Route.REPLACE_CONTACT,
            "contact replace $name",
            () -> Map.of("name", "c3")),
        new BenchmarkFeature(
            "Send",
            Route.SEND_MESSAGE,
            "send $to $text",
            () -> Map.of("to", "c0", "text", "hello")),
        new BenchmarkFeature(
            "Rename",
            Route.RENAME_CONTACT,
            "contact rename $name $new_name",
            () -> {
              oldNames.add(createName());
              return Map.of("name", oldNames.remove(), "new_name", oldNames.element());
            }),
        new BenchmarkFeature(
            "List conversations", Route.LIST_CONVERSATIONS, "conversation list", Map::of),
        new BenchmarkFeature(
            "One conversation",
            Route.GET_CONVERSATION,
            "conversation show $contact",
            () -> Map.of("contact", "c0")),
        new BenchmarkFeature(
            "Save a draft",
            Route.SET_DRAFT,
            "conversation draft $contact $text",
            () -> Map.of("contact", "c0", "text", createName())),
        new BenchmarkFeature(
            "Mark a conversation read",
            Route.MARK_READ,
            "conversation mark-read $contact",
            () -> Map.of("contact", unreadNames.remove(), "all", true)),
        new BenchmarkFeature(
            "Outbox by state",
            Route.LIST_OUTBOX,
            "outbox --state $state",
            () -> Map.of("state", "queued")),
        new BenchmarkFeature(
            "Cancel",
            Route.CANCEL_MESSAGE,
            "message cancel $id",
            () -> Map.of("id", queuedIds.remove())),
        new BenchmarkFeature(
            "Resend",
            Route.RESEND_MESSAGES,
            "message resend $id",
            () -> Map.of("id", cancelledIds.remove())),
        new BenchmarkFeature(
            "Delete a message",
            Route.DELETE_MESSAGE,
            "message delete $id",
            () -> Map.of("id", receivedIds.remove())),
        new BenchmarkFeature(
            "Delete a conversation",
            Route.DELETE_CONVERSATION,
            "message delete --contact $contact",
            () -> Map.of("contact", conversationNames.remove())),
        new BenchmarkFeature(
            "Set the retention",
            Route.UPDATE_SETTINGS,
            "settings --retention-days $retention_days",
            () -> Map.of("retention_days", 30)),
        new BenchmarkFeature("Whole inbox", Route.LIST_INBOX, "inbox", Map::of),
        new BenchmarkFeature("Whole outbox", Route.LIST_OUTBOX, "outbox", Map::of),
        new BenchmarkFeature("Receive 100", Route.RECEIVE_MESSAGES, "", () -> Map.of("limit", 100)),
        new BenchmarkFeature(
            "Set the position",
            Route.SET_POSITION,
            "position set 1,1",
            () -> Map.of("latitude", 1, "longitude", 1)),
        new BenchmarkFeature(
            "State a trip",
            Route.SET_TRIP,
            "trip set $village --until $until",
            () -> Map.of("village", "relay1", "until", tomorrow)),
        new BenchmarkFeature("Confirm the clock", Route.SET_CLOCK, "clock set", Map::of),
        new BenchmarkFeature(
            "Install a network file",
            Route.UPDATE_NETWORK,
            "network install $file",
            () -> Map.of("file", updateNetwork.get())),
        new BenchmarkFeature("Metrics", Route.GET_METRICS, "", Map::of),
        new BenchmarkFeature("Backup", Route.EXPORT_BACKUP, "backup export $output", Map::of));
  }

  ObjectNode createParameters() {
    return Json.getMapper().valueToTree(parameters.get());
  }

  /** Returns the command's arguments. Their files are in {@code directory}. */
  String[] createArguments(Path directory) throws IOException {
    Path file = directory.resolve(createName());
    ObjectNode values = createParameters().put("output", file.toString());
    String[] arguments = command.split(" ", -1);
    for (int i = 0; i < arguments.length; i++) {
      if (arguments[i].startsWith("$")) {
        JsonNode value = values.get(arguments[i].substring(1));
        arguments[i] =
            value.isBinary() ? Files.write(file, value.binaryValue()).toString() : value.asText();
      }
    }
    return arguments;
  }

  static String createName() {
    return UUID.randomUUID().toString();
  }
}
