package org.driftpost.host.udp;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Resolves a host name on another thread, since a lookup blocks for seconds during an outage. */
public final class HostLookup {
  private final String host;
  private final Runnable wakeUp;
  private @Nullable CompletableFuture<InetAddress[]> result;

  /** {@code wakeUp} runs when a lookup has ended. */
  public HostLookup(String host, Runnable wakeUp) {
    this.host = host;
    this.wakeUp = wakeUp;
  }

  /**
   * Starts a lookup unless one is running. Returns null until it ends, and no address if it fails.
   */
  public InetAddress @Nullable [] pollAddresses() {
    if (result == null) {
      // The common pool may have one thread, which a name that does not resolve would occupy.
      result = CompletableFuture.supplyAsync(this::resolveHost, HostLookup::startThread);
      var unused = result.thenRun(wakeUp);
    }
    if (!result.isDone()) {
      return null;
    }
    InetAddress[] addresses = result.join();
    result = null;
    return addresses;
  }

  public boolean isRunning() {
    return result != null;
  }

  private static void startThread(Runnable task) {
    Thread thread = new Thread(task, "host-lookup");
    thread.setDaemon(true);
    thread.start();
  }

  private InetAddress[] resolveHost() {
    try {
      return InetAddress.getAllByName(host);
    } catch (UnknownHostException e) {
      return new InetAddress[0];
    }
  }
}
