package org.driftpost.cli.operator;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.api.Route;
import org.driftpost.operator.directory.OperatorNode;
import org.jspecify.annotations.Nullable;

/** Answers a dry run as the node would that a real run creates with {@code network}. */
record MissingNode(NetworkFile network) implements OperatorNode {
  @Override
  public JsonNode execute(Route route, ObjectNode parameters) {
    if (route != Route.GET_STATUS) {
      throw new IllegalStateException("a dry run without a node cannot execute " + route);
    }
    return createObject().put("time", Instant.now().toString());
  }

  @Override
  public NetworkFile readNetwork() {
    return network;
  }

  @Override
  public @Nullable NetworkFile readMissedNetwork() {
    return null;
  }

  @Override
  public Instant readConfirmedTime() {
    return Instant.now();
  }

  @Override
  public boolean isRestored() {
    return true;
  }

  @Override
  public void close() {}
}
