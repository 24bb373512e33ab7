package org.driftpost.daemon.api;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import org.driftpost.core.model.RefusedException;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.StateFiles;
import org.driftpost.host.udp.SocketAddresses;

/** Binds the API's listening socket, always on a loopback address. */
final class ApiSocket {
  private static final int MAX_BIND_COUNT = 100;
  private static final int ACCEPT_QUEUE_LENGTH = 128;

  private ApiSocket() {}

  /**
   * Binds the port of the daemon's last run, because an open chat page reconnects only there. A
   * file records each move to a later port of the directory's sequence, so that no start moves
   * back.
   */
  static ServerSocketChannel bindStablePort(HostedNode host, String ownerToken, DaemonLog log)
      throws IOException {
    Path file = host.getDirectory().resolve("api-port-index");
    String text = StateFiles.readText(file);
    int lastIndex = text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : 0;
    for (int index = lastIndex; ; index++) {
      int port = ApiCredentials.derivePort(ownerToken, index);
      try {
        ServerSocketChannel channel =
            openChannel(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        if (index != lastIndex) {
          log.logWarning("the API's last port is in use; run 'driftpost chat' again");
          StateFiles.tryWrite(file, String.valueOf(index), log);
        }
        return channel;
      } catch (BindException e) {
        if (index == lastIndex + MAX_BIND_COUNT) {
          throw new IOException("cannot serve the API on loopback: " + e.getMessage(), e);
        }
      }
    }
  }

  static ServerSocketChannel bindAddress(InetSocketAddress address) throws IOException {
    String text = SocketAddresses.format(address);
    if (!address.getAddress().isLoopbackAddress()) {
      throw new RefusedException(
          "--api " + text + " is not a loopback address; use an SSH tunnel for remote access");
    }
    try {
      return openChannel(address);
    } catch (IOException e) {
      throw new IOException("cannot serve the API on " + text + ": " + e.getMessage(), e);
    }
  }

  private static ServerSocketChannel openChannel(InetSocketAddress address) throws IOException {
    ServerSocketChannel channel = ServerSocketChannel.open();
    try {
      return channel.bind(address, ACCEPT_QUEUE_LENGTH);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }
}
