package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.host.storage.FileCipher.NONCE_BYTES;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.driftpost.core.Node;
import org.driftpost.core.model.MixedStoreException;
import org.driftpost.core.model.StoreState;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;
import org.junitpioneer.jupiter.params.IntRangeSource;

/**
 * Copies one state of a store directory over another with real tools, which delete no file. A
 * directory must open with the last copy, or be refused unchanged and offer that copy as whole.
 */
@Execution(ExecutionMode.CONCURRENT)
class OverwrittenStoreTest {
  private static final int SEED_COUNT = 2;
  private static final String REPLACE_SCRIPT = "rm -r $2; cp -a $1 $2";

  /** A copy of a running node, in which a commit renames the watermark file after the listing. */
  private static final String LIVE_COPY_SCRIPT =
      "tar -cC $1 --exclude='.watermark-*' . | tar -xC $2";

  private static final List<RecordType> TYPES =
      List.of(RecordType.NETWORK, RecordType.ENVELOPE, RecordType.INBOX, RecordType.CHANNEL);

  enum CopyTool {
    CP_RECURSIVE("cp -r $1/. $2"),
    CP_ARCHIVE("cp -a $1/. $2"),
    RSYNC("rsync -a $1/ $2"),
    TAR("tar -cC $1 . | tar -xC $2");

    final String script;

    CopyTool(String script) {
      this.script = script;
    }
  }

  /** Each script gives a directory the metadata files that the release wrote. */
  enum Release {
    /** Its watermark file equals the current one. */
    V0_3_0(""),
    V0_4_0(
        "for file in $1/.watermark-*; do name=${file##*/}; printf ' history' >> $file;"
            + " printf '%s %s' ${name%-*-*}- $(echo $name | cut -d- -f5) > $1/.history; done; ");

    final String script;

    Release(String script) {
      this.script = script;
    }
  }

  private final KeyWrapper wrapper = new MockKeyWrapper();
  private final Set<List<String>> committedStates = new HashSet<>();
  @TempDir Path root;
  private Path directory;
  private Random random;
  private int changeCount;

  @CartesianTest
  void copyThatIsPutBackReplacesTheState(
      @CartesianTest.Enum CopyTool tool, @Values(booleans = {false, true}) boolean encrypted)
      throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createStore(tool.ordinal() * SEED_COUNT + seed, encrypted);
      List<String> firstRecords = changeStore();
      copyFiles(tool.script, "node", "first");
      List<String> secondRecords = changeStore();
      copyFiles(tool.script, "node", "second");
      changeStore();

      copyFiles(tool.script, "first", "node");
      assertRecords("node", firstRecords);
      changeStore();
      changeStore();
      // The two histories have now used the same file names for different entries.
      copyFiles(tool.script, "second", "node");
      assertRecords("node", secondRecords);
    }
  }

  @CartesianTest
  void repeatedBackupOpensWithItsLastState(
      @CartesianTest.Enum CopyTool tool, @Values(booleans = {false, true}) boolean encrypted)
      throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createStore(tool.ordinal() * SEED_COUNT + seed, encrypted);
      List<String> records = List.of();
      for (int backupIndex = 0; backupIndex < 3; backupIndex++) {
        records = changeStore();
        copyFiles(tool.script, "node", "backup");
      }
      changeStore();

      copyFiles(tool.script, "backup", "node");
      assertRecords("node", records);
      assertRecords("backup", records);
    }
  }

  @CartesianTest
  void repeatedBackupOverAnUnchangedNodeOpensWithItsLastState(
      @CartesianTest.Enum CopyTool tool, @Values(booleans = {false, true}) boolean abandoned)
      throws Exception {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createStore(tool.ordinal() * SEED_COUNT + seed, false);
      List<String> firstRecords = changeStore();
      copyFiles(tool.script, "node", "first");
      changeStore();
      copyFiles(tool.script, "node", "backup");
      if (abandoned) {
        copyFiles(tool.script, "first", "node");
        assertRecords("node", firstRecords);
      }
      List<String> records = changeStore();
      copyFiles(tool.script, "node", "backup");

      copyFiles(tool.script, "backup", "node");
      assertRecords("node", records);
    }
  }

  @Test
  void checkedBackupOpensWithALaterIncrementalCopy() throws Exception {
    createStore(0, false);
    insertRecords(5);
    copyFiles(CopyTool.CP_ARCHIVE.script, "node", "backup");
    runCommand("backup");
    // The check is later than the node's files, and earlier than its next commit.
    copyFiles("find $1 -exec touch -d @1 {} +; find $2 -exec touch -d @2 {} +", "node", "backup");
    List<String> records = eraseFirstRecord();

    copyFiles("cp -au $1/. $2", "node", "backup");

    copyFiles(REPLACE_SCRIPT, "backup", "restored");
    assertRecords("restored", records);
  }

  @Test
  void incrementalCopyThatSkipsTheFilesOfAUsedBackupIsRefused() throws Exception {
    createStore(0, false);
    insertRecords(5);
    copyFiles(CopyTool.CP_ARCHIVE.script, "node", "backup");
    insertRecords(1);
    runCommand("backup");
    // The command is later than the node's last commit.
    copyFiles("find $1 -exec touch -d @1 {} +; find $2 -exec touch -d @2 {} +", "node", "backup");

    copyFiles("cp -au $1/. $2", "node", "backup");

    assertThat(tryReadRecords("backup")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatIsOpenedInMemoryStaysUnchangedAndExportsItsState(boolean encrypted)
      throws Exception {
    createStore(0, encrypted);
    List<String> records = changeStore();
    copyFiles(CopyTool.CP_ARCHIVE.script, "node", "backup");
    Map<Path, Integer> hashes = hashFiles("backup");

    try (StoreFiles files = StoreFiles.open(directory.resolve("backup"), wrapper, true);
        StoreFiles restored = StoreFiles.create(directory.resolve("restored"), null)) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      store.commitEvenIfEmpty();
      assertThat(listRecords(store)).isEqualTo(records);
      Backup backup = new Backup(Backup.createArchive(files));
      assertThat(backup.isFromEncryptedStore()).isEqualTo(encrypted);
      backup.extractFiles(restored.getStorage());
    }

    assertThat(hashFiles("backup")).isEqualTo(hashes);
    assertThat(readRecords("restored")).isEqualTo(records);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupOfAnAbandonedHistoryIsReplaced(boolean encrypted) throws Exception {
    String script = CopyTool.CP_ARCHIVE.script;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createStore(seed, encrypted);
      List<String> firstRecords = changeStore();
      copyFiles(script, "node", "first");
      changeStore();
      changeStore();
      copyFiles(script, "node", "backup");
      copyFiles(script, "first", "node");
      assertRecords("node", firstRecords);
      List<String> records = changeStore();

      copyFiles(script, "node", "backup");
      assertRecords("backup", records);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderCopyOverANewerCopyKeepsEachIntactState(boolean encrypted) throws Exception {
    String script = CopyTool.CP_ARCHIVE.script;
    for (int seed = 0; seed < 5 * SEED_COUNT; seed++) {
      createStore(seed, encrypted);
      List<String> olderRecords = changeStore();
      copyFiles(script, "node", "older");
      List<String> newerRecords = changeStore();
      copyFiles(script, "node", "newer");

      copyFiles(script, "older", "newer");
      if (containsSameFiles("newer", "node")) {
        copyFiles(REPLACE_SCRIPT, "newer", "duplicate");
        assertRecords("duplicate", newerRecords);
      }
      assertRecords("newer", olderRecords);
    }
  }

  @Test
  void newerSegmentsWithoutTheirWatermarkReplaceTheState() throws Exception {
    for (int seed = 0; seed < 5 * SEED_COUNT; seed++) {
      createStore(seed, false);
      changeStore();
      copyFiles("cp $1/* $2", "node", "backup");
      List<String> records = changeStore();

      copyFiles("cp $1/* $2", "node", "backup");
      assertRecords("backup", records);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyFromBeforeWatermarksReplacesTheState(boolean encrypted) throws Exception {
    createStore(0, encrypted);
    assumeTrue(!Files.exists(directory.resolve("node/.restore-marker")), "needs birth times");
    List<String> records = insertRecords(5);
    copyFiles("cp $1/* $2", "node", "copy");
    new ChangeTimeMarker(directory.resolve("copy")).renew();
    if (encrypted) {
      removeCheckValuesOfCopy();
    }
    insertRecords(40);

    copyFiles(CopyTool.CP_ARCHIVE.script, "copy", "node");

    assertRecords("node", records);
  }

  @Test
  void incompleteCopyIsRefusedUntilItIsRepeated() throws Exception {
    createStore(0, false);
    List<String> records = insertRecords(40);
    copyFiles(CopyTool.CP_ARCHIVE.script, "node", "copy");
    insertRecords(40);
    copyFiles(CopyTool.CP_ARCHIVE.script, "copy", "node");
    Path node = directory.resolve("node");
    Files.delete(Collections.min(PrivateFiles.listFiles(node, "v1-*")));
    List<Path> files = PrivateFiles.listFiles(node, "*");

    assertThatThrownBy(() -> readRecords("node")).hasMessageContaining("into an empty directory");
    assertThat(PrivateFiles.listFiles(node, "*")).hasSameElementsAs(files);

    copyFiles(CopyTool.CP_ARCHIVE.script, "copy", "node");
    assertRecords("node", records);
  }

  @CartesianTest
  void randomCopiesOpenWithTheExpectedStateOrAreRefused(
      @IntRangeSource(from = 0, to = 10) int seed,
      @Values(booleans = {false, true}) boolean encrypted)
      throws Exception {
    createStore(seed, encrypted);
    String script = CopyTool.CP_ARCHIVE.script;
    List<String> earlyRecords = changeStore();
    copyFiles(script, "node", "early");
    copyFiles(script, "node", "backup");
    List<String> backupRecords = earlyRecords;
    for (int step = 0; step < 6; step++) {
      List<String> nodeRecords = changeStore();
      assertInterruptedCopy("node", "backup");
      assertInterruptedCopy("backup", "node");
      switch (random.nextInt(6)) {
        case 0 -> assertRecords("backup", backupRecords);
        case 1 -> {
          copyFiles(script, "early", "node");
          assertRecords("node", earlyRecords);
        }
        case 2 -> {
          copyFiles(script, "backup", "node");
          assertRecords("node", backupRecords);
        }
        default -> {
          copyFiles(script, "node", "backup");
          backupRecords = nodeRecords;
        }
      }
      copyFiles(REPLACE_SCRIPT, "backup", "restored");
      assertRecords("restored", backupRecords);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupThatMissedTheWatermarkOpensWithItsLastState(boolean encrypted) throws Exception {
    for (int seed = 0; seed < 3 * SEED_COUNT; seed++) {
      createStore(seed, encrypted);
      for (int backupIndex = 0; backupIndex < 2; backupIndex++) {
        changeStore();
        copyFiles(CopyTool.CP_ARCHIVE.script, "node", "backup");
      }
      List<String> records = changeStore();

      copyFiles(LIVE_COPY_SCRIPT, "node", "backup");
      assertRecords("backup", records);
    }
  }

  @CartesianTest
  void lostTailOfACopyIsReportedAsDamage(
      @Values(ints = {1, 2}) int copyCount,
      @Values(booleans = {false, true}) boolean truncated,
      @Values(booleans = {false, true}) boolean encrypted)
      throws Exception {
    createStore(0, encrypted);
    for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
      insertRecords(3);
      copyFiles(CopyTool.CP_ARCHIVE.script, "node", "backup");
    }
    copyFiles(REPLACE_SCRIPT, "backup", "intact");
    Path head = Collections.max(PrivateFiles.listFiles(directory.resolve("backup"), "v1-*"));
    byte[] content = Files.readAllBytes(head);
    byte[] prefix = Arrays.copyOf(content, content.length - 100);
    Files.write(head, truncated ? prefix : Arrays.copyOf(prefix, content.length));

    assertThat(readDamagedRegionCount("intact")).isZero();
    assertThat(readDamagedRegionCount("backup")).isPositive();
    assertThat(runCommand("backup")).hasSize(3 * copyCount - 1);
    assertThat(readDamagedRegionCount("backup")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostEndMarkerInARepeatedBackupCostsOnlyItsRecords(boolean encrypted) throws Exception {
    createStore(0, encrypted);
    List<String> records = List.of();
    for (int copyIndex = 0; copyIndex < 3; copyIndex++) {
      records = insertRecords(30);
      copyFiles(CopyTool.CP_ARCHIVE.script, "node", "backup");
    }
    Path segment = Collections.min(PrivateFiles.listFiles(directory.resolve("backup"), "v1-*"));
    byte[] content = Files.readAllBytes(segment);
    Arrays.fill(content, content.length - 100, content.length, (byte) 0);
    Files.write(segment, content);

    assertThat(tryReadRecords("backup")).isNull();
    List<StoreState> states = listStates("backup");
    StoreState newest = states.get(states.size() - 1);
    assertThat(newest.whole()).isFalse();
    keepState("backup", newest);
    assertThat(readDamagedRegionCount("backup")).isPositive();
    assertThat(readRecords("backup")).isSubsetOf(records).hasSize(records.size() - 1);
  }

  @Test
  void copyOfAnUnopenedRestoreIsRefusedAndOffersBothStates() throws Exception {
    createStore(0, false);
    List<String> records = insertRecords(5);
    copyFiles(CopyTool.CP_ARCHIVE.script, "node", "early");
    List<String> laterRecords = eraseFirstRecord();
    copyFiles(CopyTool.CP_ARCHIVE.script, "early", "node");

    copyFiles(REPLACE_SCRIPT, "node", "backup");

    assertThat(tryReadRecords("backup")).isNull();
    assertRecords("backup", records);
    assertRecords("node", laterRecords);
  }

  @Test
  void segmentsThatArePutBackWithoutTheirWatermarkAreRefusedAndOfferBothStates() throws Exception {
    createStore(0, false);
    List<String> records = insertRecords(5);
    copyFiles("cp $1/* $2", "node", "early");
    List<String> laterRecords = eraseFirstRecord();

    copyFiles("cp $1/* $2", "early", "node");

    assertThat(tryReadRecords("node")).isNull();
    copyFiles(REPLACE_SCRIPT, "node", "duplicate");
    assertRecords("duplicate", records);
    assertRecords("node", laterRecords);
  }

  @Test
  void repeatedBackupWithOneStateOpensWithoutASelection() throws Exception {
    createStore(0, false);
    List<String> records = List.of();
    for (int copyIndex = 0; copyIndex < 3; copyIndex++) {
      records = insertRecords(10);
      copyFiles(CopyTool.CP_ARCHIVE.script, "node", "backup");
    }

    assertThat(readRecords("backup")).isEqualTo(records);
  }

  @Test
  void hardLinkedSnapshotIsNotDamagedByLaterCommits() throws Exception {
    createStore(0, false);
    List<String> records = insertRecords(3);
    copyFiles("cp -al $1/. $2", "node", "snapshot");
    insertRecords(3);

    copyFiles("cp -a --remove-destination $1/. $2", "snapshot", "node");

    assertThat(readDamagedRegionCount("snapshot")).isZero();
    assertRecords("snapshot", records);
    assertRecords("node", records);
  }

  @Test
  void interruptedCopyUnderAnotherKeyDoesNotOpenThePrefixOfTheLog() throws Exception {
    randomCopiesOpenWithTheExpectedStateOrAreRefused(75, true);
  }

  @Test
  void backupWithTwoHistoriesOverANewerUnopenedCopyIsRefused() throws Exception {
    randomCopiesOpenWithTheExpectedStateOrAreRefused(57, false);
  }

  @Test
  void liveCopyThatIsPutBackReplacesTheState() throws Exception {
    createStore(0, false);
    insertRecords(5);
    copyFiles(CopyTool.CP_ARCHIVE.script, "node", "backup");
    List<String> records = insertRecords(1);
    copyFiles(LIVE_COPY_SCRIPT, "node", "backup");
    eraseFirstRecord();

    copyFiles(CopyTool.CP_ARCHIVE.script, "backup", "node");

    assertRecords("node", records);
  }

  /**
   * The model: a backup directory, its duplicate, and a node that it overwrites have the last copy.
   */
  @CartesianTest
  void randomBackupsOfARunningNodeKeepTheLastCopy(
      @IntRangeSource(from = 0, to = 10) int seed,
      @Values(booleans = {false, true}) boolean encrypted)
      throws Exception {
    createStore(seed, encrypted);
    String script = CopyTool.CP_ARCHIVE.script;
    for (int step = 0; step < 6; step++) {
      List<String> records = changeStore();
      copyFiles(step > 0 && random.nextBoolean() ? LIVE_COPY_SCRIPT : script, "node", "backup");
      copyFiles(REPLACE_SCRIPT, "backup", "restored");
      assertRecords("restored", records);
      switch (random.nextInt(4)) {
        case 0 -> assertRecords("backup", records);
        case 1 -> {
          copyFiles(script, "backup", "node");
          assertRecords("node", records);
        }
        default -> {}
      }
    }
  }

  @CartesianTest
  void laterCopyOfAnEarlierReleaseReplacesACheckedCopy(
      @CartesianTest.Enum Release release, @Values(booleans = {false, true}) boolean opensDuplicate)
      throws Exception {
    createStore(0, false);
    insertRecords(5);
    copyAsRelease(release, "node", "backup");
    runCommand("backup");
    insertRecords(5);
    List<String> records = eraseFirstRecord();

    copyAsRelease(release, "node", "backup");

    copyFiles(REPLACE_SCRIPT, "backup", "restored");
    assertRecords(opensDuplicate ? "restored" : "backup", records);
  }

  @CartesianTest
  void randomBackupsAcrossUpgradesKeepTheLastCopy(
      @IntRangeSource(from = 0, to = 10) int seed,
      @Values(booleans = {false, true}) boolean encrypted)
      throws Exception {
    createStore(seed, encrypted);
    String script = CopyTool.CP_ARCHIVE.script;
    int firstUpgradeStep = 1 + random.nextInt(3);
    int secondUpgradeStep = firstUpgradeStep + random.nextInt(3);
    for (int step = 0; step < 6; step++) {
      List<String> records = changeStore();
      if (step < secondUpgradeStep) {
        copyAsRelease(step < firstUpgradeStep ? Release.V0_3_0 : Release.V0_4_0, "node", "backup");
      } else {
        copyFiles(script, "node", "backup");
      }
      copyFiles(REPLACE_SCRIPT, "backup", "restored");
      assertRecords("restored", records);
      switch (random.nextInt(4)) {
        case 0 -> assertRecords("backup", records);
        case 1 -> {
          if (random.nextBoolean()) {
            changeStore();
          }
          copyFiles(script, "backup", "node");
          assertRecords("node", records);
        }
        default -> {}
      }
    }
  }

  private void copyAsRelease(Release release, String source, String destination) throws Exception {
    copyFiles(REPLACE_SCRIPT, source, "converted");
    copyFiles(release.script + CopyTool.CP_ARCHIVE.script, "converted", destination);
  }

  /** Erases one record of the store {@code node}, which retires its segment. Returns the others. */
  private List<String> eraseFirstRecord() throws IOException {
    try (StoreFiles files = openFiles("node")) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      store.remove(store.listIds(RecordType.INBOX)[0]);
      store.eraseDeadRecords();
      return listRecords(store);
    }
  }

  /** Writes a random prefix of the files of {@code source} over a duplicate of the destination. */
  private void assertInterruptedCopy(String source, String destination) throws Exception {
    copyFiles(REPLACE_SCRIPT, destination, "partial");
    List<Path> files = new ArrayList<>(PrivateFiles.listFiles(directory.resolve(source), "*"));
    files.sort(null);
    int segmentCount = PrivateFiles.listFiles(directory.resolve(source), "v1-*").size();
    for (Path file : files.subList(0, files.size() - 1 - random.nextInt(segmentCount))) {
      Path target = directory.resolve("partial").resolve(file.getFileName());
      Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING, LinkOption.NOFOLLOW_LINKS);
    }
    List<String> records = tryReadRecords("partial");
    if (records != null) {
      assertThat(committedStates.contains(records)).as("%s over %s", source, destination).isTrue();
    }
  }

  /** Returns null after a refusal, which must change no segment and no watermark file. */
  private @Nullable List<String> tryReadRecords(String name) throws IOException {
    Map<Path, Integer> hashes = hashFiles(name);
    try {
      return readRecords(name);
    } catch (MixedStoreException e) {
      assertThat(hashFiles(name)).isEqualTo(hashes);
      return null;
    }
  }

  private List<StoreState> listStates(String name) throws IOException {
    try (StoreFiles files = openFiles(name)) {
      return Node.listStoreStates(files.getStorage());
    }
  }

  private void keepState(String name, StoreState state) throws IOException {
    try (StoreFiles files = openFiles(name)) {
      files.keepState(state.id());
    }
  }

  /** Returns whether {@code name} has each segment and key file of {@code source} unchanged. */
  private boolean containsSameFiles(String name, String source) throws IOException {
    for (Path file : PrivateFiles.listFiles(directory.resolve(source), "{v1-*,.encryption-*}")) {
      if (Files.mismatch(file, directory.resolve(name).resolve(file.getFileName())) >= 0) {
        return false;
      }
    }
    return true;
  }

  private Map<Path, Integer> hashFiles(String name) throws IOException {
    Map<Path, Integer> hashes = new HashMap<>();
    for (Path file : PrivateFiles.listFiles(directory.resolve(name), "{v1-*,.watermark-*}")) {
      hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
    }
    return hashes;
  }

  /** Commits and marks the directory as an original, as each command does. Returns its records. */
  private List<String> runCommand(String name) throws IOException {
    try (StoreFiles files = openFiles(name)) {
      RecordStore store = openStore(files);
      store.commitEvenIfEmpty();
      files.renewMarker();
      return listRecords(store);
    }
  }

  /** Encrypts the segments of the copy as release 0.1.0 did, under a wholly random nonce. */
  private void removeCheckValuesOfCopy() throws IOException {
    FileCipher cipher =
        new FileCipher(new KeyFile(directory.resolve("node"), wrapper).read().logKey());
    for (Path segment : PrivateFiles.listFiles(directory.resolve("copy"), "v1-*")) {
      byte[] content = Files.readAllBytes(segment);
      int length = content.length - NONCE_BYTES;
      byte[] nonce = Arrays.copyOf(content, NONCE_BYTES);
      cipher.applyKeystream(nonce, 0, content, NONCE_BYTES, length);
      random.nextBytes(nonce);
      cipher.applyKeystream(nonce, 0, content, NONCE_BYTES, length);
      System.arraycopy(nonce, 0, content, 0, NONCE_BYTES);
      Files.write(segment, content);
    }
  }

  private void createStore(int seed, boolean encrypted) throws IOException {
    random = new Random(seed);
    directory = Files.createDirectory(root.resolve("seed-" + seed));
    try (StoreFiles files =
        StoreFiles.create(directory.resolve("node"), encrypted ? wrapper : null)) {
      RecordStore.create(files.getStorage(), 100_000, seed, NodeListener.NONE).commit();
      files.renewMarker();
    }
  }

  private List<String> insertRecords(int recordCount) throws IOException {
    try (StoreFiles files = openFiles("node")) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      for (int i = 0; i < recordCount; i++) {
        store.insert(RecordType.INBOX, new byte[300], 0, 300, i);
        store.commit();
      }
      return listRecords(store);
    }
  }

  /** Commits random changes to the store {@code node}, and returns its records. */
  private List<String> changeStore() throws IOException {
    List<String> records;
    try (StoreFiles files = openFiles("node")) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      files.renewMarker();
      // An erasure changes the key, which hides the segments of the other state.
      boolean erases = random.nextBoolean();
      for (int remaining = 1 + random.nextInt(30); remaining > 0; remaining--) {
        for (int i = 0; i < 10; i++) {
          stageRandomChange(store);
        }
        store.commit();
        committedStates.add(listRecords(store));
        if (erases && random.nextInt(8) == 0) {
          store.eraseDeadRecords();
        }
      }
      records = listRecords(store);
    }
    // rsync skips a file of the same size that was modified in the same second.
    changeCount++;
    for (Path file : PrivateFiles.listFiles(directory.resolve("node"), "{v1-*,.encryption-*}")) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(changeCount * 10_000L));
    }
    return records;
  }

  private void stageRandomChange(RecordStore store) {
    RecordType type = TYPES.get(random.nextInt(TYPES.size()));
    int[] ids = store.listIds(type);
    if (ids.length > random.nextInt(20)) {
      // Mostly recent records, so that old segments stay and compaction leaves gaps.
      store.remove(ids[random.nextInt(8) == 0 ? random.nextInt(ids.length) : ids.length - 1]);
    } else if (ids.length > 0 && random.nextInt(4) == 0) {
      store.setState(ids[random.nextInt(ids.length)], random.nextInt(100));
    } else {
      byte[] body = new byte[1 + random.nextInt(600)];
      random.nextBytes(body);
      store.insert(type, body, 0, body.length, 0);
    }
  }

  /** Opens the directory, after selecting the whole state with those records if it is refused. */
  private void assertRecords(String name, List<String> expected) throws Exception {
    List<String> records = tryReadRecords(name);
    if (records == null) {
      keepState(name, findWholeState(name, expected));
      assertThat(readDamagedRegionCount(name)).as("%s in %s", name, directory).isZero();
      records = readRecords(name);
    }
    assertThat(records).as("%s in %s", name, directory).isEqualTo(expected);
    assertThat(runCommand(name)).as("%s in %s, reopened", name, directory).isEqualTo(expected);
  }

  private StoreState findWholeState(String name, List<String> records) throws Exception {
    for (StoreState state : listStates(name)) {
      copyFiles(REPLACE_SCRIPT, name, "candidate");
      keepState("candidate", state);
      if (state.whole() && readRecords("candidate").equals(records)) {
        return state;
      }
    }
    throw new AssertionError(name + " in " + directory + " lacks the state: " + listStates(name));
  }

  private List<String> readRecords(String name) throws IOException {
    try (StoreFiles files = openFiles(name)) {
      return listRecords(openStore(files));
    }
  }

  private int readDamagedRegionCount(String name) throws IOException {
    try (StoreFiles files = openFiles(name)) {
      return openStore(files).getDamagedRegionCount();
    }
  }

  private static RecordStore openStore(StoreFiles files) throws IOException {
    files.checkNotMixed();
    return RecordStore.open(files.getStorage(), NodeListener.NONE);
  }

  private StoreFiles openFiles(String name) throws IOException {
    return StoreFiles.open(directory.resolve(name), wrapper, false);
  }

  private void copyFiles(String script, String source, String destination) throws Exception {
    Files.createDirectories(directory.resolve(destination));
    ProcessBuilder builder = new ProcessBuilder("sh", "-ec", script, "sh", source, destination);
    int exitStatus = builder.directory(directory.toFile()).start().waitFor();
    assumeTrue(exitStatus != 127 || "true".equals(System.getenv("CI")), "a tool is not installed");
    assertThat(exitStatus).as(script).isZero();
  }

  private static List<String> listRecords(RecordStore store) {
    List<String> records = new ArrayList<>();
    for (RecordType type : TYPES) {
      store.forEach(
          type,
          (id, buffer, offset, length) -> {
            int hash = Arrays.hashCode(Arrays.copyOfRange(buffer, offset, offset + length));
            records.add(type + " " + id + " " + store.getState(id) + " " + hash);
          });
    }
    records.sort(null);
    return records;
  }
}
