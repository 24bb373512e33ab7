package org.driftpost.cli.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.cli.CommandSupport;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.host.gateway.GatewaySettings;
import org.driftpost.host.gateway.GatewayTransport;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.udp.SocketAddresses;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code driftpost run} for a gateway or a hub. See docs/gateways.md. */
final class GatewayOptions extends CommandSupport {
  private static final long BYTES_PER_MEGABYTE = 1_000_000;

  @Option(
      names = "--gateway-listen",
      paramLabel = "HOST:PORT",
      description =
          "Be a hub for gateways on this address. Default on a hub of the network file: its port,"
              + " on every interface.")
  private @Nullable InetSocketAddress listenAddress;

  @Option(
      names = "--gateway-peer",
      paramLabel = "HOST:PORT",
      converter = Converters.RemoteAddress.class,
      description = "A hub or a listening gateway to dial, besides the network file's. Repeatable.")
  private final List<InetSocketAddress> peers = new ArrayList<>();

  @Option(
      names = "--gateway-key-file",
      paramLabel = "FILE",
      description =
          "At least 16 random bytes, the same on all gateways. It admits them only while the"
              + " network file lists no gateway's key.")
  private @Nullable Path keyFile;

  @Option(
      names = "--gateway-daily-megabytes",
      paramLabel = "N",
      description = "The most that the gateway sends and receives in a UTC day. Default: no cap.")
  private @Nullable Integer dailyMegabytes;

  @Option(
      names = "--hub-queue-megabytes",
      paramLabel = "N",
      description = "The most that a hub's queues take of its disk. Default: ${DEFAULT-VALUE}.")
  private int queueMegabytes = (int) (GatewaySettings.DEFAULT_QUEUE_BYTES / BYTES_PER_MEGABYTE);

  GatewaySettings createSettings() throws IOException {
    return new GatewaySettings(
        listenAddress,
        peers,
        keyFile == null ? null : SecretOptions.readSecretFile(keyFile),
        dailyMegabytes == null ? null : dailyMegabytes * BYTES_PER_MEGABYTE,
        queueMegabytes * BYTES_PER_MEGABYTE);
  }

  /** Adds the transport to {@code loop}, and refuses options that can have no effect. */
  void attachTransport(EventLoop loop, GatewaySettings settings, Path directory, boolean listens)
      throws IOException {
    NetworkFile network = loop.getNode().getNetwork();
    boolean listsKeys = !network.getGatewayKeys().isEmpty();
    checkUsage(
        listsKeys
            || (settings.hasLinks() ? keyFile != null : keyFile == null && dailyMegabytes == null),
        "the network file lists no gateway's key, so a gateway needs --gateway-key-file, and"
            + " --gateway-listen or --gateway-peer");
    if (settings.hasLinks() && network.getDesign() == Design.BASELINE) {
      throw new RefusedException("a network with the baseline design has no gateways");
    }
    GatewayTransport transport = new GatewayTransport(loop, settings, directory);
    loop.addTransport(transport);
    InetSocketAddress address = transport.getListenAddress();
    if (address != null) {
      loop.getLog().logInfo("listening for gateways on " + SocketAddresses.format(address));
    } else if (listens) {
      throw new RefusedException(directory + " holds no hub, or the hub's code is revoked");
    }
    if ((settings.hasLinks() || dailyMegabytes != null) && !transport.isAdmitted()) {
      loop.getLog()
          .logWarning(
              "the network file does not list this node as a gateway; it needs a code from"
                  + " 'network enroll --gateway' that is not revoked");
    } else if (listsKeys && keyFile != null) {
      loop.getLog()
          .logInfo("the network file lists the gateways' keys, so the key file admits no gateway");
    }
  }
}
