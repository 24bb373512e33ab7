package org.driftpost.android.node;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Collections;
import java.util.function.Function;
import org.driftpost.core.Node;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.release.ReleaseStore;
import org.driftpost.host.api.ApiHost;
import org.driftpost.host.api.ChangeListener;
import org.driftpost.host.api.NodeApi;
import org.driftpost.host.api.PageBridge;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.loop.PhoneProfile;
import org.driftpost.host.storage.Backup;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.KeyWrapper;
import org.driftpost.host.storage.PassphraseCipher;
import org.driftpost.host.storage.StoreSnapshot;
import org.driftpost.host.storage.StoredNode;
import org.jspecify.annotations.Nullable;

/**
 * The phone's open node, on the same event loop and API handlers as a daemon's. It uses no Android
 * class. Thread-safe; its methods block, so the main thread must not call them.
 */
public final class PhoneNode implements Closeable {
  private static final long STORAGE_TASK_MILLIS = 60_000;

  private final StoredNode storedNode;
  private final EventLoop loop;
  private final PageBridge bridge;

  private PhoneNode(StoredNode storedNode, Clock clock, DaemonLog log) throws IOException {
    this.storedNode = storedNode;
    loop = new EventLoop(storedNode.getNode(), clock, log);
    loop.addPeriodicTask(PhoneProfile.MAINTENANCE_PERIOD_MILLIS, Node::runDueTasks);
    loop.addPeriodicTask(STORAGE_TASK_MILLIS, node -> storedNode.runPeriodicTasks());
    bridge = new PageBridge(new NodeApi(new PhoneApiHost(storedNode, clock)), loop::reportFailure);
    loop.start();
  }

  /** Creates a node in {@code directory} from the text of an enrollment code. */
  public static void create(Path directory, KeyWrapper wrapper, Clock clock, String codeText)
      throws IOException {
    EnrollmentCode code = EnrollmentCode.parse(codeText);
    if (code.getRole() != Role.PHONE) {
      throw new RefusedException("the enrollment code is for a relay, not for a phone");
    }
    StoredNode.create(
        directory,
        wrapper,
        clock,
        Role.PHONE,
        PhoneProfile.STORAGE_BYTES,
        code.getNetwork(),
        node -> node.enroll(code));
  }

  /**
   * Creates a node in {@code directory} from a phone's backup, with at least the app's capacity.
   */
  static void restore(Path directory, KeyWrapper wrapper, Clock clock, Backup backup)
      throws IOException {
    StoredNode.restore(
        directory,
        wrapper,
        clock,
        backup,
        PhoneProfile.STORAGE_BYTES,
        node -> {
          if (node.getStatus().role() != Role.PHONE) {
            throw new RefusedException(
                "backup_of_relay", "the backup is of a relay, not of a phone");
          }
        });
  }

  /** {@code changeListener} runs on the node's thread after each change that the page shows. */
  public static PhoneNode open(
      Path directory, KeyWrapper wrapper, Clock clock, DaemonLog log, Runnable changeListener)
      throws IOException {
    DataDirectory data = DataDirectory.findPrivate(directory);
    if (data == null) {
      throw new IOException("this phone is not enrolled");
    }
    StoredNode storedNode =
        StoredNode.tryOpen(data, wrapper, clock, new ChangeListener(changeListener));
    if (storedNode == null) {
      throw new IOException("the store is already open");
    }
    return new PhoneNode(storedNode, clock, log);
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Executes a request of the API, as docs/api.md lists them. */
  public PageBridge.Response handleRequest(String method, String path, String parametersJson)
      throws IOException {
    return loop.call(() -> bridge.handleRequest(method, path, parametersJson));
  }

  /** Runs {@code action} on the node's thread. */
  public <T extends @Nullable Object> T callReleases(Function<ReleaseStore, T> action)
      throws IOException {
    return loop.call(
            () -> Collections.singletonList(action.apply(storedNode.getNode().getReleases())))
        .get(0);
  }

  public void writeBackup(OutputStream output, String passphrase) throws IOException {
    try (StoreSnapshot snapshot = loop.call(() -> storedNode.getStore().openSnapshot())) {
      snapshot.checkIntact();
      Backup.write(output, PassphraseCipher.encodePassphrase(passphrase), snapshot::writeArchive);
    }
  }

  @Override
  public void close() throws IOException {
    try (storedNode) {
      loop.close();
    }
  }

  private record PhoneApiHost(StoredNode storedNode, Clock clock) implements ApiHost {
    @Override
    public Node getNode() {
      return storedNode.getNode();
    }

    @Override
    public long getWallMillis() {
      return clock.getWallMillis();
    }

    @Override
    public boolean isStoreEncrypted() {
      return storedNode.getStore().isEncrypted();
    }

    @Override
    public long getUsableDiskBytes() {
      return storedNode.getStore().getUsableDiskBytes();
    }

    @Override
    public void releaseAlarmReserve() {
      storedNode.releaseAlarmReserve();
    }

    @Override
    public boolean wasRestored() {
      return storedNode.wasRestored();
    }
  }
}
