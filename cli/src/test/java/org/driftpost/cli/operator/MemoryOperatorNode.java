package org.driftpost.cli.operator;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.operator.directory.OperatorNode;
import org.driftpost.operator.directory.OperatorState;

/** An operator's node in memory and in virtual time. It has no channels to relays. */
record MemoryOperatorNode(TestDevice device) implements OperatorNode, OperatorNode.Opener {
  @Override
  public JsonNode execute(Route route, ObjectNode parameters) {
    ObjectNode result = createObject();
    switch (route) {
      case GET_STATUS ->
          result
              .put("time", "" + Instant.ofEpochMilli(device.clock.getWallMillis()))
              .put("clock_trusted", device.node.getStatus().clockTrusted());
      case GET_NETWORK -> {
        result.put("confirmed_time", "" + Instant.ofEpochSecond(device.node.getConfirmedSeconds()));
        result.put("file", device.node.getNetwork().encode());
        NetworkFile missed = device.node.getMissedNetwork();
        if (missed != null) {
          result.put("missed_file", missed.encode());
        }
      }
      case ENROLL_NODE -> device.node.enroll(EnrollmentCode.parse(parameters.get("code").asText()));
      case LIST_CONTACTS -> {
        return Json.getMapper().createArrayNode();
      }
      default -> {}
    }
    return result;
  }

  @Override
  public OperatorNode openNode(OperatorState state, byte[] secret) {
    return this;
  }

  @Override
  public void changeSecret(byte[] oldSecret, byte[] newSecret) {}

  @Override
  public void close() {}
}
