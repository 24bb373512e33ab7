package org.driftpost.host.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import org.driftpost.core.Node;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** What the handlers need from the program that runs a node. All calls are on the node's thread. */
public interface ApiHost {
  Node getNode();

  /** Returns a copy of the node in memory if its disk has become read-only, and otherwise null. */
  default @Nullable Node findReadOnlyCopy() throws IOException {
    return null;
  }

  /** Returns the wall clock that the node reads. */
  long getWallMillis();

  boolean isStoreEncrypted();

  long getUsableDiskBytes();

  /** Frees the disk space that the host holds for an alarm. */
  default void releaseAlarmReserve() {}

  /** Returns whether opening found the store to be a copy. */
  boolean wasRestored();

  /** Makes the node's wall clock read {@code time} now, or follow the system's if it is null. */
  default void setClockOverride(@Nullable Instant time) throws IOException {
    if (time != null) {
      throw new RefusedException("unsupported", "set the time in the device's own settings");
    }
  }

  /** Overwrites the fields of {@code status} that describe links, and may add warnings. */
  default void describeLinks(ObjectNode status) {}

  /** Executes a route that only some hosts have, such as {@link Route#SET_PEERS}. */
  default JsonNode executeHostRoute(Route route, Parameters parameters) throws IOException {
    throw new RefusedException("unsupported", route.getPath() + " is not available here");
  }
}
