package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "alarm", description = "Choose who gets your alarms, raise one, and list them.")
public final class AlarmCommand {
  static final class PositionOption {
    @Option(
        names = "--position",
        paramLabel = "LAT,LON",
        description = "Where help is needed, in decimal degrees north and east.")
    private Converters.@Nullable Coordinates position;

    boolean isSet() {
      return position != null;
    }

    void addParameters(ObjectNode request) {
      if (position != null) {
        request.put("latitude", position.latitude()).put("longitude", position.longitude());
      }
    }
  }

  @Command(
      name = "recipients",
      description = "Choose up to 4 contacts or groups for 'alarm raise', and print them.")
  void setRecipients(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "NAME", description = "Without a name, the choice stays.")
          @Nullable List<String> names,
      @Option(names = "--clear", description = "Choose nobody.") boolean clears) {
    node.checkUsage(names == null || !clears, "give either names or --clear");
    ObjectNode request = createObject();
    (names == null ? List.<String>of() : names).forEach(request.putArray("names")::add);
    JsonNode recipients =
        names == null && !clears
            ? node.execute(Route.LIST_ALARMS).path("recipients")
            : node.execute(Route.SET_ALARM_RECIPIENTS, request);
    for (JsonNode contact : recipients) {
      node.printFields(contact, "%s", "name");
      if (!contact.path("reachable").asBoolean()) {
        node.printDiagnostic(describeProblem(contact) + ": " + OutputLines.formatContact(contact));
      }
    }
  }

  private static String describeProblem(JsonNode recipient) {
    return switch (recipient.path("unreachable_reason").asText()) {
      case "former_office" ->
          "An alarm may not arrive, since this belongs to an earlier card's office";
      case "row_deleted" -> "An alarm may not arrive, since this one's office has deleted your row";
      case "departed" -> "An alarm may bring no help, since this person has left the office";
      case "unanswered" -> "An alarm may not arrive, since this or its office has not answered";
      default -> "No alarm can leave now for";
    };
  }

  @Command(
      name = "raise",
      description = "Send an alarm to the chosen recipients, and print the IDs.")
  int raiseAlarm(
      @Mixin NodeSession node,
      @Parameters(paramLabel = "TEXT", description = "What has happened.") String text,
      @Mixin PositionOption position) {
    // With a key, the client can safely repeat a request whose answer was lost.
    ObjectNode request =
        createObject().put("text", text).put("idempotency_key", UUID.randomUUID().toString());
    position.addParameters(request);
    JsonNode result = node.execute(Route.RAISE_ALARM, request);
    boolean isComplete = result.path("refused").isEmpty();
    for (JsonNode message : result.path("sent")) {
      node.printFields(message, "%s  %s", "id", "to");
      if (!message.path("reachable").asBoolean()) {
        isComplete = false;
        node.printDiagnostic(
            OutputLines.formatFields(
                message,
                message.path("unreachable_reason").asText().equals("waiting")
                    ? "%s: the alarm waits; 'contact list' says why"
                    : "%s: the alarm is stored, but may not arrive; 'alarm recipients' says why",
                "to"));
      }
      if (!message.path("urgent").asBoolean(true)) {
        node.printDiagnostic(
            OutputLines.formatFields(
                message, "%s: the daily limit is used up, so the alarm is not urgent", "to"));
      }
    }
    if (result.hasNonNull("position_error")) {
      node.printDiagnostic(
          "The alarm has a doubtful position: " + result.at("/position_error/error").asText());
    }
    for (JsonNode refusal : result.path("refused")) {
      node.printDiagnostic(OutputLines.formatFields(refusal, "%s: %s", "to", "error"));
    }
    return isComplete ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  @Command(
      name = "list",
      description = "Print the alarms that await your acknowledgment, and your own.")
  void listAlarms(@Mixin NodeSession node) {
    JsonNode alarms = node.execute(Route.LIST_ALARMS);
    Deque<JsonNode> pages = new ArrayDeque<>();
    for (JsonNode page = alarms.path("received"); !page.isEmpty(); ) {
      pages.addFirst(page);
      ObjectNode request = createObject().set("before", page.get(0).path("sequence_number"));
      page = node.execute(Route.LIST_ALARMS, request).path("received");
    }
    for (String name : List.of("expired", "sent")) {
      pages.add(alarms.path(name));
      int omittedCount = alarms.path(name + "_count").asInt() - alarms.path(name).size();
      if (omittedCount > 0) {
        node.printDiagnostic(omittedCount + " earlier " + name + " alarms are only in 'outbox'.");
      }
    }
    for (JsonNode page : pages) {
      page.forEach(alarm -> node.printRecord(alarm, OutputLines.formatMessage(alarm)));
    }
  }
}
