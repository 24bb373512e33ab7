package org.driftpost.daemon;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.driftpost.core.Node;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.daemon.api.ApiCredentials;
import org.driftpost.daemon.api.EventStream;
import org.driftpost.daemon.api.HttpApiServer;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.daemon.host.RetryTimer;
import org.driftpost.host.api.ChangeListener;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.NodeApi;
import org.driftpost.host.api.Route;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.PhoneProfile;
import org.driftpost.host.loop.StateFiles;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.host.udp.SocketAddresses;
import org.driftpost.host.udp.UdpTransport;

/** One running node: its event loop, its UDP link and its HTTP API. Thread-safe. */
public final class Daemon implements Closeable {
  private static final String METRICS_TOKEN_NAME = "metrics-token";
  // Long enough for a command that has the node open to finish.
  private static final long LOCK_TIMEOUT_MILLIS = 10_000;
  // A daemon that has just been killed may hold the lock a little longer.
  private static final long OTHER_DAEMON_TIMEOUT_MILLIS = 1000;

  private static final long STORAGE_TASK_MILLIS = 30_000;

  /** Adds transports or periodic tasks to the loop, before the loop starts. */
  public interface Extension {
    void attachTo(EventLoop loop) throws IOException;
  }

  private final Deque<Closeable> resources = new ArrayDeque<>();
  private final DaemonLog log;
  private final EventLoop loop;
  private final UdpTransport udp;

  /** Opens the node and starts to serve. On failure, everything is released again. */
  public Daemon(
      DataDirectory directory,
      SecretSource secretSource,
      DaemonSettings settings,
      List<Extension> extensions,
      DaemonLog log)
      throws IOException {
    this.log = log;
    try {
      EventStream events = new EventStream();
      Path auditPath = settings.auditLog();
      NodeListener changes = new ChangeListener(events::publishChange);
      NodeListener listener =
          auditPath == null ? changes : addResource(new AuditLog(auditPath, changes, log));
      HostedNode host = addResource(openNode(directory, secretSource, listener));
      loop = addResource(new EventLoop(host.getNode(), host.getClock(), log));
      udp = new UdpTransport(loop, settings.listenAddress(), settings.discoveryPort());
      loop.addTransport(udp);
      udp.setStaticPeers(settings.peers());
      loop.addPeriodicTask(PhoneProfile.MAINTENANCE_PERIOD_MILLIS, Node::runDueTasks);
      loop.addPeriodicTask(STORAGE_TASK_MILLIS, node -> host.runPeriodicTasks());
      for (Extension extension : extensions) {
        extension.attachTo(loop);
      }
      host.attachLinks(loop, udp);
      if (directory.repairApiToken()) {
        log.logWarning("api-token was damaged, and is replaced; give clients the new tokens");
      }
      String token = directory.loadApiToken();
      Path tokenFile = directory.getPath().resolve(METRICS_TOKEN_NAME);
      StateFiles.tryWrite(tokenFile, ApiCredentials.deriveMetricsToken(token) + "\n", log);
      JsonNode status = new NodeApi(host).execute(Route.GET_STATUS, Json.createObject());
      HttpApiServer server =
          addResource(new HttpApiServer(settings.apiAddress(), token, loop, host, events));
      loop.start();
      directory.writeApiAddress(server.getBaseUrl());
      resources.push(
          () -> {
            // After a wipe or a rename, any file there is another node's.
            if (host.getStore().isAtItsPath() && directory.readApiAddress() != null) {
              directory.writeApiAddress("");
            }
          });
      logStart(status, server.getBaseUrl());
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public InetSocketAddress getListenAddress() {
    return udp.getLocalAddress();
  }

  /** Waits for the end. Returns false if the daemon failed rather than was closed. */
  public boolean awaitTermination() {
    return loop.awaitTermination();
  }

  /** Stops serving, and closes the node. Everything acknowledged is on disk already. */
  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (IOException | StorageException e) {
        log.logWarning("cannot stop cleanly: " + e.getMessage());
      }
    }
  }

  private <T extends Closeable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  private void logStart(JsonNode status, String apiUrl) {
    String role = status.path("role").asText();
    String address = SocketAddresses.format(udp.getLocalAddress());
    String beacons = udp.isDiscovering() ? " with beacons" : " without beacons";
    log.logInfo(role + " listening on udp://" + address + beacons + ", API on " + apiUrl);
    status.path("warnings").forEach(warning -> log.logWarning(warning.path("message").asText()));
  }

  private static HostedNode openNode(
      DataDirectory directory, SecretSource secretSource, NodeListener listener)
      throws IOException {
    RetryTimer lockTimer = new RetryTimer(LOCK_TIMEOUT_MILLIS);
    RetryTimer daemonTimer = new RetryTimer(OTHER_DAEMON_TIMEOUT_MILLIS);
    while (true) {
      HostedNode host = HostedNode.tryOpen(directory, secretSource, listener);
      if (host != null) {
        return host;
      }
      boolean daemonRunning = directory.readApiAddress() != null;
      if (!(daemonRunning ? daemonTimer : lockTimer).awaitRetry()) {
        String holder = daemonRunning ? "daemon" : "command";
        throw new RefusedException(
            "data directory " + directory.getPath() + " is locked by another " + holder);
      }
    }
  }
}
