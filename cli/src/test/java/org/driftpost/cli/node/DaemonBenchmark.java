package org.driftpost.cli.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.driftpost.cli.demo.DaemonProcess;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.SecureRandomSource;

/**
 * Fills an 8 MB relay through real encounters, then measures its start and the latency of sends
 * during encounters with phones. Every daemon has a 64 MB heap. journal/feature-speed.md has the
 * command.
 */
public final class DaemonBenchmark {
  private static final int PHONE_COUNT = 4;
  private static final int MESSAGES_PER_PHONE = 8000;
  private static final int CONTACT_COUNT = 40;
  private static final int SAMPLE_COUNT = 1000;
  private static final int SAMPLE_INTERVAL_MILLIS = 5;

  private DaemonBenchmark() {}

  public static void main(String[] args) throws Exception {
    Path root = Files.createTempDirectory("driftpost-benchmark-");
    List<DaemonProcess> phones = new ArrayList<>();
    try {
      for (int i = 0; i < PHONE_COUNT; i++) {
        phones.add(startDaemon(createNode(root.resolve("phone" + i), Role.PHONE)));
      }
      Path relay = createNode(root.resolve("relay"), Role.RELAY);
      fillRelay(relay, phones);
      for (int run = 0; run < 5; run++) {
        long startNanos = System.nanoTime();
        try (DaemonProcess daemon = startDaemon(relay)) {
          daemon.getStatus();
          System.out.println(
              "start to first answer: " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
        }
      }
      try (DaemonProcess daemon = startDaemon(relay)) {
        daemon.getStatus();
        measureSends("idle", daemon);
        measureSendsDuringEncounters(daemon, phones);
      }

    } finally {
      phones.forEach(DaemonProcess::close);
      PrivateFiles.deleteTree(root);
    }
  }

  private static Path createNode(Path path, Role role) throws IOException {
    boolean phone = role == Role.PHONE;
    HostedNode.create(
        path,
        null,
        role,
        phone ? 32_000_000 : 8_000_000,
        NetworkFile.getAdHoc(),
        node -> {
          for (int i = 0; i < CONTACT_COUNT; i++) {
            node.getMessenger()
                .importChannel("c" + i, new SecureRandomSource().nextBytes(32), true, 0);
          }
          for (int i = 0; phone && i < MESSAGES_PER_PHONE; i++) {
            node.getMessenger()
                .send("c" + i % CONTACT_COUNT, new byte[Messenger.MAX_MESSAGE_BYTES], 86_400, null);
          }
        });
    return path;
  }

  private static DaemonProcess startDaemon(Path path) throws IOException {
    return new DaemonProcess(path, Path.of(path + ".log"));
  }

  private static void fillRelay(Path relay, List<DaemonProcess> phones) throws IOException {
    try (DaemonProcess daemon = startDaemon(relay)) {
      JsonNode status = daemon.getStatus();
      for (int previousCount = -1; status.path("envelope_count").asInt() > previousCount; ) {
        previousCount = status.path("envelope_count").asInt();
        for (DaemonProcess phone : phones) {
          phone.meetPeer(daemon.getListenAddress());
        }
        status = daemon.getStatus();
      }
      System.out.println(
          "relay: "
              + status.path("envelope_count")
              + " envelopes, "
              + status.path("disk_bytes")
              + " bytes on disk");
    }
  }

  private static void measureSendsDuringEncounters(DaemonProcess relay, List<DaemonProcess> phones)
      throws Exception {
    String address = relay.getListenAddress();
    AtomicBoolean running = new AtomicBoolean(true);
    List<CompletableFuture<Void>> visitors = new ArrayList<>();
    for (DaemonProcess phone : phones) {
      visitors.add(
          CompletableFuture.runAsync(
              () -> visitRepeatedly(phone, address, running), task -> new Thread(task).start()));
    }
    try {
      measureSends("during encounters", relay);
    } finally {
      running.set(false);
      visitors.forEach(CompletableFuture::join);
    }
    JsonNode counters = relay.getStatus().path("counters");
    System.out.println(
        counters.path("encounters")
            + " encounters, "
            + counters.path("frames_sent")
            + " frames sent");
  }

  private static void visitRepeatedly(DaemonProcess phone, String address, AtomicBoolean running) {
    try {
      while (running.get()) {
        phone.meetPeer(address);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Alternates sends with plain syncs of the same size, so that both meet the same disk load. */
  private static void measureSends(String label, DaemonProcess daemon) throws Exception {
    ObjectNode message = Json.createObject().put("to", "c0").put("text", "x".repeat(230));
    double[] sendMillis = new double[SAMPLE_COUNT];
    double[] syncMillis = new double[SAMPLE_COUNT];
    Path file = daemon.getDirectory().getPath().resolveSibling("sync");
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      for (int i = 0; i < SAMPLE_COUNT; i++) {
        sendMillis[i] = measureMillis(() -> daemon.execute(Route.SEND_MESSAGE, message));
        syncMillis[i] =
            measureMillis(
                () -> {
                  int length = channel.write(ByteBuffer.allocate(700));
                  channel.force(false);
                  return length;
                });
      }
    }
    printPercentiles("send, " + label, sendMillis);
    printPercentiles("append and fdatasync, " + label, syncMillis);
  }

  private static double measureMillis(Callable<?> operation) throws Exception {
    Thread.sleep(SAMPLE_INTERVAL_MILLIS);
    long startNanos = System.nanoTime();
    operation.call();
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private static void printPercentiles(String label, double[] millis) {
    Arrays.sort(millis);
    System.out.printf(
        Locale.ROOT,
        "%s: median %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
        label,
        millis[SAMPLE_COUNT / 2],
        millis[SAMPLE_COUNT * 99 / 100],
        millis[SAMPLE_COUNT - 1]);
  }
}
