package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.formatTime;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Instant;
import org.driftpost.core.Node;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.time.NodeClock;

/** The operations on the node's position, clock, network and enrollment. */
record DeviceHandlers(ApiHost host, Node node) {
  JsonNode setPosition(Parameters parameters) {
    StatedPosition.setPosition(
        node,
        parameters.getDouble("latitude"),
        parameters.getDouble("longitude"),
        parameters.getFlag("moving"));
    int zone = node.getStatus().currentZone();
    return Json.createObject()
        .put("current_zone", zone)
        .put("current_village", Villages.formatZone(node.getNetwork(), zone));
  }

  JsonNode listVillages() {
    NetworkFile network = node.getNetwork();
    return JsonViews.toArray(network.getVillages(), village -> Villages.toJson(network, village));
  }

  JsonNode setTrip(Parameters parameters) {
    parameters.checkExclusive("zone", "village");
    NetworkFile network = node.getNetwork();
    int zone =
        parameters.has("village")
            ? Villages.findVillage(network, parameters.getText("village")).zone()
            : parameters.getInt("zone", 0, network.getZoneMap().getZoneCount() - 1);
    Instant until = parameters.getTime("until");
    if (until.toEpochMilli() <= host.getWallMillis()) {
      throw new RefusedException(
          "time_in_past", "the end of the trip, " + until + ", is in the past");
    }
    node.setTrip(zone, until.getEpochSecond());
    return JsonViews.describeTrip(network, zone, until.getEpochSecond());
  }

  JsonNode clearTrip() {
    // A trip that ended long ago replaces the stated one.
    node.setTrip(0, 0);
    return Json.createObject();
  }

  JsonNode setClock(Parameters parameters) throws IOException {
    Instant override = parameters.has("time") ? parameters.getTime("time") : null;
    Instant time = override == null ? Instant.now() : override;
    // The node would refuse it too, but only after the previous override was gone.
    if (time.getEpochSecond() < NodeClock.EARLIEST_SECONDS
        || time.getEpochSecond() >= NodeClock.LATEST_SECONDS) {
      throw new RefusedException(
          "clock_untrusted", "the time " + time + " is implausible; give the current time");
    }
    host.setClockOverride(override);
    node.confirmWallClock();
    return Json.createObject().put("time", formatTime(host.getWallMillis() / 1000));
  }

  JsonNode updateNetwork(Parameters parameters) {
    node.updateNetwork(NetworkFile.decode(parameters.getBytes("file")));
    return Json.createObject().put("network_serial_number", node.getNetwork().getSerialNumber());
  }

  JsonNode enrollNode(Parameters parameters) {
    node.enroll(EnrollmentCode.parse(parameters.getText("code")));
    return JsonViews.toJson(node.getStatus().enrollment());
  }

  JsonNode wipeNode(Parameters parameters) throws IOException {
    if (!parameters.getFlag("confirm")) {
      throw new MalformedDataException("parameter 'confirm' must be true");
    }
    return host.executeHostRoute(Route.WIPE_NODE, parameters);
  }

  JsonNode createEnrollmentCode() {
    return Json.createObject().put("uri", node.createOneTimeCode().toText());
  }
}
