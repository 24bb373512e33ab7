package org.driftpost.replay.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotStoreTest {
  @TempDir Path directory;

  @Test
  void archiveHasEachEnvelopeOnceAndEndsAtADamagedRecord() throws Exception {
    byte[] first = new byte[1_000];
    new Random(1).nextBytes(first);
    byte[] second = Arrays.copyOfRange(first, 100, 1_010);
    ArchiveEncoder encoder = new ArchiveEncoder();
    byte[] firstRecord =
        encoder
            .encodeRecord(9, new Snapshot(first, IntArrayList.from(100, 400, 700, 1_000)))
            .bytes();
    byte[] secondRecord =
        encoder.encodeRecord(4, new Snapshot(second, IntArrayList.from(0, 300, 600, 900))).bytes();
    assertThat(secondRecord.length).isLessThan(second.length - 550);
    SnapshotStore store = new SnapshotStore(directory);

    store.writePart(
        new SnapshotStore.Part(-5, 2, 7, firstRecord.length, secondRecord.length), secondRecord);
    assertThat(store.listSnapshots(-5).get(0).nodes()).isEmpty();

    store.writePart(new SnapshotStore.Part(-5, 2, 7, 0, firstRecord.length), firstRecord);
    assertThat(store.listSnapshots(-5).get(0).nodes()).containsExactly(9, 4);
    assertThat(store.read(new SnapshotStore.Key(2, 9))).isEqualTo(first);
    assertThat(store.read(new SnapshotStore.Key(2, 4))).isEqualTo(second);

    secondRecord[secondRecord.length - 1]++;
    store.writePart(
        new SnapshotStore.Part(-5, 2, 7, firstRecord.length, secondRecord.length), secondRecord);
    assertThat(store.listSnapshots(-5).get(0).nodes()).containsExactly(9);
    assertThatThrownBy(() -> store.read(new SnapshotStore.Key(2, 4)))
        .hasMessageContaining("no snapshot");
  }
}
