package org.driftpost.daemon;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;

/** A new phone whose daemon runs in the test's process, on loopback. */
public record TestDaemon(DataDirectory directory, Daemon daemon, StringWriter log)
    implements AutoCloseable {
  public static TestDaemon start(Path path, NetworkFile network, Daemon.Extension... extensions)
      throws IOException {
    return start(
        HostedNode.create(path, null, Role.PHONE, 1_000_000, network, node -> {}), extensions);
  }

  public static TestDaemon start(DataDirectory directory, Daemon.Extension... extensions)
      throws IOException {
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    StringWriter log = new StringWriter();
    Daemon daemon =
        new Daemon(
            directory,
            SecretSource.NONE,
            new DaemonSettings(loopback, List.of(), 0, null, null),
            List.of(extensions),
            new DaemonLog(new PrintWriter(log)));
    return new TestDaemon(directory, daemon, log);
  }

  @Override
  public void close() {
    daemon.close();
  }
}
