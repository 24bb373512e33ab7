package org.driftpost.cli.demo;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.driftpost.cli.node.InitCommand;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.RelaySite;
import org.driftpost.core.network.Setting;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.SecureRandomSource;

/** The demo's villages and daemons, in a temporary directory. {@link #close} is thread-safe. */
final class DemoNetwork implements AutoCloseable {
  private static final Projection PROJECTION = Projection.centerOn(0, 0);
  private static final int WORKERS_PER_VILLAGE = 150;
  private static final int DAILY_TRIPS = 10;
  private static final int KEY_BYTES = 32;

  /** Three villages along one road, 22 km apart. Each is a zone. */
  enum Village {
    WEST(-0.2),
    CENTRE(0),
    EAST(0.2);

    final double longitude;

    Village(double longitude) {
      this.longitude = longitude;
    }

    Position getPosition() {
      return PROJECTION.toPosition(0, longitude);
    }
  }

  private final Path directory = Files.createTempDirectory("driftpost-demo-");
  private final byte[] signingKey = new SecureRandomSource().nextBytes(KEY_BYTES);
  private final NetworkFile network = createNetwork(signingKey);
  private final Map<String, DaemonProcess> daemons = new LinkedHashMap<>();
  private boolean closed;

  DemoNetwork() throws IOException {}

  Path getDirectory() {
    return directory;
  }

  int getZone(Village village) {
    return network.getZoneMap().findZone(village.getPosition());
  }

  synchronized DaemonProcess getDaemon(String name) {
    return Objects.requireNonNull(daemons.get(name), name);
  }

  synchronized boolean isClosed() {
    return closed;
  }

  synchronized void startNode(String name, Role role, Village home) throws IOException {
    if (closed) {
      throw new IOException("the demo is stopping");
    }
    Path dataDirectory = directory.resolve(name);
    HostedNode.create(
        dataDirectory,
        null,
        role,
        role == Role.RELAY ? InitCommand.RELAY_STORAGE_BYTES : InitCommand.CARRIED_BYTES,
        network,
        node -> {
          node.setPosition(home.getPosition());
          node.setStationary(true);
          if (role == Role.PHONE) {
            // The centre adjoins both other zones, so its code has every key that the driver needs.
            node.enroll(
                new KeyAuthority(signingKey, network)
                    .issueVillageCode(Village.CENTRE.getPosition()));
          }
        });
    daemons.put(name, new DaemonProcess(dataDirectory, directory.resolve(name + ".log")));
  }

  /** Stops the daemons, and deletes their files. */
  @Override
  public synchronized void close() {
    closed = true;
    daemons.values().forEach(DaemonProcess::requestStop);
    daemons.values().forEach(DaemonProcess::close);
    try {
      PrivateFiles.deleteTree(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static NetworkFile createNetwork(byte[] signingKey) {
    NetworkBuilder builder =
        new NetworkBuilder(signingKey, new SecureRandomSource().nextBytes(KEY_BYTES))
            .setProjection(PROJECTION)
            // The default holds receipts and vaccines back for hours. At 0 no relay would be blind.
            .set(Setting.PRIVACY_DELAY_SECONDS, 1);
    for (Village village : Village.values()) {
      builder.addRelay(new RelaySite(village.name(), village.getPosition(), WORKERS_PER_VILLAGE));
    }
    for (int index = 1; index < Village.values().length; index++) {
      builder.addRoute(index - 1, index, DAILY_TRIPS);
    }
    return builder.build();
  }
}
