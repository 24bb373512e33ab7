package org.driftpost.daemon.serial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;

/** A real node and event loop whose only link is a serial port. Its one contact is "peer". */
final class RadioNode implements Closeable {
  /** The fastest common LoRa setting, which keeps the tests short. */
  static final Modulation MODULATION = new Modulation.Lora(500_000, 7, 5);

  private static final int TIMEOUT_SECONDS = 120;

  final StringWriter log = new StringWriter();
  private final HostedNode host;
  private final EventLoop loop;

  /** Creates the node, unless {@code directory} exists. */
  RadioNode(Path directory, Path device, RadioSettings.Protocol protocol, boolean initiator)
      throws IOException {
    if (!Files.exists(directory)) {
      HostedNode.create(
          directory,
          null,
          Role.PHONE,
          1_000_000,
          NetworkFile.getAdHoc(),
          node -> node.getMessenger().importChannel("peer", new byte[32], initiator, 0));
    }
    host = HostedNode.tryOpen(DataDirectory.find(directory), SecretSource.NONE, NodeListener.NONE);
    loop = new EventLoop(host.getNode(), host.getClock(), new DaemonLog(new PrintWriter(log)));
    RadioSettings settings =
        new RadioSettings(device, protocol, 115_200, MODULATION, 915_000_000L, 14, 100.0);
    loop.addTransport(new SerialTransport(loop, settings, directory));
    loop.start();
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.call()) {
      assertThat(deadlineNanos - System.nanoTime()).as("the time left to wait").isPositive();
      Thread.sleep(20);
    }
  }

  void send(String text) throws IOException {
    loop.call(() -> host.getNode().getMessenger().send("peer", text.getBytes(UTF_8), 3600, null));
  }

  List<String> listInbox() throws IOException {
    return loop.call(() -> host.getNode().getMessenger().listInbox(null, 100)).stream()
        .map(message -> new String(message.text(), UTF_8))
        .toList();
  }

  long getGauge(String name) throws IOException {
    return loop.call(loop::getGauges).get(name);
  }

  @Override
  public void close() throws IOException {
    try (host) {
      loop.close();
    }
  }
}
