package org.driftpost.replay.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.FileRanges;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedItemsTest {
  private static final int STORED_ENVELOPE_COUNT = 5_000;

  private static final List<String> FILE_NAMES = List.of("log", "cache-1.log", "cache-state1");

  @TempDir Path directory;

  @Test
  void secondStoreOfTheSameEnvelopesTakesAFifthOfItsSize() throws IOException {
    try (ChunkPool pool = new ChunkPool(Long.MAX_VALUE, directory)) {
      fillStore(pool, 0);
      long firstBytes = getUsedBytes(pool);
      SimulatedDisk second = fillStore(pool, 0);
      assertThat(getUsedBytes(pool) - firstBytes).isLessThan(second.getUsedBytes() / 5);
    }
  }

  @Test
  void erasedEnvelopesFreeSpaceForNewOnes() throws IOException {
    try (ChunkPool pool = new ChunkPool(Long.MAX_VALUE, directory)) {
      fillStore(pool, 0).erase();
      long firstBytes = getUsedBytes(pool);
      for (int round = 1; round < 10; round++) {
        fillStore(pool, round * STORED_ENVELOPE_COUNT).erase();
      }
      assertThat(getUsedBytes(pool)).isLessThan(firstBytes * 3 / 2);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void concurrentDisksReadWhatTheyAppendedAfterAnyTruncation(long memoryBytes) throws IOException {
    try (ChunkPool pool = new ChunkPool(memoryBytes, directory)) {
      runConcurrently(
          9,
          seed ->
              compareWithArray(pool, FILE_NAMES.get(seed % FILE_NAMES.size()), new Random(seed)));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void rangesHaveTheAppendedBytesWhetherOrNotTheyAreWholeItems(long memoryBytes)
      throws IOException {
    Random random = new Random(1);
    ByteBuffer content = ByteBuffer.allocate(STORED_ENVELOPE_COUNT * CacheItem.MAX_STORED_BYTES);
    int[] offsets = new int[STORED_ENVELOPE_COUNT + 1];
    for (int seed = 0; seed < STORED_ENVELOPE_COUNT; seed++) {
      byte[] envelope = createEnvelope(seed);
      content.put(random.nextBoolean() ? envelope : CacheItem.createVaccine(envelope, 1, seed));
      offsets[seed + 1] = content.putShort((short) seed).position();
    }
    try (ChunkPool pool = new ChunkPool(memoryBytes, directory)) {
      SimulatedDisk disk = new SimulatedDisk(pool);
      FILE_NAMES.forEach(name -> disk.append(name, content.array(), 0, content.position()));
      FileRanges ranges = new FileRanges();
      ByteBuffer expected = ByteBuffer.allocate(content.capacity());
      for (int item = 0; item < STORED_ENVELOPE_COUNT; item += 1 + random.nextInt(3)) {
        int start = offsets[item] + (random.nextInt(8) == 0 ? 1 : 0);
        int length = offsets[item + 1] - start - (random.nextInt(8) == 0 ? 1 : 0);
        ranges.addRange(FILE_NAMES.get(random.nextInt(FILE_NAMES.size())), start, length);
        expected.put(content.array(), start, length);
      }
      ranges.addRange("cache-1.log", content.position(), 0);
      byte[] actual = new byte[expected.capacity()];
      disk.readRanges(ranges, actual);
      assertThat(Arrays.mismatch(actual, expected.array())).isEqualTo(-1);

      ranges.addRange("cache-1.log", content.position(), 1);
      assertThatThrownBy(() -> disk.readRanges(ranges, actual)).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void cacheFileTakesThreeBytesForAKnownEnvelopeOrVaccine() throws IOException {
    ByteBuffer content = ByteBuffer.allocate(STORED_ENVELOPE_COUNT * 2 * Envelope.MAX_BYTES);
    for (int seed = 0; seed < STORED_ENVELOPE_COUNT; seed++) {
      byte[] envelope = createEnvelope(seed);
      content.put(envelope).putShort((short) seed);
      content.put(CacheItem.createVaccine(envelope, 1, seed)).putShort((short) seed);
    }
    try (ChunkPool pool = new ChunkPool(Long.MAX_VALUE, directory)) {
      new SimulatedDisk(pool).append("cache-1.log", content.array(), 0, content.position());
      long firstBytes = getUsedBytes(pool);
      new SimulatedDisk(pool).append("cache-2.log", content.array(), 0, content.position());
      assertThat(getUsedBytes(pool) - firstBytes)
          .isLessThan(STORED_ENVELOPE_COUNT * 2 * 3 + ChunkPool.CHUNK_BYTES);
    }
  }

  @Test
  void itemsKeepTheirBytesWhileOtherThreadsReleaseAndReuseTheSlots() {
    SharedItems items = new SharedItems();
    List<byte[]> envelopes =
        IntStream.range(0, 8).mapToObj(i -> createEnvelope(i * Envelope.SIZE_CLASS_COUNT)).toList();
    runConcurrently(
        400_000,
        step -> {
          byte[] envelope = envelopes.get(step % envelopes.size());
          int reference = items.acquire(envelope, 0, envelope.length);
          byte[] copy = new byte[envelope.length];
          items.read(reference, 0, copy, 0, copy.length);
          items.release(reference);
          assertThat(Arrays.mismatch(copy, envelope)).isEqualTo(-1);
        });
  }

  @Test
  void filesThatAreReadOnlyAtTheStartSpillFirst() throws IOException {
    byte[] bytes = new byte[1 << 20];
    try (ChunkPool pool = new ChunkPool(bytes.length, directory)) {
      SimulatedDisk disk = new SimulatedDisk(pool);
      disk.append("cache-state1", bytes, 0, bytes.length);

      disk.append("cache-1.log", bytes, 0, bytes.length / 5);
      assertThat(pool.coldSpill.getUsedBytes()).isPositive();
      assertThat(pool.spill.getUsedBytes()).isZero();
    }
  }

  @Test
  void oldestCacheSegmentSpillsBeforeOtherFiles() throws IOException {
    byte[] bytes = new byte[1 << 20];
    try (ChunkPool pool = new ChunkPool(bytes.length * 5 / 2, directory)) {
      SimulatedDisk disk = new SimulatedDisk(pool);
      for (String name : List.of("log", "cache-1.log", "cache-2.log")) {
        disk.append(name, bytes, 0, bytes.length);
      }
      assertThat(pool.memory.getUsedBytes()).isLessThanOrEqualTo(pool.memoryBytes);

      disk.delete("cache-1.log");

      assertThat(pool.spill.getUsedBytes()).isZero();
    }
  }

  /** Uses the common pool, because JUnit's has only one thread on a small machine. */
  private static void runConcurrently(int count, IntConsumer action) {
    CompletableFuture.runAsync(() -> IntStream.range(0, count).parallel().forEach(action)).join();
  }

  private static long getUsedBytes(ChunkPool pool) {
    return pool.memory.getUsedBytes() + pool.getItems().getAllocatedBytes();
  }

  private static void compareWithArray(ChunkPool pool, String name, Random random) {
    SimulatedDisk disk = new SimulatedDisk(pool);
    byte[] expected = new byte[1 << 22];
    int size = 0;
    try {
      for (int step = 0; step < 1_000; step++) {
        byte[] entries = createEntries(random);
        disk.append(name, entries, 0, entries.length);
        System.arraycopy(entries, 0, expected, size, entries.length);
        size += entries.length;
        if (random.nextInt(4) == 0) {
          size -= random.nextInt(Math.min(size, random.nextInt(50) == 0 ? size : 5_000) + 1);
          disk.truncate(name, size);
        }
        int start = random.nextInt(size + 1);
        byte[] actual = new byte[random.nextInt(Math.min(size - start, 6_000) + 1)];
        disk.read(name, start, actual, 0, actual.length);
        assertThat(disk.getSize(name)).isEqualTo(size);
        assertThat(actual).isEqualTo(Arrays.copyOfRange(expected, start, start + actual.length));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Mixes other bytes with envelopes, some with a shared address, and cuts the last one. */
  private static byte[] createEntries(Random random) {
    byte[] bytes = new byte[5_000];
    random.nextBytes(bytes);
    ByteBuffer entries = ByteBuffer.wrap(bytes);
    while (entries.remaining() > 2_000) {
      byte[] envelope = createEnvelope(random.nextInt(200));
      envelope[envelope.length - 1] ^= (byte) (random.nextInt(10) == 0 ? 1 : 0);
      entries.position(entries.position() + random.nextInt(random.nextInt(8) == 0 ? 1_500 : 10));
      entries.putInt(4 << 24 | envelope.length).putLong(random.nextLong()).put(envelope);
    }
    return Arrays.copyOf(bytes, random.nextInt(entries.position() + 1));
  }

  private static SimulatedDisk fillStore(ChunkPool pool, int firstSeed) {
    SimulatedDisk disk = new SimulatedDisk(pool);
    RecordStore store = RecordStore.create(disk, 8_000_000, 0, new NodeListener() {});
    for (int index = 0; index < STORED_ENVELOPE_COUNT; index++) {
      byte[] envelope = createEnvelope(firstSeed + index);
      store.insert(RecordType.ENVELOPE, envelope, 0, envelope.length, 0);
      if (index % 20 == 0) {
        store.commit();
      }
    }
    return disk;
  }

  private static byte[] createEnvelope(int seed) {
    byte[] envelope = Envelope.create(seed % Envelope.SIZE_CLASS_COUNT, 0, 0, 0);
    byte firstByte = envelope[0];
    new Random(seed).nextBytes(envelope);
    envelope[0] = firstByte;
    return envelope;
  }
}
