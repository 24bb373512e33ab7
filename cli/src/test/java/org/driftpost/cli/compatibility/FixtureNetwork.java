package org.driftpost.cli.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.cli.node.InProcessLink.runEncounter;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.api.StatedPosition;
import org.driftpost.host.storage.Backup;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.StoredNode;

/** The data directories of one village, each opened at its first use, on one settable clock. */
final class FixtureNetwork implements Clock, Closeable {
  private static final byte[] SECRET = FixtureNode.PASSPHRASE.getBytes(UTF_8);

  private final Path root;
  private final long startMillis;
  private final Map<String, FixtureNode> nodesByName = new LinkedHashMap<>();
  private long elapsedMillis;

  FixtureNetwork(Path root, long startMillis) {
    this.root = root;
    this.startMillis = startMillis;
  }

  @Override
  public long getWallMillis() {
    return startMillis + elapsedMillis;
  }

  @Override
  public long getMonotonicMillis() {
    return elapsedMillis;
  }

  void advanceHours(int hourCount) {
    elapsedMillis += hourCount * 3_600_000L;
  }

  FixtureNode getNode(String name) throws IOException {
    FixtureNode node = nodesByName.get(name);
    if (node == null) {
      node = new FixtureNode(root.resolve(name), this);
      nodesByName.put(name, node);
    }
    return node;
  }

  Messenger getMessenger(String name) throws IOException {
    return getNode(name).node.getMessenger();
  }

  /** Lets {@code visitor} meet each of the others in turn. */
  void visitNodes(String visitor, String... names) throws IOException {
    for (String name : names) {
      prepareNode(visitor);
      prepareNode(name);
      runEncounter(getNode(visitor).node, getNode(name).node);
    }
  }

  void exportBackup(String name) throws IOException {
    new Backup(getNode(name).createArchive()).writeFile(getBackupPath(name), SECRET);
  }

  /** Replaces the node by the backup that the fixture holds. */
  void restoreBackup(String name) throws IOException {
    FixtureNode previous = nodesByName.remove(name);
    if (previous != null) {
      previous.close();
    }
    PrivateFiles.deleteTree(root.resolve(name));
    Backup backup = Backup.readFile(getBackupPath(name), () -> SECRET);
    StoredNode.restore(root.resolve(name), null, this, backup);
  }

  @Override
  public void close() throws IOException {
    for (FixtureNode node : nodesByName.values()) {
      node.close();
    }
  }

  private Path getBackupPath(String name) {
    return root.resolve(name + ".backup");
  }

  private void prepareNode(String name) throws IOException {
    FixtureNode node = getNode(name);
    if (node.node.getStatus().role() == Role.PHONE) {
      StatedPosition.setPosition(node.node, -3.37, 36.68);
    }
    node.node.runDueTasks();
  }
}
