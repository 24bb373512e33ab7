package org.driftpost.host.udp;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Resolves a host name on another thread, since a lookup blocks for seconds during an outage. */
public final class HostLookup {
  interface Resolver {
    InetAddress[] resolveName(String host) throws UnknownHostException;
  }

  private final String host;
  private final Resolver resolver;
  private final Runnable wakeUp;
  private @Nullable CompletableFuture<InetAddress[]> result;

  /** {@code wakeUp} runs when a lookup has ended. */
  public HostLookup(String host, Runnable wakeUp) {
    this(host, wakeUp, InetAddress::getAllByName);
  }

  HostLookup(String host, Runnable wakeUp, Resolver resolver) {
    this.host = host;
    this.resolver = resolver;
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
      return resolver.resolveName(host);
    } catch (UnknownHostException | SecurityException e) {
      // Android throws the second while the app has no access to the network.
      return new InetAddress[0];
    }
  }
}
