package org.driftpost.operator.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.Setting;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DirectoryLock;
import org.driftpost.host.storage.PrivateFiles;
import org.driftpost.host.storage.SecretSource;
import org.driftpost.host.storage.SecureRandomSource;
import org.driftpost.operator.directory.RelayEntry.Provision;
import org.driftpost.operator.map.ZonePage;
import org.driftpost.operator.plan.RelayLayout;
import org.driftpost.operator.plan.RelayRow;
import org.jspecify.annotations.Nullable;

/**
 * The operator's directory, locked while it is open. Each change commits by replacing
 * operator.json; the network file and the map are derived from that.
 */
public final class NetworkDirectory implements Closeable {
  public static final String NETWORK_FILE_NAME = "network.dpn";
  public static final String MAP_NAME = "zones.html";
  public static final String NODE_NAME = "node";

  private final Path path;
  private final DirectoryLock lock;
  private final StateFile stateFile;
  private final OperatorNode node;
  private final Closeable nodeConnection;
  private OperatorState state;

  /** Closing the directory, or a failure to open it, also closes {@code nodeConnection}. */
  public NetworkDirectory(
      Path path, SecretSource secretSource, OperatorNode node, Closeable nodeConnection)
      throws IOException {
    DirectoryLock acquired = DirectoryLock.tryAcquire(path);
    if (acquired == null) {
      throw new RefusedException(path + " is in use by another command");
    }
    lock = acquired;
    this.path = path;
    this.node = node;
    this.nodeConnection = nodeConnection;
    stateFile = new StateFile(path, null);
    try {
      state = stateFile.readState(secretSource);
      finishPublication();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Plans a new network with new keys. {@code configurer} applies the operator's settings. */
  public static OperatorState planNetwork(
      List<RelayRow> rows, String officeName, Consumer<NetworkBuilder> configurer) {
    byte[] signingKey = generateKey();
    Projection projection = RelayLayout.chooseProjection(rows);
    NetworkBuilder builder =
        new NetworkBuilder(signingKey, generateKey())
            .setProjection(projection)
            .set(Setting.NIGHT_HOUR_UTC, RelayLayout.getNightHourUtc(projection));
    configurer.accept(builder);
    new RelayLayout(rows, projection).planZones(builder);
    List<RelayEntry> relays = rows.stream().map(RelayEntry::create).toList();
    OperatorState state = new OperatorState(signingKey, builder.build(), "", relays, List.of());
    return state.assignMissingNumbers().withOffice(state.getRelay(officeName).name());
  }

  static byte[] generateKey() {
    return new SecureRandomSource().nextBytes(Ed25519.KEY_BYTES);
  }

  /** Writes the files of a new network, once its node exists. {@code secret} encrypts the keys. */
  public static void writeFiles(Path path, OperatorState state, byte @Nullable [] secret)
      throws IOException {
    new StateFile(path, secret).writeState(state);
    writeDerivedFiles(path, state);
  }

  public Path getPath() {
    return path;
  }

  public OperatorState getState() {
    return state;
  }

  public OperatorNode getNode() {
    return node;
  }

  /**
   * Starts the next file. A directory from an old backup continues from the newer file that its
   * node has received, since two files with one serial number would split the network.
   */
  public NetworkUpdate startUpdate() throws IOException {
    NetworkFile installed =
        NetworkFile.decode(node.execute(Route.GET_NETWORK).path("file").binaryValue());
    boolean outdated = state.network().isSupersededBy(installed);
    OperatorState current = outdated ? state.withNetwork(installed) : state;
    return new NetworkUpdate(
        state.needsUpgrade() ? current.withOffice(findOffice()) : current,
        outdated,
        state.needsUpgrade());
  }

  /** Release 0.1.0 kept the office only as the home zone of the operator's node. */
  private String findOffice() throws IOException {
    int zone = node.execute(Route.GET_STATUS).path("home_zone").asInt(-1);
    return state.relays().stream()
        .filter(relay -> state.findZone(relay) == zone)
        .findFirst()
        .orElse(state.relays().get(0))
        .name();
  }

  /** Signs the update that gives a network of release 0.1.0 its keys. Returns whether it did. */
  public boolean upgradeIfNeeded() throws IOException {
    boolean needed = state.needsUpgrade();
    if (needed) {
      publishChange(startUpdate().buildChange());
    }
    return needed;
  }

  /** Commits an update, and installs it on the operator's node, from which it spreads. */
  public void publishChange(NetworkChange change) throws IOException {
    boolean officeChanged = !change.next().office().equals(state.office());
    saveState(change.next());
    installNetwork(officeChanged);
    List<String> contactNames = node.execute(Route.LIST_CONTACTS).findValuesAsText("name");
    for (Provision provision : change.listRevokedProvisions()) {
      if (contactNames.contains(provision.toContactName())) {
        node.execute(Route.REMOVE_CONTACT, createObject().put("name", provision.toContactName()));
      }
    }
  }

  /** Installs an update that a failed command committed, which would otherwise never spread. */
  private void finishPublication() throws IOException {
    if (!state.needsUpgrade()
        && node.execute(Route.GET_STATUS).path("network_serial_number").asInt()
            < state.network().getSerialNumber()) {
      installNetwork(true);
    }
  }

  /** With {@code setPosition}, the node also moves to the office. */
  private void installNetwork(boolean setPosition) throws IOException {
    writeDerivedFiles(path, state);
    // The code holds the file, and stays valid when the office's own village has been revoked.
    RelayEntry office = state.getRelay(state.office());
    node.execute(
        Route.ENROLL_NODE, createObject().put("code", state.issueVillageCode(office).toText()));
    if (setPosition) {
      ObjectNode position = createObject().put("latitude", office.row().latitude());
      node.execute(Route.SET_POSITION, position.put("longitude", office.row().longitude()));
    }
  }

  void saveState(OperatorState newState) throws IOException {
    stateFile.writeState(newState);
    state = newState;
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      nodeConnection.close();
    }
  }

  private static void writeDerivedFiles(Path path, OperatorState state) throws IOException {
    PrivateFiles.replaceFile(path.resolve(NETWORK_FILE_NAME), state.network().encode());
    String html = ZonePage.renderHtml(state.createLayout(), state.network());
    PrivateFiles.replaceFile(path.resolve(MAP_NAME), html.getBytes(UTF_8));
  }
}
