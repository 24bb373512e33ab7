package org.driftpost.operator.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.driftpost.host.api.Json.createObject;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.MalformedDataException;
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
  private final Consumer<String> noticeListener;
  private OperatorState state;

  /** A later file than that of {@code state}, without the snapshot that catching up needs. */
  private @Nullable NetworkFile unmergedFile;

  /** Locks and reads the directory. Call {@link #synchronize} before any other method. */
  public NetworkDirectory(
      Path path,
      SecretSource secretSource,
      OperatorNode.Opener opener,
      Consumer<String> noticeListener)
      throws IOException {
    DirectoryLock acquired = DirectoryLock.tryAcquire(path);
    if (acquired == null) {
      throw new RefusedException(path + " is in use by another command");
    }
    lock = acquired;
    this.path = path;
    this.noticeListener = noticeListener;
    stateFile = new StateFile(path, null);
    try {
      state = stateFile.readState(secretSource);
      node = opener.openNode(state, stateFile.getSecret());
    } catch (IOException | RuntimeException e) {
      lock.close();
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

  /** Commits a new network. Opening the directory then creates its node and its other files. */
  public static void writeState(Path path, OperatorState state, byte @Nullable [] secret)
      throws IOException {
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
   * Catches up with the latest file that the node or network.dpn has, and finishes an interrupted
   * publication. A {@code dryRun} changes only the state in memory.
   */
  public void synchronize(boolean dryRun) throws IOException {
    NetworkFile installed = node.readNetwork();
    if (!Arrays.equals(installed.getSignerKey(), state.network().getSignerKey())) {
      throw new RefusedException(
          path.resolve(NODE_NAME) + " belongs to another network than " + StateFile.NAME);
    }
    NetworkFile written = readWrittenFile();
    StateMerger missedFileMerger = written == null ? null : createMissedFileMerger(written);
    NetworkFile latest = written != null && installed.isSupersededBy(written) ? written : installed;
    if (!latest.isSupersededBy(state.network()) && !state.hasNetwork(latest)) {
      catchUp(latest, installed, dryRun);
    } else if (written != null && isForkedFile(written)) {
      catchUp(written, installed, dryRun);
    } else if (written != null && missedFileMerger != null) {
      noticeListener.accept(
          "another copy had signed network file %s, which is now merged. Repeat any change that this undoes"
              .formatted(written.getSerialNumber()));
      commitMerge(repeatChanges(missedFileMerger, "another copy"), dryRun);
    } else if (!dryRun
        && !state.needsUpgrade()
        && !(state.hasNetwork(installed) && state.hasNetwork(written))) {
      installNetwork(true);
      if (written != null) {
        noticeListener.accept(
            "installed network file "
                + state.network().getSerialNumber()
                + ", which an earlier command had signed, on your node");
      }
    }
    if (!dryRun && unmergedFile == null) {
      new Provisioner(this).recoverProvisions();
    }
  }

  /** Returns network.dpn, or null if it is missing or damaged, so that it is written again. */
  private @Nullable NetworkFile readWrittenFile() throws IOException {
    try {
      return NetworkFile.decode(PrivateFiles.readIfIntact(path.resolve(NETWORK_FILE_NAME)));
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private void catchUp(NetworkFile latest, NetworkFile installed, boolean dryRun)
      throws IOException {
    OperatorState later = StateSnapshot.readState(state.signingKey(), latest);
    if (later == null) {
      unmergedFile = latest;
      return;
    }
    StateMerger merger = new StateMerger(state, later);
    noticeListener.accept(
        "%s was an old copy, and has caught up with network file %s. Repeat any change that this undoes"
            .formatted(StateFile.NAME, latest.getSerialNumber()));
    OperatorState merged = merger.getMergedState();
    // The node refuses a file with the serial number of its own.
    if (merger.hasLostChanges()
        || !(later.hasNetwork(installed)
            || latest.getSerialNumber() > installed.getSerialNumber())) {
      merged = repeatChanges(merger, "the old copy");
    } else {
      merger.listDifferences(merged).forEach(line -> noticeListener.accept("  " + line));
    }
    commitMerge(merged, dryRun);
  }

  /**
   * Returns whether another copy of this directory has signed {@code file} under the current serial
   * number.
   */
  private boolean isForkedFile(NetworkFile file) {
    NetworkFile own = state.network();
    return Arrays.equals(file.getSignerKey(), own.getSignerKey())
        && !file.isRelayEdition()
        && file.getSerialNumber() == own.getSerialNumber()
        && !state.hasNetwork(file);
  }

  /** Returns null unless {@code file} is an earlier one on which the state does not build. */
  private @Nullable StateMerger createMissedFileMerger(NetworkFile file) throws IOException {
    OperatorState earlier =
        file.isSupersededBy(state.network())
            ? StateSnapshot.readState(state.signingKey(), file)
            : null;
    if (earlier == null) {
      return null;
    }
    StateMerger merger = StateMerger.createForMissedFile(earlier, state);
    return merger.hasLostChanges() ? merger : null;
  }

  private OperatorState repeatChanges(StateMerger merger, String signerDescription)
      throws IOException {
    Instant now = node.readTime();
    OperatorState merged = merger.getMergedState();
    NetworkUpdate update =
        new NetworkUpdate(merged, merged.readEditionNeededSeconds(), now, false, false);
    merger.repeatChanges(update, now);
    NetworkChange change = update.buildChange();
    merged = change.next();
    merger.listDifferences(merged).forEach(line -> noticeListener.accept("  " + line));
    noticeListener.accept(
        "network file %s repeats the revocations and other changes that %s had signed"
            .formatted(merged.network().getSerialNumber(), signerDescription));
    merger.listRepeatedRevocations().forEach(line -> noticeListener.accept("  " + line));
    change.listRisks().forEach(line -> noticeListener.accept("  " + line));
    if (merged.network().getKeySchedule().getNewestNumber()
        != change.previous().network().getKeySchedule().getNewestNumber()) {
      noticeListener.accept("  Nodes switch keys at " + change.getKeySwitchTime());
    }
    return merged;
  }

  private void commitMerge(OperatorState merged, boolean dryRun) throws IOException {
    if (dryRun) {
      state = merged;
    } else {
      publishState(
          merged,
          state.needsUpgrade() || !state.getOfficePosition().equals(merged.getOfficePosition()));
    }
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

  /** Returns the state from which to issue codes and bundles. Refuses one that is out of date. */
  public OperatorState getCurrentState() {
    if (unmergedFile != null) {
      throw createOldBackupError(unmergedFile);
    }
    return state;
  }

  static RefusedException createOldBackupError(NetworkFile laterFile) {
    return new RefusedException(
        ("%s is older than your node's network file %s, from which it cannot catch up; restore a"
                + " later backup, or run 'network update' with the current spreadsheet")
            .formatted(StateFile.NAME, laterFile.getSerialNumber()));
  }

  /**
   * Starts the file that follows the latest one, since two with one serial number would split the
   * network.
   */
  public NetworkUpdate startUpdate() throws IOException {
    JsonNode warnings = node.execute(Route.GET_STATUS).path("warnings");
    if (warnings.findValuesAsText("code").contains("restored")) {
      noticeListener.accept(
          "your node was restored from a copy; unless it has met a phone since, this update may undo a later one");
    }
    OperatorState current = unmergedFile == null ? state : state.withNetwork(unmergedFile);
    return new NetworkUpdate(
        state.needsUpgrade() ? current.withOffice(findOffice()) : current,
        readEditionNeededSeconds(),
        node.readTime(),
        unmergedFile != null,
        state.needsUpgrade());
  }

  /** Returns whether an earlier release has left a file from which no old copy can catch up. */
  public boolean needsSnapshot() throws IOException {
    return state.readEditionNeededSeconds().isEmpty()
        && (state.network().getSerialNumber() > 1 || stateFile.wasMigrated());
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
    publishState(change.next(), state.needsUpgrade() || change.movesOffice());
  }

  private void publishState(OperatorState next, boolean setPosition) throws IOException {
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
    // Last, since a current network.dpn marks the publication as finished.
    PrivateFiles.replaceFile(path.resolve(NETWORK_FILE_NAME), state.network().encode());
  }

  void saveState(OperatorState newState) throws IOException {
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
