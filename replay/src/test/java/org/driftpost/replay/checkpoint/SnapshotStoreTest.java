package org.driftpost.replay.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.replay.checkpoint.SnapshotStore.Part;
import org.driftpost.replay.disk.ArraySink;
import org.driftpost.replay.disk.ChunkPool;
import org.driftpost.replay.disk.SimulatedDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotStoreTest {
  private static final long RUN_ID = -5;

  @TempDir Path directory;
  private ChunkPool pool;
  private SnapshotStore store;

  @BeforeEach
  void openStore() throws IOException {
    pool = new ChunkPool(Long.MAX_VALUE, directory);
    store = new SnapshotStore(directory);
  }

  @AfterEach
  void closePool() throws IOException {
    pool.close();
  }

  @Test
  void archiveHasEachEnvelopeOnceAndEndsAtADamagedRecord() throws IOException {
    SimulatedDisk first = createDisk(1, 2);
    SimulatedDisk second = createDisk(2, 1);
    ArchiveEncoder encoder = new ArchiveEncoder(pool.getItems());
    byte[] firstRecord = encoder.encodeRecord(9, first::writeImage).bytes();
    byte[] secondRecord = encoder.encodeRecord(4, second::writeImage).bytes();
    assertThat(secondRecord.length).isLessThan(second.getImageBytes() - 550);
    Part secondPart = new Part(RUN_ID, 2, 7, firstRecord.length, secondRecord.length);

    store.writePart(secondPart, secondRecord);
    assertThat(store.listSnapshots(RUN_ID).get(0).nodes()).isEmpty();

    store.writePart(new Part(RUN_ID, 2, 7, 0, firstRecord.length), firstRecord);
    assertThat(store.listSnapshots(RUN_ID).get(0).nodes()).containsExactly(9, 4);
    assertThat(store.read(new SnapshotStore.Key(2, 9))).isEqualTo(createImage(first));
    assertThat(store.read(new SnapshotStore.Key(2, 4))).isEqualTo(createImage(second));

    secondRecord[secondRecord.length - 1]++;
    store.writePart(secondPart, secondRecord);
    assertThat(store.listSnapshots(RUN_ID).get(0).nodes()).containsExactly(9);
    assertThatThrownBy(() -> store.read(new SnapshotStore.Key(2, 4)))
        .hasMessageContaining("no snapshot");
  }

  @Test
  void envelopeThatIsCreatedDuringACheckpointIsNotTakenForADeletedOne() throws IOException {
    ArchiveWriter writer = new ArchiveWriter(store, pool.getItems(), RUN_ID, 1);
    SimulatedDisk first = createDisk(1);
    writer.writeSnapshot(0, first::writeImage);
    first.erase();
    SimulatedDisk second = createDisk(2);
    writer.writeSnapshot(1, second::writeImage);
    writer.finish();

    store.listSnapshots(RUN_ID);
    assertThat(store.read(new SnapshotStore.Key(1, 1))).isEqualTo(createImage(second));
  }

  @Test
  void failedWriteDiscardsOnlyItsPeriod() throws IOException {
    byte[] record = new byte[10];
    Part kept = new Part(RUN_ID, 1, 7, 0, record.length);
    Part discarded = new Part(RUN_ID, 2, 7, 0, record.length);
    store.writePart(kept, record);
    store.writePart(discarded, record);
    // A directory cannot be opened for writing.
    Files.createDirectory(directory.resolve("fffffffffffffffb-2-0000000000000008.archive"));

    store.writePart(new Part(RUN_ID, 2, 8, 0, record.length), record);
    store.writePart(discarded, record);

    assertThat(store.getWriteErrors()).containsOnlyKeys(2);
    assertThat(store.exportPart(discarded)).isNull();
    assertThat(store.exportPart(kept)).isNotNull();
    assertThat(store.listSnapshots(RUN_ID))
        .singleElement()
        .returns(1, SnapshotStore.NodeSet::period);
    assertThat(store.getWriteErrors()).isEmpty();
  }

  private SimulatedDisk createDisk(int... envelopeSeeds) {
    SimulatedDisk disk = new SimulatedDisk(pool);
    for (int seed : envelopeSeeds) {
      byte[] envelope = Envelope.create(Envelope.SIZE_CLASS_COUNT - 1, 0, 0, 0);
      byte firstByte = envelope[0];
      envelope = Arrays.copyOf(envelope, CacheItem.getStoredLength(firstByte));
      new Random(seed).nextBytes(envelope);
      envelope[0] = firstByte;
      disk.append("cache-1.log", envelope, 0, envelope.length);
    }
    return disk;
  }

  private byte[] createImage(SimulatedDisk disk) {
    byte[] image = new byte[disk.getImageBytes()];
    disk.writeImage(new ArraySink(pool.getItems(), 0, image, 0, image.length));
    return image;
  }
}
