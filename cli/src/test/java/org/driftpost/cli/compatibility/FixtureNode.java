package org.driftpost.cli.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.driftpost.core.Node;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.channel.Messenger;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecureRandomSource;
import org.driftpost.host.storage.StoreFiles;

/** A data directory, opened at a fixed time and not as a restore, so that nothing is dropped. */
final class FixtureNode implements Closeable {
  static final String PASSPHRASE = "fixture passphrase \u00e9";

  private record FixedClock(long wallMillis) implements Clock {
    @Override
    public long getWallMillis() {
      return wallMillis;
    }

    @Override
    public long getMonotonicMillis() {
      return 0;
    }
  }

  final Node node;
  private final StoreFiles store;

  FixtureNode(Path path, long wallMillis) throws IOException {
    store = DataDirectory.find(path).openStore(() -> PASSPHRASE.getBytes(UTF_8));
    node =
        Node.open(
            new Platform(
                store.getStorage(),
                new FixedClock(wallMillis),
                new SecureRandomSource(),
                NodeListener.NONE));
  }

  static void copyRelease(Path release, Path root) throws IOException {
    try (Stream<Path> files = Files.walk(release)) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, root.resolve(release.relativize(file)));
      }
    }
  }

  /** Opens a node of the release in {@code root}, a minute after it was written. */
  static FixtureNode openCopy(Path root, String name) throws IOException {
    long wallMillis = Long.parseLong(Files.readString(root.resolve("wall-millis.txt")).strip());
    return new FixtureNode(root.resolve(name), wallMillis + 60_000);
  }

  void sendText(String name, String text) {
    node.getMessenger().send(name, text.getBytes(UTF_8), Envelope.MAX_TTL_SECONDS, text);
  }

  List<String> receiveTexts() {
    return node.getMessenger().receive(100).stream()
        .map(message -> new String(message.text(), UTF_8))
        .toList();
  }

  /** Returns one line for each thing that the node stores. The fixtures fix this format. */
  List<String> describeContent() {
    List<String> lines = new ArrayList<>();
    NodeStatus status = node.getStatus();
    lines.add(
        formatLine(
            "node",
            status.role(),
            status.networkSerialNumber(),
            status.currentZone(),
            status.homeZone(),
            status.capacityBytes(),
            status.damagedRegionCount()));
    Messenger messenger = node.getMessenger();
    messenger
        .listContacts()
        .forEach(
            contact ->
                lines.add(
                    formatLine(
                        "contact", contact.name(), contact.state(), contact.safetyNumber())));
    messenger
        .listInbox(null, 100)
        .forEach(
            message ->
                lines.add(
                    formatLine(
                        "inbox",
                        message.id(),
                        message.from(),
                        new String(message.text(), UTF_8),
                        message.createdSeconds(),
                        message.expirySeconds())));
    messenger
        .listOutbox(null, 100)
        .forEach(
            message ->
                lines.add(
                    formatLine(
                        "outbox",
                        message.id(),
                        message.to(),
                        new String(message.text(), UTF_8),
                        message.state(),
                        message.expirySeconds())));
    node.forEachEnvelope(
        (address, zone, count) -> lines.add(formatLine("envelope", address, zone, count)));
    Collections.sort(lines);
    return lines;
  }

  @Override
  public void close() throws IOException {
    try (store) {
      node.close();
    }
  }

  private static String formatLine(Object... fields) {
    return Arrays.toString(fields);
  }
}
