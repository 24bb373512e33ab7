package org.driftpost.host.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import org.driftpost.core.Node;

/** The choices that a node's owner can change, as opposed to the network's settings. */
final class OwnerSettings {
  private static final int MAX_RETENTION_DAYS = 3650;

  private OwnerSettings() {}

  /** Changes the settings that {@code parameters} has, and returns all. */
  static ObjectNode updateSettings(Node node, Parameters parameters) {
    if (parameters.has("retention_days")) {
      node.getMessenger()
          .setRetentionDays(parameters.getInt("retention_days", 1, MAX_RETENTION_DAYS));
    }
    return describeSettings(node);
  }

  static ObjectNode describeSettings(Node node) {
    return Json.createObject().put("retention_days", node.getMessenger().getRetentionDays());
  }
}
