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
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** Copies one state of a store directory over another with real tools, which delete no file. */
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

  private final KeyWrapper wrapper = new MockKeyWrapper();
  private final Set<List<String>> committedStates = new HashSet<>();
  private String refusalMessage = "";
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
      changeStore();
      copyFiles(tool.script, "node", "first");
      changeStore();
      copyFiles(tool.script, "node", "backup");
      if (abandoned) {
        copyFiles(tool.script, "first", "node");
      }
      List<String> records = changeStore();
      copyFiles(tool.script, "node", "backup");

      copyFiles(tool.script, "backup", "node");
      assertThat(readDamagedRegionCount("node")).isZero();
      assertRecords("node", records);
    }
  }

  @Test
  void copyWithoutAHistoryFileReplacesTheStateThatItOverwrites() throws Exception {
    createStore(0, false);
    List<String> records = insertRecords(5);
    copyFiles(CopyTool.CP_ARCHIVE.script + "; rm $2/.history", "node", "copy");
    insertRecords(40);

    copyFiles(CopyTool.CP_ARCHIVE.script, "copy", "node");

    assertRecords("node", records);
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
  @ExpectedToFail(
      value = "cp -u skips the files that the check has changed, and leaves no trace of the copy",
      withExceptions = AssertionError.class)
  void checkedBackupOpensWithAnIncrementalCopyOfCommitsBeforeTheCheck() throws Exception {
    createStore(0, false);
    insertRecords(5);
    copyFiles(CopyTool.CP_ARCHIVE.script, "node", "backup");
    List<String> records = insertRecords(1);
    runCommand("backup");
    // The check is later than the node's last commit.
    copyFiles("find $1 -exec touch -d @1 {} +; find $2 -exec touch -d @2 {} +", "node", "backup");

    copyFiles("cp -au $1/. $2", "node", "backup");

    copyFiles(REPLACE_SCRIPT, "backup", "restored");
    assertRecords("restored", records);
  }

  @CartesianTest
  void readOnlyBackupOpensAndExportsItsLastCopy(
      @IntRangeSource(from = 0, to = SEED_COUNT) int seed,
      @Values(booleans = {false, true}) boolean encrypted)
      throws Exception {
    createStore(seed, encrypted);
    String script = CopyTool.CP_ARCHIVE.script;
    changeStore();
    copyFiles(script, "node", "first");
    changeStore();
    changeStore();
    copyFiles(script, "node", "backup");
    copyFiles(script, "first", "node");
    List<String> records = changeStore();
    copyFiles(script, "node", "backup");
    Map<Path, Integer> hashes = hashFiles("backup");

    try (StoreFiles files = StoreFiles.open(directory.resolve("backup"), wrapper, true);
        StoreFiles restored = StoreFiles.create(directory.resolve("restored"), null)) {
      assertThat(listRecords(RecordStore.open(files.getStorage(), NodeListener.NONE)))
          .isEqualTo(records);
      Backup backup = new Backup(Backup.createArchive(files));
      assertThat(backup.isFromEncryptedStore()).isEqualTo(encrypted);
      backup.extractFiles(restored.getStorage());
    }

    assertThat(hashFiles("backup")).isEqualTo(hashes);
    assertRecords("restored", records);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupOfAnAbandonedHistoryIsReplaced(boolean encrypted) throws Exception {
    String script = CopyTool.CP_ARCHIVE.script;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      createStore(seed, encrypted);
      changeStore();
      copyFiles(script, "node", "first");
      changeStore();
      changeStore();
      copyFiles(script, "node", "backup");
      copyFiles(script, "first", "node");
      List<String> records = changeStore();

      copyFiles(script, "node", "backup");
      assertRecords("backup", records);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void olderCopyOverANewerCopyOpensAsOneWholeStateOrIsRefused(boolean encrypted) throws Exception {
    String script = CopyTool.CP_ARCHIVE.script;
    for (int seed = 0; seed < 5 * SEED_COUNT; seed++) {
      createStore(seed, encrypted);
      List<String> olderRecords = changeStore();
      copyFiles(script, "node", "older");
      List<String> newerRecords = changeStore();
      copyFiles(script, "node", "newer");

      copyFiles(script, "older", "newer");
      boolean isNewerStateIntact = containsSameFiles("newer", "node");
      List<String> records = tryReadRecords("newer");
      if (records == null) {
        assertThat(isNewerStateIntact).as("refused an intact state in %s", directory).isFalse();
        deleteFilesAfter("newer", refusalMessage.substring(refusalMessage.lastIndexOf(' ') + 1));
        records = readRecords("newer");
      }
      assertThat(records).as("%s", directory).isIn(olderRecords, newerRecords);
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
        case 0 -> assertThat(runCommand("backup")).isEqualTo(backupRecords);
        case 1 -> {
          copyFiles(script, "early", "node");
          assertThat(runCommand("node")).isEqualTo(earlyRecords);
        }
        case 2 -> {
          copyFiles(script, "backup", "node");
          assertThat(runCommand("node")).isEqualTo(backupRecords);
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

  @Test
  void historiesOfUnknownOrderAreRefusedUntilOneIsSelected() throws Exception {
    createStore(0, false);
    String script = CopyTool.CP_ARCHIVE.script;
    insertRecords(1);
    copyFiles(script, "node", "early");
    try (StoreFiles files = openFiles("node")) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      store.remove(store.listIds(RecordType.INBOX)[0]);
      store.commit();
      store.eraseDeadRecords();
    }
    copyFiles(script, "node", "backup");
    copyFiles(REPLACE_SCRIPT, "early", "node");
    runCommand("node");
    List<String> records = insertRecords(2);
    // Release 0.3.0 has no history file.
    copyFiles(script + "; rm $2/.history", "node", "backup");

    assertThat(tryReadRecords("backup")).isNull();

    Path head = Collections.max(PrivateFiles.listFiles(directory.resolve("node"), "v1-*"));
    assertThat(refusalMessage).contains(String.valueOf(head.getFileName()));
    deleteFilesAfter("backup", String.valueOf(head.getFileName()));
    assertRecords("backup", records);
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

    assertThat(readDamagedRegionCount("backup")).isPositive();
    assertThat(readRecords("backup")).isSubsetOf(records).hasSize(records.size() - 1);
  }

  @Test
  @ExpectedToFail(
      value = "ST35: the files equal those of a backup with a stale history file",
      withExceptions = AssertionError.class)
  void copyOfAnUnopenedRestoreOpensWithTheRestoredState() throws Exception {
    createStore(0, false);
    List<String> records = insertRecords(5);
    copyFiles(CopyTool.CP_ARCHIVE.script, "node", "early");
    eraseFirstRecord();
    copyFiles(CopyTool.CP_ARCHIVE.script, "early", "node");

    copyFiles(REPLACE_SCRIPT, "node", "backup");

    assertRecords("backup", records);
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
  @ExpectedToFail(
      value = "ST29: the files can equal those of a whole backup with a stale history file",
      withExceptions = AssertionError.class)
  void backupWithTwoHistoriesOverANewerUnopenedCopyIsRefused() throws Exception {
    randomCopiesOpenWithTheExpectedStateOrAreRefused(57, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterLegacyCopyReplacesACheckedCopy(boolean opensDuplicate) throws Exception {
    createStore(0, false);
    insertRecords(5);
    copyAsLegacyRelease("node", "backup");
    runCommand("backup");
    insertRecords(5);
    List<String> records = eraseFirstRecord();

    copyAsLegacyRelease("node", "backup");

    copyFiles(REPLACE_SCRIPT, "backup", "restored");
    assertRecords(opensDuplicate ? "restored" : "backup", records);
  }

  @Test
  @ExpectedToFail(
      value = "ST42: a copy of release 0.3.0 has no history file that could order it",
      withExceptions = AssertionError.class)
  void legacyCopyThatIsPutBackReplacesAnUpgradedState() throws Exception {
    createStore(0, false);
    List<String> records = insertRecords(5);
    copyAsLegacyRelease("node", "backup");
    eraseFirstRecord();

    copyFiles(CopyTool.CP_ARCHIVE.script, "backup", "node");

    assertRecords("node", records);
  }

  @Test
  void checkedBackupWithAStaleHistoryFileOpensWithItsLastCopy() throws Exception {
    createStore(0, false);
    String script = CopyTool.CP_ARCHIVE.script;
    insertRecords(5);
    copyFiles(script, "node", "backup");
    runCommand("backup");
    insertRecords(5);
    copyFiles(script, "node", "backup");
    List<String> records = insertRecords(1);

    copyFiles("tar -cC $1 --exclude=.history . | tar -xC $2", "node", "backup");

    copyFiles(REPLACE_SCRIPT, "backup", "restored");
    assertRecords("restored", records);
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

  @Test
  void backupWithAStaleHistoryFileOverAnUnchangedNodeKeepsItsState() throws Exception {
    createStore(0, false);
    String script = CopyTool.CP_ARCHIVE.script;
    insertRecords(5);
    copyFiles(script, "node", "backup");
    insertRecords(1);
    copyFiles("cp $1/.history $2", "node", "stale");
    List<String> records = eraseFirstRecord();
    copyFiles(script, "stale", "node");
    copyFiles(script, "node", "backup");

    copyFiles(script, "backup", "node");

    assertRecords("node", records);
  }

  /**
   * The model: a backup directory, its duplicate, and a node that it overwrites have the last copy.
   */
  @CartesianTest
  void randomBackupsWithMissingMetadataOpenWithTheLastCopy(
      @IntRangeSource(from = 0, to = 10) int seed,
      @Values(booleans = {false, true}) boolean encrypted)
      throws Exception {
    createStore(seed, encrypted);
    String script = CopyTool.CP_ARCHIVE.script;
    int legacyStepCount = random.nextInt(4);
    for (int step = 0; step < 6; step++) {
      changeStore();
      copyFiles("cp $1/.history $2", "node", "stale");
      List<String> records = changeStore();
      int copyKind = step == 0 ? 0 : random.nextInt(3);
      if (step < legacyStepCount) {
        copyAsLegacyRelease("node", "backup");
      } else {
        copyFiles(copyKind == 1 ? LIVE_COPY_SCRIPT : script, "node", "backup");
        if (copyKind == 2) {
          copyFiles(script, "stale", "backup");
        }
      }
      copyFiles(REPLACE_SCRIPT, "backup", "restored");
      assertRecords("restored", records);
      switch (random.nextInt(4)) {
        case 0 -> assertThat(runCommand("backup")).isEqualTo(records);
        case 1 -> {
          // Only a current history file identifies a copy that is older than the node.
          if (step >= legacyStepCount && copyKind != 2 && random.nextBoolean()) {
            changeStore();
          }
          copyFiles(script, "backup", "node");
          assertThat(runCommand("node")).isEqualTo(records);
        }
        default -> {}
      }
    }
  }

  @Test
  void checkedLegacyBackupOverAnUnchangedNodeKeepsItsState() throws Exception {
    randomBackupsWithMissingMetadataOpenWithTheLastCopy(20, false);
  }

  @Test
  void liveCopyOfAHistoryWithoutAWatermarkIsIdentified() throws Exception {
    randomBackupsWithMissingMetadataOpenWithTheLastCopy(33, false);
  }

  /** Copies {@code source} without the history file and the flag, which 0.3.0 does not write. */
  private void copyAsLegacyRelease(String source, String destination) throws Exception {
    copyFiles(REPLACE_SCRIPT, source, "legacy");
    copyFiles(
        "rm $1/.history; sed -i 's/ history$//' $1/.watermark-*; " + CopyTool.CP_ARCHIVE.script,
        "legacy",
        destination);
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
    } catch (StorageException e) {
      assertThat(e).hasMessageContaining("into an empty directory");
      assertThat(hashFiles(name)).isEqualTo(hashes);
      refusalMessage = String.valueOf(e.getMessage());
      return null;
    }
  }

  /** Deletes the watermark files and the segments after {@code headName}, as a refusal advises. */
  private void deleteFilesAfter(String name, String headName) throws IOException {
    for (Path file : hashFiles(name).keySet()) {
      String fileName = String.valueOf(file.getFileName());
      if (fileName.startsWith(".") || fileName.compareTo(headName) > 0) {
        Files.delete(file);
      }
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
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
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
    for (Path file :
        PrivateFiles.listFiles(directory.resolve("node"), "{v1-*,.encryption-*,.history}")) {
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

  private void assertRecords(String name, List<String> expected) throws IOException {
    assertThat(readRecords(name)).as("%s in %s", name, directory).isEqualTo(expected);
    // The first opening has deleted files, and has committed.
    assertThat(readRecords(name)).as("%s in %s, reopened", name, directory).isEqualTo(expected);
  }

  private List<String> readRecords(String name) throws IOException {
    try (StoreFiles files = openFiles(name)) {
      RecordStore store = RecordStore.open(files.getStorage(), NodeListener.NONE);
      store.commitEvenIfEmpty();
      return listRecords(store);
    }
  }

  private int readDamagedRegionCount(String name) throws IOException {
    try (StoreFiles files = openFiles(name)) {
      return RecordStore.open(files.getStorage(), NodeListener.NONE).getDamagedRegionCount();
    }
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
