package org.driftpost.cli.benchmark;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.driftpost.core.Node;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.gateway.GatewaySettings;
import org.driftpost.host.gateway.GatewayTransport;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.PhoneProfile;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;

/**
 * Hubs in processes of their own, each behind a proxy or not, and a gateway for each zone. A
 * gateway has a daemon's store, event loop and transport, but all share this process.
 */
final class GatewayCluster implements Closeable {
  private static final byte[] SIGNING_KEY = new SeededRandom(1).nextBytes(32);
  private static final int FIRST_HUB_NUMBER = 100_000;
  private static final int PROXY_PORT_OFFSET = 2;

  final List<HubProcess> hubs = new ArrayList<>();
  final List<ShapingProxy> proxies = new ArrayList<>();
  final List<RunningGateway> gateways;
  private final NetworkFile network;

  /** Its index is its zone, and its holder number. */
  record RunningGateway(HostedNode host, EventLoop loop, Path directory) {
    <T> T call(Function<Node, T> action) {
      try {
        return loop.call(() -> action.apply(host.getNode()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    long getGauge(String name) {
      return call(node -> loop.getGauges().getOrDefault(name, 0L));
    }

    void connect(Long dailyCapBytes) throws IOException {
      GatewaySettings settings = GatewaySettings.createForUplink(dailyCapBytes);
      loop.addTransport(loop.call(() -> new GatewayTransport(loop, settings, directory)));
      loop.wakeUp();
    }
  }

  /** Uses four ports from {@code firstPort}. A null {@code shape} omits the proxies. */
  GatewayCluster(
      Path directory,
      int firstPort,
      int hubCount,
      ShapingProxy.Shape shape,
      int gatewayCount,
      IntFunction<NodeListener> listeners)
      throws Exception {
    NetworkBuilder builder = TestNetwork.createBuilder(gatewayCount);
    IntStream.range(0, gatewayCount)
        .forEach(index -> builder.addGateway(index).addGatewayKey(createHolder(index)));
    for (int index = 0; index < hubCount; index++) {
      int port = firstPort + index + (shape == null ? 0 : PROXY_PORT_OFFSET);
      builder.putHub("hub" + index, "127.0.0.1", port, FIRST_HUB_NUMBER + index);
      if (shape != null) {
        proxies.add(new ShapingProxy(port, firstPort + index, shape));
      }
    }
    network = builder.build();
    KeyAuthority authority = new KeyAuthority(SIGNING_KEY, network);
    Files.createDirectories(directory);
    for (int index = 0; index < hubCount; index++) {
      EnrollmentCode code = authority.issueCode(KeyHolder.createForHub(FIRST_HUB_NUMBER + index));
      hubs.add(new HubProcess(directory.resolve("hub" + index), firstPort + index, code));
    }
    gateways =
        IntStream.range(0, gatewayCount)
            .parallel()
            .mapToObj(
                index ->
                    startGateway(
                        directory.resolve("gateway" + index),
                        index,
                        authority.issueCode(createHolder(index)),
                        listeners.apply(index)))
            .toList();
  }

  private static KeyHolder createHolder(int index) {
    return new KeyHolder(index, KeyHolder.Kind.COURIER, List.of(TestNetwork.getPosition(index)));
  }

  private RunningGateway startGateway(
      Path path, int index, EnrollmentCode code, NodeListener listener) {
    try {
      DataDirectory directory =
          HostedNode.create(path, null, Role.PHONE, 32_000_000, network, node -> node.enroll(code));
      HostedNode host = HostedNode.tryOpen(directory, SecretSource.NONE, listener);
      host.getNode().setPosition(TestNetwork.getPosition(index));
      host.getNode().setStationary(true);
      DaemonLog log =
          new DaemonLog(new PrintWriter(Files.newBufferedWriter(Path.of(path + ".log"))));
      EventLoop loop = new EventLoop(host.getNode(), host.getClock(), log);
      loop.addPeriodicTask(PhoneProfile.MAINTENANCE_PERIOD_MILLIS, Node::runDueTasks);
      loop.start();
      return new RunningGateway(host, loop, path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the next network file, in which the gateway {@code index} is revoked. */
  NetworkFile createRevocation(int index) {
    NetworkBuilder builder = NetworkBuilder.startUpdate(SIGNING_KEY, network);
    IntStream.range(0, gateways.size()).forEach(each -> builder.addGatewayKey(createHolder(each)));
    return builder.revokeCertificate(index).build();
  }

  void connectGateways() throws IOException {
    for (RunningGateway gateway : gateways) {
      gateway.connect(null);
    }
  }

  @Override
  public void close() throws IOException {
    for (RunningGateway gateway : gateways) {
      gateway.loop().close();
      gateway.host().close();
    }
    for (ShapingProxy proxy : proxies) {
      proxy.close();
    }
    hubs.forEach(HubProcess::close);
  }
}
