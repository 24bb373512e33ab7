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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.driftpost.core.Node;
import org.driftpost.core.NodeStatus;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.EnrollmentStatus;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.host.storage.Backup;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.KeyWrapper;
import org.driftpost.host.storage.SecureRandomSource;
import org.driftpost.host.storage.StoreFiles;
import org.driftpost.host.storage.StoredNode;

/** A data directory, opened at a fixed time and not as a restore, so that nothing is dropped. */
final class FixtureNode implements Closeable {
  static final String PASSPHRASE = "fixture passphrase \u00e9";

  private static final long PHONE_STORAGE_BYTES = 1_000_000;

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
    this(path, new FixedClock(wallMillis));
  }

  FixtureNode(Path path, Clock clock) throws IOException {
    store = openStore(path);
    node =
        Node.open(
            new Platform(store.getStorage(), clock, new SecureRandomSource(), NodeListener.NONE));
  }

  private static StoreFiles openStore(Path path) throws IOException {
    return DataDirectory.find(path)
        .openStore(KeyWrapper.fromSecret(() -> PASSPHRASE.getBytes(UTF_8)));
  }

  /** Opens a node up to that commit, and returns false if its opening has fewer. */
  static boolean killAfterCommits(Path root, String name, int commitCount) throws IOException {
    AtomicInteger remainingCount = new AtomicInteger(commitCount);
    NodeListener killer =
        new NodeListener() {
          @Override
          public void onCommitted() {
            if (remainingCount.decrementAndGet() == 0) {
              throw new StorageException("killed", null);
            }
          }
        };
    try (StoreFiles files = openStore(root.resolve(name))) {
      Clock clock = new FixedClock(readOpeningMillis(root));
      Node.open(new Platform(files.getStorage(), clock, new SecureRandomSource(), killer));
      return false;
    } catch (StorageException killed) {
      return true;
    }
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
    return new FixtureNode(root.resolve(name), readOpeningMillis(root));
  }

  /** Creates a phone from {@code code}, at the time of {@link #openCopy}. */
  static FixtureNode create(Path root, String name, EnrollmentCode code) throws IOException {
    StoredNode.create(
        root.resolve(name),
        null,
        new FixedClock(readOpeningMillis(root)),
        Role.PHONE,
        PHONE_STORAGE_BYTES,
        code.getNetwork(),
        node -> node.enroll(code));
    return openCopy(root, name);
  }

  static long readOpeningMillis(Path root) throws IOException {
    return Long.parseLong(Files.readString(root.resolve("wall-millis.txt")).strip()) + 60_000;
  }

  /** Sends {@code text}, which is also the idempotency key, and returns the message's ID. */
  long sendText(String name, String text) {
    return node.getMessenger().send(name, text.getBytes(UTF_8), Envelope.MAX_TTL_SECONDS, text);
  }

  byte[] createArchive() throws IOException {
    return Backup.createArchive(store);
  }

  long getContactId(String name) {
    return node.getMessenger().listContacts().stream()
        .filter(contact -> contact.name().equals(name))
        .findFirst()
        .orElseThrow()
        .id();
  }

  List<String> receiveTexts() {
    return node.getMessenger().receive(100).stream()
        .map(message -> new String(message.text(), UTF_8))
        .toList();
  }

  List<String> listInboxTexts() {
    return node.getMessenger().listInbox(null, 100).stream()
        .map(message -> new String(message.text(), UTF_8))
        .sorted()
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
    lines.addAll(describeOptionalContent(status.enrollment()));
    Collections.sort(lines);
    return lines;
  }

  /** Returns the lines for what a store of release 0.1.0 cannot hold. */
  private List<String> describeOptionalContent(EnrollmentStatus enrollment) {
    List<String> lines = new ArrayList<>();
    if (enrollment.state() == EnrollmentStatus.State.ENROLLED) {
      lines.add(
          formatLine(
              "enrollment", enrollment.village(), enrollment.zone(), enrollment.keyGeneration()));
    }
    Messenger messenger = node.getMessenger();
    for (Contact contact : messenger.listContacts()) {
      Contact.Group group = contact.group();
      if (group != null) {
        lines.add(
            formatLine(
                "group", contact.name(), group.announceOnly(), group.owned(), group.memberIds()));
      }
      byte[] draft = messenger.getDraft(contact.id());
      if (draft.length > 0) {
        lines.add(formatLine("draft", contact.name(), new String(draft, UTF_8)));
      }
    }
    return lines;
  }

  @Override
  public void close() throws IOException {
    try (store) {
      node.close();
    }
  }

  static String formatLine(Object... fields) {
    return Arrays.toString(fields);
  }
}
