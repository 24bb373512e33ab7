package org.driftpost.host.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.driftpost.core.Node;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.model.UsageLimits;

/** The choices that a node's owner can change, as opposed to the network's settings. */
final class OwnerSettings {
  private static final int MAX_RETENTION_DAYS = 3650;
  private static final int DAY_SECONDS = 86_400;
  private static final long MAX_FLASH_BYTES = 1_000_000_000_000L;

  private OwnerSettings() {}

  /** Changes the settings that {@code parameters} has, and returns all. */
  static ObjectNode updateSettings(Node node, Parameters parameters) {
    // Every value is checked before the first change.
    UsageLimits old = node.getStatus().limits();
    UsageLimits limits =
        new UsageLimits(
            (int) getLimit(parameters, "radio_seconds_per_day", DAY_SECONDS, old.radioSeconds()),
            (int) getLimit(parameters, "wifi_seconds_per_day", DAY_SECONDS, old.wifiSeconds()),
            getLimit(parameters, "flash_bytes_per_day", MAX_FLASH_BYTES, old.flashBytes()));
    int oldDays = node.getMessenger().getRetentionDays();
    int days = (int) getLimit(parameters, "retention_days", MAX_RETENTION_DAYS, oldDays);
    boolean privateTravel = parameters.getFlag("private_travel");
    if (parameters.has("stationary")) {
      node.setStationary(parameters.getFlag("stationary"));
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
    return describeSettings(node, node.getStatus());
  }

  static ObjectNode describeSettings(Node node, NodeStatus status) {
    return Json.createObject()
        .put("retention_days", node.getMessenger().getRetentionDays())
        .put("private_travel", status.privateTravel())
        .put("carry_choice_needed", status.carryChoiceNeeded())
        .put("stationary", status.stationary())
        .put("radio_seconds_per_day", status.limits().radioSeconds())
        .put("wifi_seconds_per_day", status.limits().wifiSeconds())
        .put("flash_bytes_per_day", status.limits().flashBytes());
  }

  private static long getLimit(Parameters parameters, String name, long maximum, long current) {
    return parameters.has(name) ? parameters.getLong(name, 1, maximum) : current;
  }
}
