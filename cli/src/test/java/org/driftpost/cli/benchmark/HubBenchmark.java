package org.driftpost.cli.benchmark;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.driftpost.cli.benchmark.GatewayCluster.RunningGateway;
import org.driftpost.cli.benchmark.ShapingProxy.Shape;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.crypto.ChaChaPoly;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;

/**
 * Loads real hub daemons on loopback, and fails unless every message arrives. Arguments: {@code
 * DIRECTORY FIRST_PORT} and one of {@code steady load faults saturation slow short backlog idle}.
 */
public final class HubBenchmark {
  private static final int GATEWAY_COUNT = 300;
  private static final int MESSAGES_PER_SECOND = 350;
  private static final int PHASE_SECONDS = 45;
  private static final long FAULT_START_MILLIS = 5000;
  private static final long FAULT_MILLIS = 35_000;

  private static final int COPIES_PACKET_BYTES = 1130;
  private static final int OUTCOMES_PACKET_BYTES = 106;

  private final Path directory;
  private final int firstPort;
  private final MessageLoad messages = new MessageLoad();
  private final CopyLoad copies = new CopyLoad();

  private interface Step {
    void run() throws Exception;
  }

  private HubBenchmark(Path directory, int firstPort) {
    this.directory = directory;
    this.firstPort = firstPort;
  }

  public static void main(String[] arguments) throws Exception {
    HubBenchmark benchmark =
        new HubBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    switch (arguments[2]) {
      case "steady" -> benchmark.measureLoad(false);
      case "load" -> benchmark.measureLoad(true);
      case "faults" -> benchmark.measureFaults();
      case "saturation" -> benchmark.measureSaturation();
      case "slow" -> benchmark.measureBacklog(new Shape(300, 6000, 0), 400, null);
      case "short" -> benchmark.measureBacklog(new Shape(300, 300, 20_000), 400, null);
      case "backlog" -> benchmark.measureBacklog(null, 15_000, 100_000_000L);
      case "idle" -> benchmark.measureIdleLink();
      default -> throw new IllegalArgumentException("unknown case " + arguments[2]);
    }
  }

  private GatewayCluster startRegion(Shape shape) throws Exception {
    GatewayCluster cluster =
        new GatewayCluster(
            directory, firstPort, 2, shape, GATEWAY_COUNT, zone -> messages.listener);
    messages.addChannels(cluster.gateways);
    cluster.connectGateways();
    awaitConnections(cluster, GATEWAY_COUNT);
    messages.run("warm-up", MESSAGES_PER_SECOND, PHASE_SECONDS / 2);
    System.out.printf(
        "until now: %d packets through the first hub, and %.0f s of CPU in the gateways' process%n",
        cluster.hubs.get(0).getGauge("hub_delivered_packets"),
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3);
    return cluster;
  }

  private void measureLoad(boolean withAbuse) throws Exception {
    try (GatewayCluster cluster = startRegion(null)) {
      double startSeconds = sumCpuSeconds(cluster);
      messages.run("no fault", MESSAGES_PER_SECOND, PHASE_SECONDS);
      System.out.printf(
          "both hubs together: %.2f cores%n",
          (sumCpuSeconds(cluster) - startSeconds) / PHASE_SECONDS);
      if (withAbuse) {
        measureAbuse(cluster);
      }
      printMemory(cluster);
    }
  }

  private void measureAbuse(GatewayCluster cluster) throws Exception {
    runPhase("strangers", () -> sendRandomBytes(cluster.hubs.get(0).port), () -> {});
    // The last gateway has the fewest channels. Its copies are for the ten busiest.
    RunningGateway flooder = cluster.gateways.get(GATEWAY_COUNT - 1);
    runPhase(
        "one gateway floods",
        () -> copies.addCopies(flooder, 100_000, () -> ThreadLocalRandom.current().nextInt(10)),
        () -> {});
    measureRevocation(cluster);
  }

  private void measureFaults() throws Exception {
    try (GatewayCluster cluster = startRegion(Shape.NONE)) {
      messages.run("no fault", MESSAGES_PER_SECOND, PHASE_SECONDS);
      // A gateway stays with the hub that last worked, so each fault hits the hub that has the
      // load.
      HubProcess first = cluster.hubs.get(0);
      HubProcess second = cluster.hubs.get(1);
      runPhase("hub killed", first::close, first::start);
      awaitConnections(cluster, GATEWAY_COUNT);
      runPhase("hub paused", () -> second.sendSignal("STOP"), () -> second.sendSignal("CONT"));
      awaitConnections(cluster, GATEWAY_COUNT);
      ShapingProxy proxy = cluster.proxies.get(0);
      runPhase("hub cut off in silence", () -> proxy.silent = true, () -> proxy.silent = false);
      awaitConnections(cluster, GATEWAY_COUNT);
      Step replaceDisk =
          () -> {
            second.close();
            second.deleteDisk();
            second.start();
          };
      runPhase("hub returns with an empty disk", replaceDisk, () -> {});
      printMemory(cluster);
    }
  }

  private void runPhase(String name, Step startFault, Step endFault) throws Exception {
    Callable<Boolean> fault =
        () -> {
          Thread.sleep(FAULT_START_MILLIS);
          startFault.run();
          Thread.sleep(FAULT_MILLIS);
          endFault.run();
          return true;
        };
    FutureTask<Boolean> task = new FutureTask<>(fault);
    new Thread(task).start();
    messages.run(name, MESSAGES_PER_SECOND, PHASE_SECONDS);
    task.get();
  }

  /** Every second connection starts with a plausible length, and so reaches the cipher. */
  private static void sendRandomBytes(int port) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    long maxNanos = 0;
    int count = 2000;
    for (int attempt = 0; attempt < count; attempt++) {
      byte[] bytes = new byte[300];
      random.nextBytes(bytes);
      bytes[0] = attempt % 2 == 0 ? 0 : bytes[0];
      long startNanos = System.nanoTime();
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
        socket.getOutputStream().write(bytes);
        if (socket.getInputStream().read() >= 0) {
          throw new AssertionError("the hub has answered a stranger");
        }
      } catch (SocketException reset) {
        // Also a refusal.
      }
      maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
    }
    System.out.printf("%d strangers refused, the slowest in %.2f s%n", count, maxNanos / 1e9);
  }

  private static void measureRevocation(GatewayCluster cluster) throws Exception {
    NetworkFile update = cluster.createRevocation(0);
    long startNanos = System.nanoTime();
    cluster
        .gateways
        .get(1)
        .call(
            node -> {
              node.updateNetwork(update);
              return true;
            });
    TestNode.waitUntil(
        "the refusal", () -> cluster.gateways.get(0).getGauge("gateway_connections") == 0);
    double refusalSeconds = (System.nanoTime() - startNanos) / 1e9;
    for (RunningGateway gateway : cluster.gateways.subList(1, GATEWAY_COUNT)) {
      TestNode.waitUntil("the update", () -> gateway.call(node -> node.getNetwork() == update));
    }
    System.out.printf(
        "revocation: both hubs refuse after %.2f s, and all others have the file of %d bytes after %.2f s%n",
        refusalSeconds, update.getEncodedLength(), (System.nanoTime() - startNanos) / 1e9);
    awaitConnections(cluster, GATEWAY_COUNT - 1);
  }

  private void measureSaturation() throws Exception {
    int gatewayCount = 32;
    int copyCount = 60_000;
    try (GatewayCluster cluster =
        new GatewayCluster(directory, firstPort, 1, null, gatewayCount, copies::createListener)) {
      IntStream.range(0, gatewayCount)
          .parallel()
          .forEach(
              index ->
                  copies.addCopies(
                      cluster.gateways.get(index),
                      copyCount,
                      () ->
                          (index + ThreadLocalRandom.current().nextInt(1, gatewayCount))
                              % gatewayCount));
      double startSeconds = sumCpuSeconds(cluster);
      cluster.connectGateways();
      double seconds = copies.awaitArrivals();
      double totalCount = (double) gatewayCount * copyCount;
      System.out.printf(
          "%.0f copies in %.1f s: %.0f a second, %.0f for each CPU second of the hub, in %d packets; %d dropped%n",
          totalCount,
          seconds,
          totalCount / seconds,
          totalCount / (sumCpuSeconds(cluster) - startSeconds),
          cluster.hubs.get(0).getGauge("hub_delivered_packets"),
          cluster.hubs.get(0).getGauge("hub_dropped_packets"));
      printMemory(cluster);
    }
    measureRoofline();
  }

  /** Times what a hub must do for a packet of eight copies and for their outcomes, by itself. */
  private void measureRoofline() throws IOException {
    int count = 200_000;
    byte[] key = new byte[32];
    byte[] buffer = new byte[COPIES_PACKET_BYTES];
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    for (int i = 0; i < 2 * count; i++) {
      int length = i % 2 == 0 ? COPIES_PACKET_BYTES : OUTCOMES_PACKET_BYTES;
      // Opening costs as much as sealing.
      ChaChaPoly.seal(key, 2L * i, key, buffer, length);
      ChaChaPoly.seal(key, 2L * i + 1, key, buffer, length);
    }
    long cipherNanos = threads.getCurrentThreadCpuTime() - startNanos;
    try (FileChannel file = FileChannel.open(directory.resolve("roofline"), CREATE, READ, WRITE)) {
      for (int i = 0; i < 2 * count; i++) {
        int length = i % 2 == 0 ? COPIES_PACKET_BYTES : OUTCOMES_PACKET_BYTES;
        file.write(ByteBuffer.wrap(buffer, 0, length));
        file.read(ByteBuffer.wrap(buffer, 0, length), file.position() - length);
      }
    }
    long totalNanos = threads.getCurrentThreadCpuTime() - startNanos;
    System.out.printf(
        "roofline in copies for each CPU second: cipher %.0f, disk %.0f, both %.0f%n",
        8e9 * count / cipherNanos,
        8e9 * count / (totalNanos - cipherNanos),
        8e9 * count / totalNanos);
  }

  /** Both gateways' links have {@code shape}. */
  private void measureBacklog(Shape shape, int copyCount, Long dailyCapBytes) throws Exception {
    try (GatewayCluster cluster =
        new GatewayCluster(directory, firstPort, 2, shape, 2, copies::createListener)) {
      RunningGateway source = cluster.gateways.get(0);
      copies.addCopies(source, copyCount, () -> 1);
      source.connect(dailyCapBytes);
      cluster.gateways.get(1).connect(null);
      System.out.printf(
          "%d copies of %d bytes in %.1f s, %d after a later deadline; the source counts %d bytes%n",
          copyCount,
          copies.payloadBytes.get(),
          copies.awaitArrivals(),
          copies.inversionCount.get(),
          source.getGauge("gateway_bytes_today"));
    }
  }

  private void measureIdleLink() throws Exception {
    int seconds = 540;
    try (GatewayCluster cluster =
        new GatewayCluster(directory, firstPort, 2, null, 2, zone -> NodeListener.NONE)) {
      cluster.connectGateways();
      awaitConnections(cluster, 2);
      Thread.sleep(FAULT_START_MILLIS);
      long startBytes = cluster.gateways.get(0).getGauge("gateway_bytes_today");
      Thread.sleep(seconds * 1000L);
      long bytes = cluster.gateways.get(0).getGauge("gateway_bytes_today") - startBytes;
      System.out.printf("idle links to two hubs: %d bytes a day%n", bytes * 86_400 / seconds);
    }
  }

  private static void awaitConnections(GatewayCluster cluster, int count) throws Exception {
    for (HubProcess hub : cluster.hubs) {
      TestNode.waitUntil("the connections", () -> hub.getGauge("hub_gateways") == count);
    }
  }

  private static double sumCpuSeconds(GatewayCluster cluster) {
    return cluster.hubs.stream().mapToDouble(HubProcess::getCpuSeconds).sum();
  }

  private static void printMemory(GatewayCluster cluster) throws IOException {
    for (HubProcess hub : cluster.hubs) {
      System.out.printf("a hub's peak: %d MB resident%n", hub.getPeakResidentMegabytes());
    }
  }
}
