package org.driftpost.daemon.host;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.driftpost.core.Node;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.Storage;
import org.driftpost.host.storage.Backup;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.DirectoryLock;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.host.storage.SecureRandomSource;
import org.driftpost.host.storage.StoreFiles;
import org.jspecify.annotations.Nullable;

/** A node that is open on its locked data directory. Not thread-safe. */
public final class HostedNode implements Closeable {
  private final DirectoryLock lock;
  private final StoreFiles store;
  private final HostClock clock;
  private final Node node;
  private final boolean restored;

  private HostedNode(DirectoryLock lock, StoreFiles store, HostClock clock, NodeListener listener)
      throws IOException {
    this.lock = lock;
    this.store = store;
    this.clock = clock;
    restored = store.isRestored();
    node = Node.open(new Platform(store.getStorage(), clock, new SecureRandomSource(), listener));
    if (restored) {
      node.handleRestore();
      store.renewMarker();
    } else {
      tryRenewMarker();
    }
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
    return DataDirectory.create(
        path,
        secret,
        storage -> {
          try (Node node =
              Node.create(createPlatform(path, storage), role, storageBytes, network)) {
            setUp.accept(node);
          }
        });
  }

  /** Creates a data directory from a backup, and starts the node's recovery from an old disk. */
  public static void restore(Path path, byte @Nullable [] secret, Backup backup)
      throws IOException {
    DataDirectory.create(
        path,
        secret,
        storage -> {
          backup.extractFiles(storage);
          try (Node node = Node.open(createPlatform(path, storage))) {
            node.handleRestore();
          }
        });
  }

  /** Opens the node, or returns null if a daemon or another command has it open. */
  public static @Nullable HostedNode tryOpen(
      DataDirectory directory, SecretSource secretSource, NodeListener listener)
      throws IOException {
    DirectoryLock lock = directory.tryLock();
    if (lock == null) {
      return null;
    }
    StoreFiles store = null;
    try {
      store = directory.openStore(secretSource);
      return new HostedNode(lock, store, new HostClock(directory.getPath()), listener);
    } catch (IOException | RuntimeException e) {
      try (lock) {
        if (store != null) {
          store.close();
        }
      }
      throw e;
    }
  }

  public Node getNode() {
    return node;
  }

  public HostClock getClock() {
    return clock;
  }

  public StoreFiles getStore() {
    return store;
  }

  /** Returns whether opening found the store to be a copy. */
  public boolean wasRestored() {
    return restored;
  }

  @Override
  public void close() throws IOException {
    try (lock;
        store) {
      node.close();
      tryRenewMarker();
    }
  }

  private void tryRenewMarker() {
    try {
      store.renewMarker();
    } catch (IOException ignored) {
      // The old marker stays valid, and a full disk must not keep the owner from the inbox.
    }
  }

  private static Platform createPlatform(Path path, Storage storage) throws IOException {
    return new Platform(storage, new HostClock(path), new SecureRandomSource(), NodeListener.NONE);
  }
}
