package org.driftpost.operator.directory;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.driftpost.host.api.Route;

/** The operator's own node, which receives the health reports and hands out updates. */
public interface OperatorNode {
  JsonNode execute(Route route, ObjectNode parameters) throws IOException;

  default JsonNode execute(Route route) throws IOException {
    return execute(route, createObject());
  }
}
