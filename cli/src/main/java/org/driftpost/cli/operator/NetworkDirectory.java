package org.driftpost.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.cli.operator.OperatorState.Provision;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.DirectoryLock;
import org.driftpost.host.storage.PrivateFiles;

/**
 * The operator's directory, locked while it is open. Each change commits by replacing
 * operator.json; the network file and the map are derived from that.
 */
final class NetworkDirectory implements Closeable {
  static final String NETWORK_FILE_NAME = "network.dpn";
  static final String MAP_NAME = "zones.html";
  static final String NODE_NAME = "node";

  private static final String STATE_NAME = "operator.json";

  /** Half of it, the inbox's share, holds 30 days of reports from 10,000 boxes. */
  private static final long NODE_STORAGE_BYTES = 256_000_000;

  private final Path path;
  private final DirectoryLock lock;
  private final byte[] signingKey;
  private final Map<String, Provision> provisions;
  private final NodeClient node;
  private List<RelayRow> boxes;
  private NetworkFile network;

  private NetworkDirectory(Path path, DirectoryLock lock) throws IOException {
    this.path = path;
    this.lock = lock;
    String source = path.resolve(STATE_NAME).toString();
    OperatorState state;
    try (InputStream input = Files.newInputStream(path.resolve(STATE_NAME))) {
      state = JsonFiles.readRecord(input, OperatorState.class, OperatorState.VERSION, source);
    }
    signingKey = JsonFiles.decodeBase64(state.signingKey(), source);
    if (signingKey.length != Ed25519.KEY_BYTES) {
      throw new MalformedDataException(source + ": signing_key is damaged");
    }
    network = NetworkFile.decode(JsonFiles.decodeBase64(state.networkFile(), source));
    boxes = state.boxes();
    provisions = new TreeMap<>(state.provisions());
    node =
        new NodeClient(
            DataDirectory.find(path.resolve(NODE_NAME)),
            () -> {
              throw new RefusedException("the operator's node is encrypted; start its daemon");
            });
  }

  /** Creates the directory, and the operator's node at the box {@code office}. */
  static void create(
      Path path, byte[] signingKey, NetworkFile network, List<RelayRow> boxes, RelayRow office)
      throws IOException {
    if (Files.exists(path.resolve(STATE_NAME))) {
      throw new RefusedException(
          path + " already holds a network; change it with 'network update', or use another --out");
    }
    PrivateFiles.createDirectory(path);
    HostedNode.create(
        path.resolve(NODE_NAME),
        null,
        Role.PHONE,
        NODE_STORAGE_BYTES,
        network,
        node -> node.setPosition(office.project(network.getProjection())));
    writeState(path, signingKey, network, boxes, Map.of());
    writeDerivedFiles(path, network, boxes);
  }

  static NetworkDirectory open(Path path) throws IOException {
    if (!Files.exists(path.resolve(STATE_NAME))) {
      throw new RefusedException(
          path + " holds no network; --network-dir is the --out directory of 'network create'");
    }
    DirectoryLock lock = DirectoryLock.tryAcquire(path);
    if (lock == null) {
      throw new RefusedException(path + " is in use by another command");
    }
    try {
      return new NetworkDirectory(path, lock);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  Path getPath() {
    return path;
  }

  byte[] getSigningKey() {
    return signingKey;
  }

  NetworkFile getNetwork() {
    return network;
  }

  List<RelayRow> getBoxes() {
    return boxes;
  }

  /** Returns the provisions by box name. Changes become durable at the next save or update. */
  Map<String, Provision> getProvisions() {
    return provisions;
  }

  /** Returns the operator's node, which receives the health reports. */
  NodeClient getNode() {
    return node;
  }

  /**
   * Starts the next file. A directory from an old backup continues from the newer file that its
   * node has received, since two files with one serial number would split the network.
   */
  NetworkBuilder startUpdate() throws IOException {
    NetworkFile installed =
        NetworkFile.decode(node.execute(Route.GET_NETWORK).path("file").binaryValue());
    if (network.isSupersededBy(installed)) {
      network = installed;
    }
    return NetworkBuilder.startUpdate(signingKey, network);
  }

  /** Commits an update, and installs it on the operator's node, from which it spreads. */
  void publishUpdate(NetworkFile update, List<RelayRow> newBoxes) throws IOException {
    network = update;
    boxes = newBoxes;
    saveState();
    writeDerivedFiles(path, network, boxes);
    node.execute(Route.UPDATE_NETWORK, Json.createObject().put("file", update.encode()));
  }

  /** Deletes the health channel of a revoked box, if the node still has it. */
  void removeChannel(Provision provision) throws IOException {
    String name = provision.toContactName();
    if (node.execute(Route.LIST_CONTACTS).findValuesAsText("name").contains(name)) {
      node.execute(Route.REMOVE_CONTACT, Json.createObject().put("name", name));
    }
  }

  void saveState() throws IOException {
    writeState(path, signingKey, network, boxes, provisions);
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      node.close();
    }
  }

  private static void writeState(
      Path path,
      byte[] signingKey,
      NetworkFile network,
      List<RelayRow> boxes,
      Map<String, Provision> provisions)
      throws IOException {
    JsonFiles.writeRecord(
        path.resolve(STATE_NAME),
        new OperatorState(
            OperatorState.VERSION,
            JsonFiles.encodeBase64(signingKey),
            JsonFiles.encodeBase64(network.encode()),
            boxes,
            provisions));
  }

  private static void writeDerivedFiles(Path path, NetworkFile network, List<RelayRow> boxes)
      throws IOException {
    PrivateFiles.replaceFile(path.resolve(NETWORK_FILE_NAME), network.encode());
    PrivateFiles.replaceFile(
        path.resolve(MAP_NAME), ZonePage.renderHtml(boxes, network).getBytes(UTF_8));
  }
}
