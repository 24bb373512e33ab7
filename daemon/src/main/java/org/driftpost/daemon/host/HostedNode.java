package org.driftpost.daemon.host;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.driftpost.core.Node;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.host.api.ApiHost;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Parameters;
import org.driftpost.host.api.Route;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.storage.Backup;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.DirectoryWiper;
import org.driftpost.host.storage.KeyWrapper;
import org.driftpost.host.storage.MixedStore;
import org.driftpost.host.storage.PassphraseCipher;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.host.storage.StoreFiles;
import org.driftpost.host.storage.StoreSnapshot;
import org.driftpost.host.storage.StoredNode;
import org.driftpost.host.udp.SocketAddresses;
import org.driftpost.host.udp.UdpTransport;
import org.jspecify.annotations.Nullable;

/** A {@link StoredNode} on the system's clocks, in a daemon or a command. Not thread-safe. */
public final class HostedNode implements ApiHost, Closeable {
  private record Links(EventLoop loop, UdpTransport udp) {}

  private final Path directory;
  private final StoredNode storedNode;
  private final HostClock clock;
  private @Nullable Links links;

  private HostedNode(Path directory, StoredNode storedNode, HostClock clock) {
    this.directory = directory.toAbsolutePath().normalize();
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
    FileSystemCheck.checkDirectory(path);
    return StoredNode.create(
        path, createKeyWrapper(secret), new HostClock(path), role, storageBytes, network, setUp);
  }

  /** As {@link StoredNode#restore}. */
  public static int restore(Path path, byte @Nullable [] secret, Backup backup) throws IOException {
    FileSystemCheck.checkDirectory(path);
    return StoredNode.restore(path, createKeyWrapper(secret), new HostClock(path), backup);
  }

  /**
   * Opens the node, or returns null if a daemon or another command has it open. {@code
   * secretSource} may wait at a prompt for any time, so it runs while the directory is unlocked.
   */
  public static @Nullable HostedNode tryOpen(
      DataDirectory directory, SecretSource secretSource, NodeListener listener)
      throws IOException {
    AtomicBoolean needsSecret = new AtomicBoolean();
    try {
      return tryOpenWithSecret(
          directory,
          () -> {
            needsSecret.set(true);
            return SecretSource.NONE.getSecret();
          },
          listener);
    } catch (IOException | RuntimeException e) {
      if (!needsSecret.get()) {
        throw e;
      }
    }
    byte[] secret = secretSource.getSecret();
    return tryOpenWithSecret(directory, () -> secret, listener);
  }

  private static @Nullable HostedNode tryOpenWithSecret(
      DataDirectory directory, SecretSource secretSource, NodeListener listener)
      throws IOException {
    HostClock clock = new HostClock(directory.getPath());
    StoredNode storedNode =
        StoredNode.tryOpen(directory, KeyWrapper.fromSecret(secretSource), clock, listener);
    return storedNode == null ? null : new HostedNode(directory.getPath(), storedNode, clock);
  }

  public static MixedStore openMixedStore(DataDirectory directory, SecretSource secretSource)
      throws IOException {
    return MixedStore.open(
        directory, KeyWrapper.fromSecret(secretSource), new HostClock(directory.getPath()));
  }

  /** Makes the API report a running daemon, and control its links. */
  public void attachLinks(EventLoop loop, UdpTransport udp) {
    links = new Links(loop, udp);
  }

  public HostClock getClock() {
    return clock;
  }

  public StoreFiles getStore() {
    return storedNode.getStore();
  }

  /** See {@link StoredNode#runPeriodicTasks}. */
  public void runPeriodicTasks() {
    storedNode.runPeriodicTasks();
  }

  @Override
  public void releaseAlarmReserve() {
    storedNode.releaseAlarmReserve();
  }

  @Override
  public Node getNode() {
    return storedNode.getNode();
  }

  @Override
  public @Nullable Node findReadOnlyCopy() throws IOException {
    return storedNode.findReadOnlyCopy();
  }

  @Override
  public long getWallMillis() {
    return clock.getWallMillis();
  }

  @Override
  public boolean isStoreEncrypted() {
    return getStore().isEncrypted();
  }

  @Override
  public long getUsableDiskBytes() {
    return getStore().getUsableDiskBytes();
  }

  @Override
  public boolean wasRestored() {
    return storedNode.wasRestored();
  }

  @Override
  public void setClockOverride(@Nullable Instant time) throws IOException {
    clock.setOverride(time);
  }

  @Override
  public void describeLinks(ObjectNode status) {
    status.put("daemon_running", links != null);
    if (links != null) {
      status.put("listen_address", SocketAddresses.format(links.udp.getLocalAddress()));
      links.loop.getGauges().forEach(status.putObject("links")::put);
    }
  }

  @Override
  public JsonNode executeHostRoute(Route route, Parameters parameters) throws IOException {
    return switch (route) {
      case SET_PEERS -> setPeers(parameters);
      case CHANGE_PASSPHRASE -> changePassphrase(parameters);
      case WIPE_NODE -> wipeNode();
      case EXPORT_BACKUP -> new BinaryNode(Backup.createArchive(getStore()));
      case GET_METRICS ->
          new BinaryNode(
              Metrics.format(getNode(), links == null ? Map.of() : links.loop.getGauges()));
      default -> ApiHost.super.executeHostRoute(route, parameters);
    };
  }

  public Path getDirectory() {
    return directory;
  }

  /**
   * Saves the file beside the data directory, so that it outlasts that, or inside it if the node
   * may write nowhere else, as a service. Any thread may call this.
   */
  public JsonNode saveBackup(StoreSnapshot snapshot, long wallMillis, String passphrase)
      throws IOException {
    if (passphrase.isEmpty()) {
      throw new MalformedDataException("parameter 'passphrase' must not be empty");
    }
    String time = Instant.ofEpochSecond(wallMillis / 1000).toString().replace(":", "");
    Path file = Path.of(directory + "-" + time + ".backup");
    if (!Files.isWritable(file.resolveSibling("."))) {
      file = directory.resolve(String.valueOf(file.getFileName()));
    }
    snapshot.checkIntact();
    Backup.writeFile(file, PassphraseCipher.encodePassphrase(passphrase), snapshot::writeArchive);
    return Json.createObject().put("file", file.toString());
  }

  /** The owner's token already gives all keys, so {@code forgotten} grants nothing new. */
  private JsonNode changePassphrase(Parameters parameters) throws IOException {
    byte[] newSecret = parameters.getSecret("new_passphrase", "new_key");
    if (!PassphraseCipher.canBeInFile(newSecret)) {
      throw new MalformedDataException(
          String.format(
              "the new secret has %s bytes; a key needs at least %s, and the limit is %s",
              newSecret.length, PassphraseCipher.MIN_KEY_BYTES, PassphraseCipher.MAX_SECRET_BYTES));
    }
    byte[] oldSecret =
        parameters.getFlag("forgotten") ? null : parameters.getSecret("passphrase", "key");
    boolean isReencrypted =
        getStore()
            .changeWrapper(createKeyWrapper(oldSecret), KeyWrapper.fromSecret(() -> newSecret));
    return Json.createObject().put("reencrypted", isReencrypted);
  }

  /** The daemon sees its store disappear, and exits. */
  private JsonNode wipeNode() throws IOException {
    DirectoryWiper.wipe(directory);
    return Json.createObject();
  }

  private JsonNode setPeers(Parameters parameters) throws IOException {
    if (links == null) {
      throw new RefusedException("peers can be set only while the daemon runs");
    }
    links.udp.setStaticPeers(
        parameters.getTexts("peers").stream().map(SocketAddresses::parse).toList());
    return Json.createObject();
  }

  @Override
  public void close() throws IOException {
    storedNode.close();
  }

  private static @Nullable KeyWrapper createKeyWrapper(byte @Nullable [] secret) {
    return secret == null ? null : KeyWrapper.fromSecret(() -> secret);
  }
}
