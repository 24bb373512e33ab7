package org.driftpost.daemon.host;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.driftpost.core.Node;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.host.storage.Backup;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.KeyWrapper;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.host.storage.StoreFiles;
import org.driftpost.host.storage.StoredNode;
import org.jspecify.annotations.Nullable;

/** A {@link StoredNode} with the operating system's clocks and a passphrase. Not thread-safe. */
public final class HostedNode implements Closeable {
  private final StoredNode storedNode;
  private final HostClock clock;

  private HostedNode(StoredNode storedNode, HostClock clock) {
    this.storedNode = storedNode;
    this.clock = clock;
  }

  /**
   * Creates a data directory with a new identity, encrypted if {@code secret} is given. If {@code
   * setUp} throws, no node is left behind.
   */
  public static DataDirectory create(
      Path path,
      byte @Nullable [] secret,
      Role role,
      long storageBytes,
      NetworkFile network,
      Consumer<Node> setUp)
      throws IOException {
    return StoredNode.create(
        path, createKeyWrapper(secret), new HostClock(path), role, storageBytes, network, setUp);
  }

  /** Creates a data directory from a backup, and tells the node that its state is old. */
  public static void restore(Path path, byte @Nullable [] secret, Backup backup)
      throws IOException {
    StoredNode.restore(path, createKeyWrapper(secret), new HostClock(path), backup);
  }

  /** Opens the node, or returns null if a daemon or another command has it open. */
  public static @Nullable HostedNode tryOpen(
      DataDirectory directory, SecretSource secretSource, NodeListener listener)
      throws IOException {
    HostClock clock = new HostClock(directory.getPath());
    StoredNode storedNode =
        StoredNode.tryOpen(directory, KeyWrapper.fromSecret(secretSource), clock, listener);
    return storedNode == null ? null : new HostedNode(storedNode, clock);
  }

  public Node getNode() {
    return storedNode.getNode();
  }

  public HostClock getClock() {
    return clock;
  }

  public StoreFiles getStore() {
    return storedNode.getStore();
  }

  /** Returns whether opening found the store to be a copy. */
  public boolean wasRestored() {
    return storedNode.wasRestored();
  }

  /** See {@link StoredNode#tryFinishRestore}. */
  public boolean tryFinishRestore() {
    return storedNode.tryFinishRestore();
  }

  @Override
  public void close() throws IOException {
    storedNode.close();
  }

  private static @Nullable KeyWrapper createKeyWrapper(byte @Nullable [] secret) {
    return secret == null ? null : KeyWrapper.fromSecret(() -> secret);
  }
}
