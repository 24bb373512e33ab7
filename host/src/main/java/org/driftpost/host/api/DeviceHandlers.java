package org.driftpost.host.api;

import static org.driftpost.host.api.JsonViews.formatTime;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.Objects;
import org.driftpost.core.Node;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Trip;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.time.NodeClock;

/** The operations on the node's settings, position, clock and network, for one request. */
record DeviceHandlers(ApiHost host, Node node, Parameters parameters) {
  private static final int MAX_RETENTION_DAYS = 3650;
  private static final int DAY_SECONDS = 86_400;
  private static final long MAX_FLASH_BYTES = 1_000_000_000_000L;

  /** Changes the settings that {@code parameters} has, and returns all. */
  JsonNode updateSettings() {
    // Every value is checked before the first change.
    UsageLimits old = node.getStatus().limits();
    UsageLimits limits =
        new UsageLimits(
            parameters.getCount("radio_seconds_per_day", DAY_SECONDS, old.radioSeconds()),
            parameters.getCount("wifi_seconds_per_day", DAY_SECONDS, old.wifiSeconds()),
            parameters.getCount("flash_bytes_per_day", MAX_FLASH_BYTES, old.flashBytes()));
    int oldDays = node.getMessenger().getRetentionDays();
    int days = parameters.getCount("retention_days", MAX_RETENTION_DAYS, oldDays);
    boolean privateTravel = parameters.getFlag("private_travel");
    boolean stationary = parameters.getFlag("stationary");
    if (parameters.has("storage_bytes")) {
      node.raiseStorageBytes(parameters.getLong("storage_bytes", 1, Long.MAX_VALUE));
    }
    if (parameters.has("stationary")) {
      node.setStationary(stationary);
    }
    if (parameters.has("private_travel")) {
      node.setPrivateTravel(privateTravel);
    }
    if (!limits.equals(old)) {
      node.setUsageLimits(limits);
    }
    if (days != oldDays) {
      node.getMessenger().setRetentionDays(days);
    }
    return JsonViews.describeSettings(node, node.getStatus());
  }

  JsonNode setPosition() {
    double latitude = parameters.getDouble("latitude");
    double longitude = parameters.getDouble("longitude");
    StatedPosition.setPosition(node, latitude, longitude, parameters.getFlag("moving"));
    int zone = node.getStatus().currentZone();
    return Json.createObject()
        .put("current_zone", zone)
        .put("current_village", Villages.formatZone(node.getNetwork(), zone));
  }

  JsonNode listVillages() {
    NetworkFile network = node.getNetwork();
    return JsonViews.toArray(network.getVillages(), village -> Villages.toJson(network, village));
  }

  JsonNode setTrip() {
    parameters.checkExclusive("zone", "village");
    NetworkFile network = node.getNetwork();
    int zone =
        parameters.has("village")
            ? Villages.findVillage(network, parameters.getText("village")).zone()
            : (int) parameters.getLong("zone", 0, network.getZoneMap().getZoneCount() - 1);
    Instant until = parameters.getTime("until");
    if (until.toEpochMilli() <= host.getWallMillis()) {
      throw new RefusedException(
          "time_in_past", "the end of the trip, " + until + ", is in the past");
    }
    node.setTrip(zone, until.getEpochSecond());
    return JsonViews.describeTrip(network, new Trip(zone, until.getEpochSecond()));
  }

  JsonNode clearTrip() {
    // A trip that ended long ago replaces the stated one.
    node.setTrip(0, 0);
    return Json.createObject();
  }

  JsonNode setClock() throws IOException {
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

  JsonNode getNetwork() {
    ObjectNode result = Json.createObject().put("file", node.getNetwork().encode());
    result.put("confirmed_time", formatTime(node.getConfirmedSeconds()));
    NetworkFile missed = node.getMissedNetwork();
    return missed == null ? result : result.put("missed_file", missed.encode());
  }

  JsonNode updateNetwork() {
    node.updateNetwork(NetworkFile.decode(parameters.getBytes("file")));
    return Json.createObject().put("network_serial_number", node.getNetwork().getSerialNumber());
  }

  JsonNode importReleaseSegment() {
    int index = (int) parameters.getLong("index", 0, AppRelease.MAX_SEGMENT_COUNT - 1);
    node.getReleases().importSegment(index, parameters.getBytes("data"));
    return Objects.requireNonNull(JsonViews.describeRelease(node.getReleases()));
  }

  JsonNode enrollNode() {
    node.enroll(EnrollmentCode.parse(parameters.getText("code")));
    return JsonViews.toJson(node.getStatus().enrollment());
  }

  JsonNode wipeNode() throws IOException {
    if (!parameters.getFlag("confirm")) {
      throw new MalformedDataException("parameter 'confirm' must be true");
    }
    return host.executeHostRoute(Route.WIPE_NODE, parameters);
  }

  JsonNode createEnrollmentCode() {
    EnrollmentCode code = node.createOneTimeCode();
    return Json.createObject()
        .put("uri", code.toText())
        .put("id", JsonViews.formatId(code.deriveOneTimeId()));
  }
}
