package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.model.StorageException;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParityTest {
  private final MemoryStorage storage = new MemoryStorage();
  private final SeededRandom random = new SeededRandom(1);

  /** The host's file header shifts the log, so a block of the disk can start at any offset. */
  @ParameterizedTest
  @CsvSource({"32000, 512, 300, 37", "1000000, 4096, 9000, 499"})
  void anyRunOfBadBytesIsRepairedAndReported(
      int capacityBytes, int runBytes, int largeBodyBytes, int stepBytes) throws IOException {
    RecordStore store = RecordStore.create(storage, capacityBytes, 7, NodeListener.NONE);
    for (int i = 0; i < 20; i++) {
      int length = i % 2 == 0 ? 50 : largeBodyBytes;
      store.put(-1, RecordType.RECEIVED_MESSAGE, random.nextBytes(length));
      store.put(-1, RecordType.CONTACT, random.nextBytes(40));
      store.commit();
    }
    store.remove(2);
    store.eraseDeadRecords();
    List<String> expected = listRecords(store);

    assertThat(listSegments(storage)).hasSizeGreaterThan(1);
    for (String name : listSegments(storage)) {
      for (int start = 0;
          start + EntryFormat.MARKER_BYTES < storage.getSize(name);
          start += stepBytes) {
        MemoryStorage damaged = storage.copy();
        corruptRun(damaged, name, start, runBytes);
        RecordStore repaired = openStore(damaged);
        assertThat(listRecords(repaired)).isEqualTo(expected);
        assertThat(repaired.isRollbackPossible()).isFalse();
        assertThat(repaired.getDamagedRegionCount()).isEqualTo(1);

        repaired.commitEvenIfEmpty();
        assertThat(openStore(damaged).getDamagedRegionCount()).isZero();
      }
    }
  }

  @Test
  void runIsRepairedAfterAPowerLossAtAnyStepOfACompaction() throws IOException {
    List<String> expected = listRecords(createSegments());
    String damagedName = listSegments(storage).get(1);
    boolean isInterrupted = true;
    for (int operationCount = 0; isInterrupted; operationCount++) {
      MemoryStorage interrupted = storage.copy();
      RecordStore store = openStore(interrupted);
      store.replace(0, store.readAll(RecordType.CONTACT, body -> body).get(0));
      interrupted.failAfter(operationCount);
      isInterrupted = catchThrowable(store::eraseDeadRecords) instanceof StorageException;
      interrupted.losePower();

      MemoryStorage damagedBeforeStart = interrupted.copy();
      corruptRun(damagedBeforeStart, damagedName, 100, 512);
      assertThat(listRecords(openStore(damagedBeforeStart))).isEqualTo(expected);
      openStore(interrupted);
      corruptRun(interrupted, damagedName, 100, 512);
      assertThat(listRecords(openStore(interrupted))).isEqualTo(expected);
    }
  }

  @Test
  void changedContactIsRepaired() throws IOException {
    RecordStore store = RecordStore.create(storage, 1_000_000, 7, NodeListener.NONE);
    int id = store.put(-1, RecordType.CONTACT, random.nextBytes(100));
    store.commit();
    String name = listSegments(storage).get(0);
    int changeOffset = (int) storage.getSize(name);
    store.replace(id, random.nextBytes(100));
    store.commit();
    List<String> expected = listRecords(store);

    corruptRun(storage, name, changeOffset, 50);

    assertThat(listRecords(openStore(storage))).isEqualTo(expected);
  }

  /** The runs are in any files, the parity's included, and also touch the latest messages. */
  @ParameterizedTest
  @CsvSource({"64000, 512, 300, 1000", "2000000, 4096, 3000, 300", "2000000, 4096, 40000, 60"})
  void anyTwoRunsOfBadBytesLoseNoRecord(
      int capacityBytes, int runBytes, int maxBodyBytes, int trialCount) throws IOException {
    RecordStore store = RecordStore.create(storage, capacityBytes, 7, NodeListener.NONE);
    store.put(-1, RecordType.CONTACT, random.nextBytes(40));
    for (int i = 0; i < 70; i++) {
      int length = random.nextInt(i < 60 && i % 3 == 0 ? maxBodyBytes : 200);
      store.put(-1, RecordType.RECEIVED_MESSAGE, random.nextBytes(length));
      store.commit();
    }
    List<String> expected = listRecords(store);
    List<String> names = storage.listFiles();

    for (int trial = 0; trial < trialCount; trial++) {
      MemoryStorage damaged = storage.copy();
      List<String> runs = new ArrayList<>();
      for (int run = 0; run < 2; run++) {
        String name = names.get(random.nextInt(names.size()));
        // The host's header precedes the first byte.
        int start = random.nextInt((int) storage.getSize(name)) / runBytes * runBytes - 12;
        corruptRun(damaged, name, Math.max(0, start), runBytes);
        runs.add(name + " at " + start);
      }

      assertThat(listRecords(openStore(damaged)).equals(expected)).as("%s", runs).isTrue();
    }
  }

  @Test
  void latestMessageIsRepairedWithoutAFurtherSyncAlsoAfterARestart() throws IOException {
    RecordStore created = RecordStore.create(storage, 1_000_000, 7, NodeListener.NONE);
    created.put(-1, RecordType.CONTACT, random.nextBytes(100));
    created.commit();
    RecordStore store = openStore(storage);
    long syncCount = storage.getSyncCount();
    store.put(-1, RecordType.RECEIVED_MESSAGE, random.nextBytes(100));
    store.commit();
    assertThat(storage.getSyncCount()).isEqualTo(syncCount + 1);
    List<String> expected = listRecords(store);

    corruptRun(storage, listSegments(storage).get(0), 100, 512);

    RecordStore repaired = openStore(storage);
    assertThat(listRecords(repaired)).isEqualTo(expected);
    assertThat(repaired.isRollbackPossible()).isFalse();
  }

  @Test
  void thirdRunIsReportedAsALossAndYieldsNoWrongRecord() throws IOException {
    List<String> expected = listRecords(createSegments());
    corruptRun(storage, listSegments(storage).get(0), 100, 512);
    corruptRun(storage, listSegments(storage).get(1), 300, 512);
    corruptRun(storage, listSegments(storage).get(2), 200, 512);

    RecordStore store = openStore(storage);

    assertThat(store.isRollbackPossible()).isTrue();
    assertThat(listRecords(store)).isSubsetOf(expected).hasSizeLessThan(expected.size());
  }

  @Test
  void erasureLeavesNoTraceOfABodyInTheParity() throws IOException {
    RecordStore store = RecordStore.create(storage, 1_000_000, 7, NodeListener.NONE);
    byte[] secret = random.nextBytes(32);
    store.put(-1, RecordType.CONTACT, new byte[40]);
    int id = store.put(-1, RecordType.DEVICE, secret);
    store.commit();

    store.remove(id);
    store.eraseDeadRecords();

    assertThat(storage.containsBytes(secret)).isFalse();
    assertThat(storage.listFiles()).filteredOn(name -> !name.endsWith(".log")).hasSize(2);
  }

  private RecordStore createSegments() {
    RecordStore store = RecordStore.create(storage, 32_000, 7, NodeListener.NONE);
    for (int i = 0; i < 20; i++) {
      store.put(-1, RecordType.CONTACT, random.nextBytes(300));
      store.commit();
    }
    return store;
  }

  private static RecordStore openStore(MemoryStorage files) {
    return RecordStore.open(files, NodeListener.NONE);
  }

  private static List<String> listSegments(MemoryStorage files) {
    return files.listFiles().stream().filter(name -> Segment.parseName(name) != null).toList();
  }

  private static void corruptRun(MemoryStorage files, String name, int start, int length)
      throws IOException {
    for (int offset = start; offset < Math.min(start + length, files.getSize(name)); offset++) {
      files.corruptByte(name, offset);
    }
  }

  private static List<String> listRecords(RecordStore store) {
    List<String> records = new ArrayList<>(store.readAll(RecordType.CONTACT, Arrays::toString));
    records.addAll(store.readAll(RecordType.RECEIVED_MESSAGE, Arrays::toString));
    return records;
  }
}
