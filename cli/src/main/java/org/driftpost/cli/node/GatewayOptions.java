package org.driftpost.cli.node;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.cli.CommandSupport;
import org.driftpost.daemon.tcp.GatewaySettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code driftpost run} for TCP links between gateways. See docs/gateways.md. */
final class GatewayOptions extends CommandSupport {
  private static final long BYTES_PER_MEGABYTE = 1_000_000;

  @Option(
      names = "--gateway-listen",
      paramLabel = "HOST:PORT",
      description = "Accept TCP connections from other gateways on this address.")
  private @Nullable InetSocketAddress listenAddress;

  @Option(
      names = "--gateway-peer",
      paramLabel = "HOST:PORT",
      converter = Converters.RemoteAddress.class,
      description = "A gateway to stay connected to. Repeatable; one side is enough.")
  private final List<InetSocketAddress> peers = new ArrayList<>();

  @Option(
      names = "--gateway-key-file",
      paramLabel = "FILE",
      description = "A file of at least 16 random bytes, the same on all gateways.")
  private @Nullable Path keyFile;

  @Option(
      names = "--gateway-daily-megabytes",
      paramLabel = "N",
      description = "The most that the gateway sends and receives in a UTC day. Default: no cap.")
  private @Nullable Integer dailyMegabytes;

  /** Returns null if no gateway option is given. */
  @Nullable GatewaySettings createSettings() throws IOException {
    boolean linked = listenAddress != null || !peers.isEmpty();
    if (!linked && keyFile == null && dailyMegabytes == null) {
      return null;
    }
    checkUsage(
        linked && keyFile != null,
        "a gateway needs --gateway-key-file, and --gateway-listen or --gateway-peer");
    byte[] key = SecretOptions.readSecretFile(requireNonNull(keyFile));
    Long capBytes = dailyMegabytes == null ? null : dailyMegabytes * BYTES_PER_MEGABYTE;
    return new GatewaySettings(listenAddress, peers, key, capBytes);
  }
}
