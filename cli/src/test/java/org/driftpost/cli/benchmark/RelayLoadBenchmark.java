package org.driftpost.cli.benchmark;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.driftpost.cli.Main;
import org.driftpost.core.Node;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecureRandomSource;
import org.driftpost.replay.engine.NativeCrypto;

/**
 * Loads a real relay daemon of 8 MB on loopback. Each visit is a new phone that uploads 2,000
 * copies, and downloads what the relay streams. Arguments: {@code DIRECTORY UDP_PORT
 * [DAEMON_JVM_OPTION...]}.
 */
public final class RelayLoadBenchmark {
  private static final int VISITOR_COUNT = 8;
  private static final int INTERVAL_COUNT = 3;
  private static final int INTERVAL_MILLIS = 10_000;
  private static final int IDLE_MILLIS = 300;
  private static final Clock CLOCK =
      new Clock() {
        @Override
        public long getWallMillis() {
          return System.currentTimeMillis();
        }

        @Override
        public long getMonotonicMillis() {
          return System.nanoTime() / 1_000_000;
        }
      };

  private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
  private final AtomicLong frameBytes = new AtomicLong();
  private final InetSocketAddress relayAddress;
  private volatile boolean stopped;

  private RelayLoadBenchmark(int port) {
    relayAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  public static void main(String[] arguments) throws Exception {
    NativeCrypto.install();
    RelayLoadBenchmark benchmark = new RelayLoadBenchmark(Integer.parseInt(arguments[1]));
    List<String> jvmOptions = List.of(arguments).subList(2, arguments.length);
    Process relay = benchmark.startRelay(Path.of(arguments[0], "relay"), jvmOptions);
    ExecutorService threads = Executors.newFixedThreadPool(VISITOR_COUNT);
    try {
      List<Future<Boolean>> visitors =
          LongStream.range(0, VISITOR_COUNT)
              .mapToObj(seed -> threads.submit(() -> benchmark.visitUntilStopped(seed)))
              .toList();
      for (int interval = 0; interval < INTERVAL_COUNT; interval++) {
        benchmark.printInterval(relay);
      }
      benchmark.stopped = true;
      for (Future<Boolean> visitor : visitors) {
        visitor.get();
      }
    } finally {
      threads.shutdown();
      relay.destroyForcibly().waitFor();
    }
  }

  private Process startRelay(Path directory, List<String> jvmOptions) throws Exception {
    HostedNode.create(
        directory,
        null,
        Role.RELAY,
        8_000_000,
        network.file,
        node -> node.setPosition(TestNetwork.getPosition(0)));
    ProcessBuilder builder = new ProcessBuilder("java", "-XX:+UseSerialGC", "-Xmx64m");
    builder.command().addAll(jvmOptions);
    builder
        .command()
        .addAll(
            List.of(
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "run",
                "--exit-with-stdin",
                "--data-dir=" + directory,
                "--api=127.0.0.1:0",
                "--listen=127.0.0.1:" + relayAddress.getPort(),
                "--discovery-port=0"));
    Process relay = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    while (relay.isAlive() && DataDirectory.find(directory).readApiAddress() == null) {
      Thread.sleep(100);
    }
    return relay;
  }

  private void printInterval(Process relay) throws IOException, InterruptedException {
    long startNanos = getCpuNanos(relay);
    frameBytes.set(0);
    Thread.sleep(INTERVAL_MILLIS);
    System.out.printf(
        "%.1f MB/s, %.1f MB per CPU second of the relay, %s%n",
        frameBytes.get() / 1e3 / INTERVAL_MILLIS,
        frameBytes.get() * 1e3 / (getCpuNanos(relay) - startNanos),
        Files.readAllLines(Path.of("/proc/" + relay.pid() + "/status")).stream()
            .filter(line -> line.startsWith("VmRSS"))
            .findFirst()
            .orElseThrow());
  }

  private static long getCpuNanos(Process process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }

  private boolean visitUntilStopped(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    while (!stopped) {
      try (DatagramSocket socket = new DatagramSocket(0, relayAddress.getAddress())) {
        socket.connect(relayAddress);
        socket.setSoTimeout(5);
        runVisit(createVisitor(random).startEncounter(TestLink.WIFI), socket);
      }
    }
    return true;
  }

  private Node createVisitor(SplittableRandom random) {
    Platform platform =
        new Platform(new MemoryStorage(), CLOCK, new SecureRandomSource(), NodeListener.NONE);
    Node phone = Node.create(platform, Role.PHONE, 32_000_000, network.file);
    synchronized (network) {
      phone.enroll(network.issueVillageCode(0));
    }
    phone.setPosition(TestNetwork.getPosition(0));
    phone.setStationary(true);
    CopyInjector injector = new CopyInjector(phone);
    long nowSeconds = CLOCK.getWallMillis() / 1000;
    for (int copy = 0; copy < 2000; copy++) {
      injector.storeCopy(CopyInjector.createEnvelope(random, nowSeconds, network.getZone(0)), 1);
    }
    return phone;
  }

  private void runVisit(Encounter encounter, DatagramSocket socket) throws IOException {
    byte[] frame = new byte[2048];
    long lastFrameMillis = CLOCK.getMonotonicMillis();
    while (!encounter.isClosed()
        && !(encounter.isIdle() && CLOCK.getMonotonicMillis() - lastFrameMillis > IDLE_MILLIS)) {
      if (encounter.getDeadlineMillis() <= CLOCK.getMonotonicMillis()) {
        encounter.handleTimeout();
      }
      for (int length; (length = encounter.pollTransmit(frame)) > 0; ) {
        socket.send(new DatagramPacket(frame, length));
        frameBytes.addAndGet(length);
      }
      try {
        DatagramPacket packet = new DatagramPacket(frame, frame.length);
        socket.receive(packet);
        frameBytes.addAndGet(packet.getLength());
        encounter.handleFrame(frame, packet.getLength());
        lastFrameMillis = CLOCK.getMonotonicMillis();
      } catch (SocketTimeoutException expected) {
        // The loop checks the deadlines.
      }
    }
    encounter.close();
  }
}
