package org.driftpost.host.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.MixedStoreException;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/** A node that is open on its locked data directory. Not thread-safe. */
public final class StoredNode implements Closeable {
  private final DataDirectory directory;
  private final Clock clock;
  private final DirectoryLock lock;
  private final StoreFiles store;
  private final ReleaseDirectory releases;
  private final AlarmReserve alarmReserve;
  private final Node node;
  private final boolean restored;
  private final boolean isRelay;
  private boolean restorePending;
  private @Nullable Node readOnlyCopy;
  private long copiedCommitCount;

  private StoredNode(
      DataDirectory directory,
      DirectoryLock lock,
      StoreFiles store,
      Clock clock,
      NodeListener listener)
      throws IOException {
    this.directory = directory;
    this.clock = clock;
    this.lock = lock;
    this.store = store;
    restored = store.isRestored();
    restorePending = restored && !store.isInMemory();
    node = openNode(createPlatform(store.getStorage(), clock, listener));
    releases =
        new ReleaseDirectory(
            directory.getPath().resolve(DataDirectory.RELEASE_NAME), !store.isInMemory());
    alarmReserve = new AlarmReserve(directory.getPath());
    store.setAlarmReserve(alarmReserve);
    store.damaged = node.getStatus().damagedRegionCount() > 0;
    isRelay = node.getStatus().role() == Role.RELAY;
    node.getReleases().attachStorage(releases, releases::hasSpace);
    // A failed first attempt deletes the reserve file, which frees space for the second.
    if (!tryFinishRestore()) {
      tryFinishRestore();
    }
    if (!restored) {
      tryRenewMarker();
    }
  }

  /**
   * Creates a data directory with a new identity, encrypted if {@code wrapper} is given. If {@code
   * setUp} throws, no node is left behind.
   */
  public static DataDirectory create(
      Path path,
      @Nullable KeyWrapper wrapper,
      Clock clock,
      Role role,
      long storageBytes,
      NetworkFile network,
      Consumer<Node> setUp)
      throws IOException {
    return DataDirectory.create(
        path,
        wrapper,
        storage -> {
          Platform platform = createPlatform(storage, clock, NodeListener.NONE);
          try (Node node = Node.create(platform, role, storageBytes, network)) {
            setUp.accept(node);
          }
        });
  }

  /**
   * Creates a data directory from a backup, and tells the node that its state is old. Returns the
   * number of damaged regions in the backup's log, of which the restored node keeps no trace. It is
   * at least 1 if the export had found damage.
   */
  public static int restore(Path path, @Nullable KeyWrapper wrapper, Clock clock, Backup backup)
      throws IOException {
    int[] regionCount = {0};
    restore(
        path,
        wrapper,
        clock,
        backup,
        0,
        node -> regionCount[0] = node.getStatus().damagedRegionCount());
    return Math.max(regionCount[0], backup.isFromDamagedStore() ? 1 : 0);
  }

  /**
   * Also raises the capacity to {@code minStorageBytes}. If {@code validator} throws, no node is
   * left behind.
   */
  public static DataDirectory restore(
      Path path,
      @Nullable KeyWrapper wrapper,
      Clock clock,
      Backup backup,
      long minStorageBytes,
      Consumer<Node> validator)
      throws IOException {
    return DataDirectory.create(
        path,
        wrapper,
        storage -> {
          backup.extractFiles(storage, minStorageBytes);
          try (Node node = Node.open(createPlatform(storage, clock, NodeListener.NONE))) {
            validator.accept(node);
            node.handleRestore();
          }
        });
  }

  /** Opens the node, or returns null if another process or instance has it open. */
  public static @Nullable StoredNode tryOpen(
      DataDirectory directory, KeyWrapper wrapper, Clock clock, NodeListener listener)
      throws IOException {
    DirectoryLock lock = directory.tryLock();
    if (lock == null) {
      return null;
    }
    StoreFiles store = null;
    try {
      store = directory.openStore(wrapper);
      try {
        store.checkNotMixed();
        return new StoredNode(directory, lock, store, clock, listener);
      } catch (MixedStoreException e) {
        if (!MixedStore.trySelectRelayState(store, clock)) {
          throw e;
        }
        return new StoredNode(directory, lock, store, clock, listener);
      }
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

  /** Returns a copy in memory if the disk has become read-only. Its changes are discarded. */
  public @Nullable Node findReadOnlyCopy() throws IOException {
    if (directory.isWritable()) {
      readOnlyCopy = null;
    } else if (readOnlyCopy == null || copiedCommitCount != node.getCommitCount()) {
      copiedCommitCount = node.getCommitCount();
      Storage copy = new MemoryCopy(store.getStorage());
      readOnlyCopy = Node.open(createPlatform(copy, clock, NodeListener.NONE));
    }
    return readOnlyCopy;
  }

  public StoreFiles getStore() {
    return store;
  }

  /** Returns whether opening found the store to be a copy. */
  public boolean wasRestored() {
    return restored;
  }

  /** Does what has waited for free disk space. A host calls this periodically. */
  public void runPeriodicTasks() {
    tryFinishRestore();
    updateAlarmReserve();
  }

  /** Precedes an alarm. A copy on a full disk is read-only, so it needs the space to recover. */
  public void releaseAlarmReserve() {
    if (restorePending) {
      alarmReserve.deleteFiles();
      tryFinishRestore();
    }
  }

  private void updateAlarmReserve() {
    if (store.isInMemory() || restorePending || !store.isAtItsPath() || !directory.isWritable()) {
      return;
    }
    try {
      Messenger messenger = node.getMessenger();
      alarmReserve.update(
          store.getLargestLogFileBytes(),
          !messenger.listAlarmRecipients().isEmpty(),
          () -> !isRelay && !messenger.listContacts().isEmpty());
    } catch (IOException | StorageException ignored) {
      // The next request reports it, and the reserve stays as it is.
    }
  }

  /**
   * Commits the response to a restore that a full disk has delayed, and returns whether none is
   * pending. Until then the store is read-only, so that the old state delivers nothing twice.
   */
  private boolean tryFinishRestore() {
    if (restorePending) {
      store.setReadOnly(false);
      try {
        node.handleRestore();
        restorePending = false;
        tryRenewMarker();
      } catch (StorageException e) {
        store.setReadOnly(true);
      }
    }
    return !restorePending;
  }

  @Override
  public void close() throws IOException {
    try (lock;
        store;
        releases) {
      if (!restorePending && store.isAtItsPath()) {
        updateAlarmReserve();
        tryCloseNode();
        tryRenewMarker();
      }
    }
  }

  private void tryCloseNode() {
    try {
      node.close();
    } catch (StorageException ignored) {
      // Each result was on disk when it was returned. The node survives losing the rest in a kill.
    }
  }

  private void tryRenewMarker() {
    try {
      store.renewMarker();
    } catch (IOException ignored) {
      // A full disk must not block the inbox. At worst the next opening repeats the restore.
    }
  }

  private static Node openNode(Platform platform) {
    try {
      return Node.open(platform);
    } catch (StorageException e) {
      // If the response to damage found the disk full, the failure has deleted the reserve file.
      return Node.open(platform);
    }
  }

  static Platform createPlatform(Storage storage, Clock clock, NodeListener listener) {
    return new Platform(
        storage, clock, new SecureRandomSource(), listener, Runtime.getRuntime().maxMemory());
  }
}
