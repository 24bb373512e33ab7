package org.driftpost.daemon.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.ApiError;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.NodeApi;
import org.driftpost.host.api.RequestBatch;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.DirectoryLock;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.host.storage.StoreSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * Executes API operations on the node of a data directory: through its daemon if one runs, and
 * otherwise by opening the node, which then stays locked until {@link #close}. Not thread-safe.
 */
public final class NodeClient implements Closeable {
  private static final long CONNECT_TIMEOUT_MILLIS = 30_000;

  private final DataDirectory directory;
  private final DataDirectory openedDirectory;
  private final SecretSource secretSource;
  private @Nullable HostedNode localNode;
  private boolean restored;

  public NodeClient(DataDirectory directory, SecretSource secretSource) {
    this.directory = directory;
    openedDirectory = directory.isWritable() ? directory : directory.toReadOnly();
    this.secretSource = secretSource;
  }

  public DataDirectory getDirectory() {
    return directory;
  }

  public JsonNode execute(Route route) throws IOException {
    return execute(route, Json.createObject());
  }

  /** A failure is an {@link ApiError}, or the exception of the node itself. */
  public JsonNode execute(Route route, ObjectNode parameters) throws IOException {
    return execute(route, parameters, null);
  }

  /** Writes the store's archive without holding it in memory, and then closes {@code output}. */
  public void writeArchive(OutputStream output) throws IOException {
    execute(Route.EXPORT_BACKUP, Json.createObject(), output);
    if (!isLocal()) {
      output.close();
    }
  }

  private JsonNode execute(Route route, ObjectNode parameters, @Nullable OutputStream archiveOutput)
      throws IOException {
    boolean onlyReads = route.getMethod().equals("GET");
    if (!onlyReads) {
      openedDirectory.checkWritable();
      if (localNode != null && localNode.getStore().isInMemory()) {
        releaseNode();
      }
    }
    DataDirectory view = onlyReads ? openedDirectory.toReadOnlyIfCopy() : openedDirectory;
    RetryTimer timer = new RetryTimer(CONNECT_TIMEOUT_MILLIS);
    do {
      if (localNode == null) {
        localNode = HostedNode.tryOpen(view, secretSource, NodeListener.NONE);
      }
      if (localNode != null) {
        restored |=
            localNode.wasRestored() || localNode.getNode().getStatus().damagedRegionCount() > 0;
        if (archiveOutput == null) {
          return new NodeApi(localNode).execute(route, parameters);
        }
        try (StoreSnapshot snapshot = localNode.getStore().openSnapshot()) {
          snapshot.writeArchive(archiveOutput);
        }
        return Json.createObject();
      }
      JsonNode result = tryExecuteRemotely(route, parameters, archiveOutput);
      if (result != null) {
        return result;
      }
    } while (timer.awaitRetry());
    throw new RefusedException(
        "data directory " + directory.getPath() + " is locked by a process that does not answer");
  }

  /** Returns whether this client has the node open, because no daemon was running. */
  public boolean isLocal() {
    return localNode != null;
  }

  /** Returns whether this client opened the node, and found it to be a copy or damaged. */
  public boolean wasRestored() {
    return restored;
  }

  /** Lets a daemon or another command open the node. A later call acquires it again. */
  public void releaseNode() throws IOException {
    try (HostedNode unused = localNode) {
      localNode = null;
    }
  }

  @Override
  public void close() throws IOException {
    releaseNode();
  }

  /** Returns null if there is no daemon to answer, and trying again is safe. */
  public @Nullable JsonNode tryExecuteRemotely(Route route, ObjectNode parameters)
      throws IOException {
    return tryExecuteRemotely(route, parameters, null);
  }

  private @Nullable JsonNode tryExecuteRemotely(
      Route route, ObjectNode parameters, @Nullable OutputStream bodyOutput) throws IOException {
    String address = directory.readApiAddress();
    if (address == null) {
      return null;
    }
    try (DirectoryLock lock = openedDirectory.tryLock()) {
      if (lock != null) {
        // Another program may own the port of a killed daemon, and must not get the token.
        return null;
      }
    }
    String token = directory.loadApiToken();
    try {
      return HttpApiClient.tryExecute(address, token, route, parameters, bodyOutput);
    } catch (IOException e) {
      boolean repeatable =
          route.getMethod().equals("GET") || RequestBatch.hasIdempotencyKeys(parameters);
      if (repeatable && bodyOutput == null && !(e instanceof SocketTimeoutException)) {
        return null;
      }
      throw new IOException(
          "the daemon did not answer (" + e.getMessage() + "); the request may have taken effect",
          e);
    }
  }
}
