package org.driftpost.operator.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.link.Link;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.Setting;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.ChangeTimeMarker;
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

  /**
   * The last file that was published here. A restore by {@code cp backup/* net} leaves it in place.
   */
  private static final String LAST_FILE_NAME = ".last-network.dpn";

  private final Path path;
  private final DirectoryLock lock;
  private final StateFile stateFile;
  private final OperatorNode node;
  private final SecretChange secretChange;
  private final Consumer<String> noticeListener;
  private OperatorState state;

  /** Renewed with each change, so that an earlier copy that is put back does not match it. */
  private final ChangeTimeMarker marker;

  private boolean dryRun;

  /** Whether the directory is a copy that the operator has not confirmed to be up to date. */
  private boolean unconfirmed;

  /** A file of another copy, which neither builds on {@code state} nor precedes it. */
  private @Nullable NetworkFile unmergedFile;

  /** Locks and reads the directory. Call {@link #synchronize} before any other method. */
  public NetworkDirectory(
      Path path,
      SecretSource secretSource,
      OperatorNode.Opener opener,
      Consumer<String> noticeListener)
      throws IOException {
    lock = acquireLock(path);
    this.path = path;
    this.noticeListener = noticeListener;
    stateFile = new StateFile(path, null);
    marker = new ChangeTimeMarker(path);
    try {
      state = stateFile.readState(secretSource);
      secretChange = new SecretChange(path, opener);
      secretChange.finishChange(stateFile.getSecret());
      node = opener.openNode(state, stateFile.getSecret());
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  public static DirectoryLock acquireLock(Path path) throws IOException {
    DirectoryLock acquired = DirectoryLock.tryAcquire(path);
    if (acquired == null) {
      throw new RefusedException(path + " is in use by another command");
    }
    return acquired;
  }

  /** Plans a new network with new keys. {@code configurer} applies the operator's settings. */
  public static OperatorState planNetwork(
      List<RelayRow> rows, String officeName, Consumer<NetworkBuilder> configurer) {
    byte[] signingKey = generateKey();
    Projection projection = RelayLayout.chooseProjection(rows);
    NetworkBuilder builder =
        new NetworkBuilder(signingKey, generateKey())
            .setProjection(projection)
            .requireProtocolVersion(Link.PROTOCOL_VERSION)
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

  /** Commits a new network. Opening the directory then creates its node and its other files. */
  public static void writeState(Path path, OperatorState state, byte @Nullable [] secret)
      throws IOException {
    new ChangeTimeMarker(path).renew(false);
    new StateFile(path, secret).writeState(state);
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
   * Catches up with the files that the node and network.dpn have, and finishes an interrupted
   * publication. It signs nothing. A {@code dryRun} changes only the state in memory.
   */
  public void synchronize(boolean dryRun) throws IOException {
    this.dryRun = dryRun;
    NetworkFile installed = node.readNetwork();
    if (!hasOwnSigner(installed)) {
      throw new RefusedException(
          path.resolve(NODE_NAME) + " belongs to another network than " + StateFile.NAME);
    }
    // Releases up to 0.4.0 wrote no marker.
    unconfirmed = marker.isPresent() ? !marker.isIntact() : node.isRestored();
    NetworkFile lastFile = findLaterFile(path, state.network());
    unconfirmed |= lastFile != null && installed.isSupersededBy(lastFile);
    if (!dryRun && unconfirmed && (marker.isIntact() || !marker.isPresent())) {
      marker.markCopy();
    }
    RelayContacts relayContacts = new RelayContacts(this);
    if (!dryRun) {
      relayContacts.restoreNames();
    }
    OperatorState stored = state;
    NetworkFile written = readFile(path.resolve(NETWORK_FILE_NAME));
    List<NetworkFile> files =
        Stream.of(installed, written, lastFile, node.readMissedNetwork())
            .filter(file -> file != null && hasOwnSigner(file) && !file.isRelayEdition())
            .map(Objects::requireNonNull)
            .sorted(Comparator.comparingInt(NetworkFile::getSerialNumber).reversed())
            .toList();
    for (NetworkFile file : files) {
      if (unmergedFile == null && !state.hasNetwork(file)) {
        catchUp(file);
      }
    }
    if (dryRun || (unmergedFile != null && state.equals(stored))) {
      return;
    } else if (unmergedFile != null) {
      // Publishing would overwrite network.dpn, which may hold the unmerged file.
      saveState(state);
      return;
    }
    if (!state.equals(stored)) {
      OperatorState later = state;
      state = stored;
      publishState(later, false);
    } else if (!state.needsUpgrade()
        && !(state.hasNetwork(installed) && state.hasNetwork(written))) {
      installNetwork(true);
      if (written != null) {
        noticeListener.accept(
            "installed network file "
                + state.network().getSerialNumber()
                + ", which an earlier command had signed, on your node");
      }
    }
    new Provisioner(this).recoverProvisions();
    relayContacts.recordIds();
    if (!unconfirmed) {
      relayContacts.acceptHeldRelays();
    }
  }

  private boolean hasOwnSigner(NetworkFile file) {
    return Arrays.equals(file.getSignerKey(), state.network().getSignerKey());
  }

  /**
   * Returns the last file that was published in {@code directory}, if it supersedes {@code file}.
   */
  public static @Nullable NetworkFile findLaterFile(Path directory, NetworkFile file)
      throws IOException {
    NetworkFile lastFile = readFile(directory.resolve(LAST_FILE_NAME));
    return lastFile != null && file.isSupersededBy(lastFile) ? lastFile : null;
  }

  /** Returns null if the file is missing or damaged, so that it is written again. */
  private static @Nullable NetworkFile readFile(Path file) throws IOException {
    try {
      return NetworkFile.decode(PrivateFiles.readIfIntact(file));
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private void catchUp(NetworkFile file) throws IOException {
    OperatorState recorded = StateSnapshot.readState(state.signingKey(), file);
    if (state.buildsOn(recorded == null ? state.withNetwork(file) : recorded)) {
      return;
    }
    OperatorState later = recorded == null ? null : recorded.addProvisions(state);
    if (later == null || !later.buildsOn(state)) {
      unmergedFile = file;
      return;
    }
    noticeListener.accept(
        "%s was an old copy, and has caught up with network file %s"
            .formatted(StateFile.NAME, file.getSerialNumber()));
    StateMerger.listChanges(state, later).forEach(line -> noticeListener.accept("  " + line));
    state = later;
  }

  /** Returns what the operator must do before the directory issues anything; usually nothing. */
  public List<String> listProblems() {
    List<String> problems = new ArrayList<>();
    if (unconfirmed) {
      problems.add(
          ("%s is a restored copy at network file %s, and its update could undo a later one; let"
                  + " your node meet a phone, or copy the latest network.dpn into the directory,"
                  + " and then run 'network confirm'")
              .formatted(path, state.network().getSerialNumber()));
    }
    if (unmergedFile != null) {
      problems.add(
          ("another copy of the directory has signed network file %s, from which this one cannot"
                  + " catch up; run 'network update' to merge the two")
              .formatted(unmergedFile.getSerialNumber()));
    }
    return problems;
  }

  public boolean hasUnmergedFile() {
    return unmergedFile != null;
  }

  /** Takes the operator's word that no later file exists. Returns false if none was needed. */
  public boolean confirmRestore() throws IOException {
    boolean needed = unconfirmed;
    marker.renew(false);
    unconfirmed = false;
    if (unmergedFile == null) {
      new RelayContacts(this).acceptHeldRelays();
    }
    return needed;
  }

  /**
   * Returns the time from which relays need each edition, by its serial number. For a file without
   * a snapshot, the modification time of network.dpn stands for the time of signing.
   */
  public Map<Integer, Long> readEditionNeededSeconds() throws IOException {
    Map<Integer, Long> recorded = state.readEditionNeededSeconds();
    Path file = path.resolve(NETWORK_FILE_NAME);
    return recorded.isEmpty() && Files.exists(file)
        ? StateSnapshot.addEditions(
            recorded, state.network(), Files.getLastModifiedTime(file).toInstant())
        : recorded;
  }

  /** Returns the state from which to issue codes and bundles. Refuses one that may be outdated. */
  public OperatorState getCurrentState() {
    if (unmergedFile != null || (unconfirmed && !dryRun)) {
      throw new RefusedException(listProblems().get(0));
    }
    return state;
  }

  /**
   * Starts the file that follows the latest one, since two with one serial number would split the
   * network. Only with {@code mayMerge} can it also follow another copy's file.
   */
  public NetworkUpdate startUpdate(boolean mayMerge) throws IOException {
    if (unconfirmed && dryRun) {
      noticeListener.accept(listProblems().get(0));
    }
    OperatorState own = mayMerge && (dryRun || !unconfirmed) ? state : getCurrentState();
    if (!node.isClockTrusted()) {
      throw new RefusedException(
          "clock_untrusted",
          ("this computer's date, %s, is before the time that your node has seen; correct it, or"
                  + " confirm it with 'driftpost clock set --data-dir %s'")
              .formatted(node.readTime(), path.resolve(NODE_NAME)));
    }
    own = own.needsUpgrade() ? own.withOffice(findOffice()) : own;
    StateMerger merger = unmergedFile == null ? null : new StateMerger(own, unmergedFile);
    OperatorState previous = merger == null ? own : merger.base;
    return new NetworkUpdate(
        previous,
        previous.equals(own) ? readEditionNeededSeconds() : previous.readEditionNeededSeconds(),
        node.readTime(),
        node.readConfirmedTime(),
        merger,
        state.needsUpgrade());
  }

  /**
   * Returns whether an update without changes has a purpose: a merge, or the snapshot or the
   * gateways' keys that an earlier release's file lacks.
   */
  public boolean needsUpdate() throws IOException {
    return unmergedFile != null
        || (state.network().getGatewayKeys().isEmpty()
            && state.couriers().stream().anyMatch(Courier::gateway))
        || (state.readEditionNeededSeconds().isEmpty()
            && (state.network().getSerialNumber() > 1 || stateFile.wasMigrated()));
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
      publishChange(startUpdate(false).buildChange());
    }
    return needed;
  }

  /** Commits an update, and installs it on the operator's node, from which it spreads. */
  public void publishChange(NetworkChange change) throws IOException {
    publishState(change.next(), change.officeChosen());
  }

  private void publishState(OperatorState next, boolean officeChosen) throws IOException {
    boolean setPosition =
        officeChosen
            || state.needsUpgrade()
            || !state.getOfficePosition().equals(next.getOfficePosition());
    saveState(next);
    unmergedFile = null;
    try {
      installNetwork(setPosition);
    } catch (IOException | RuntimeException e) {
      noticeListener.accept(
          "network file %s is signed and saved, but not published; the next operator command, such as 'network health', publishes it"
              .formatted(next.network().getSerialNumber()));
      throw e;
    }
  }

  /** With {@code setPosition}, the node also moves to the office. Each step can be repeated. */
  private void installNetwork(boolean setPosition) throws IOException {
    // The code holds the file, and stays valid when the office's own village has been revoked.
    RelayEntry office = state.getRelay(state.office());
    node.execute(
        Route.ENROLL_NODE, createObject().put("code", state.issueVillageCode(office).toText()));
    if (setPosition) {
      ObjectNode position = createObject().put("latitude", office.row().latitude());
      node.execute(Route.SET_POSITION, position.put("longitude", office.row().longitude()));
    }
    Set<String> contactNames = node.listContactNames();
    for (int number : state.network().getRevokedNumbers()) {
      String name = Provision.formatContactName(number);
      if (contactNames.contains(name)) {
        node.execute(Route.REMOVE_CONTACT, createObject().put("name", name));
      }
    }
    String html = ZonePage.renderHtml(state.createLayout(), state.network());
    PrivateFiles.replaceFile(path.resolve(MAP_NAME), html.getBytes(UTF_8));
    PrivateFiles.replaceFile(path.resolve(LAST_FILE_NAME), state.network().encode());
    // Last, since a current network.dpn marks the publication as finished.
    PrivateFiles.replaceFile(path.resolve(NETWORK_FILE_NAME), state.network().encode());
  }

  /**
   * Changes the secret of operator.json and of the node, or encrypts a plain operator.json. Close
   * the directory next. Returns whether it was encrypted before.
   */
  public boolean changeSecret(byte[] newSecret) throws IOException {
    byte[] oldSecret = stateFile.getSecret();
    node.releaseNode();
    if (oldSecret != null) {
      secretChange.startChange(oldSecret, newSecret);
    }
    if (!unconfirmed) {
      marker.renew(false);
    }
    stateFile.writeState(state, newSecret);
    try {
      secretChange.finishChange(newSecret);
    } catch (IOException | RuntimeException e) {
      noticeListener.accept(
          StateFile.NAME
              + " has the new passphrase, and the node may still have the old one; the next operator command, such as 'network health', changes that");
      throw e;
    }
    return oldSecret != null;
  }

  /** Returns whether the node may still have the passphrase that operator.json had before. */
  public static boolean isChangingSecret(Path directory) {
    return Files.exists(directory.resolve(SecretChange.FILE_NAME));
  }

  void saveState(OperatorState newState) throws IOException {
    if (!unconfirmed) {
      marker.renew(false);
    }
    stateFile.writeState(newState);
    state = newState;
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      node.close();
    }
  }
}
