package org.driftpost.operator.health;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.driftpost.host.api.Route;
import org.driftpost.host.health.HealthReport;
import org.driftpost.operator.directory.NetworkDirectory;
import org.driftpost.operator.health.RelayHealth.DatedReport;

/** Assesses each relay from the reports in the inbox of the operator's node. */
public final class HealthCollector {
  private HealthCollector() {}

  /** Returns the relays that need attention first, and otherwise in the spreadsheet's order. */
  public static List<RelayHealth> assessRelays(
      NetworkDirectory directory, Duration silenceThreshold) throws IOException {
    Map<String, DatedReport> latestByContact = new HashMap<>();
    for (JsonNode message : directory.getNode().execute(Route.LIST_INBOX)) {
      HealthReport report = HealthReport.parse(message.path("text").asText());
      if (report != null) {
        // Reports overtake each other on the way.
        latestByContact.merge(
            message.path("from").asText(),
            new DatedReport(Instant.parse(message.path("created").asText()), report),
            BinaryOperator.maxBy(Comparator.comparing(DatedReport::created)));
      }
    }
    Instant now =
        Instant.parse(directory.getNode().execute(Route.GET_STATUS).path("time").asText());
    return directory.getState().relays().stream()
        .map(
            relay ->
                RelayHealth.assess(
                    relay,
                    latestByContact.get(relay.provision().toContactName()),
                    now.minus(silenceThreshold)))
        .sorted(Comparator.comparing(RelayHealth::state))
        .toList();
  }
}
