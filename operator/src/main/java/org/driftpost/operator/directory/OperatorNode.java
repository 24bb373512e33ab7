package org.driftpost.operator.directory;

import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;

/** The operator's own node, which receives the health reports and hands out updates. */
public interface OperatorNode extends Closeable {
  /** Connects to the node of an operator's directory. */
  interface Opener {
    /**
     * Creates a missing node for {@code state}, encrypted under {@code secret} if that is given.
     */
    OperatorNode openNode(OperatorState state, byte @Nullable [] secret) throws IOException;

    /** Gives an encrypted node {@code newSecret}. It may already have it, or not exist. */
    void changeSecret(byte[] oldSecret, byte[] newSecret) throws IOException;
  }

  JsonNode execute(Route route, ObjectNode parameters) throws IOException;

  default JsonNode execute(Route route) throws IOException {
    return execute(route, createObject());
  }

  /** Lets a daemon or another command open the node. A later request acquires it again. */
  default void releaseNode() throws IOException {}

  default NetworkFile readNetwork() throws IOException {
    return NetworkFile.decode(execute(Route.GET_NETWORK).path("file").binaryValue());
  }

  /** Returns the file with lacking revocations that a phone has returned to the node, or null. */
  default @Nullable NetworkFile readMissedNetwork() throws IOException {
    JsonNode file = execute(Route.GET_NETWORK).get("missed_file");
    return file == null ? null : NetworkFile.decode(file.binaryValue());
  }

  default boolean isRestored() throws IOException {
    return execute(Route.GET_STATUS).path("warnings").findValuesAsText("code").contains("restored");
  }

  /** Returns the node's time, which {@code clock set} may have corrected. */
  default Instant readTime() throws IOException {
    return Instant.parse(execute(Route.GET_STATUS).path("time").asText());
  }

  /** Returns the time that the node's uptime confirms. A daemon of release 0.5.0 omits it. */
  default Instant readConfirmedTime() throws IOException {
    JsonNode time = execute(Route.GET_NETWORK).get("confirmed_time");
    return time == null ? readTime() : Instant.parse(time.asText());
  }

  default boolean isClockTrusted() throws IOException {
    return execute(Route.GET_STATUS).path("clock_trusted").asBoolean(true);
  }

  default Set<String> listContactNames() throws IOException {
    return new HashSet<>(execute(Route.LIST_CONTACTS).findValuesAsText("name"));
  }
}
