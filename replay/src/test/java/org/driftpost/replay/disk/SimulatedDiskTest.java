package org.driftpost.replay.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatedDiskTest {
  private static final int MEBIBYTE = 1 << 20;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 32, 128})
  void readsWhatWasAppendedInMemoryAndSpilled(int memoryMebibytes) throws IOException {
    byte[] expected = createBytes(70 * MEBIBYTE);
    try (ChunkPool pool = new ChunkPool((long) memoryMebibytes * MEBIBYTE, directory)) {
      SimulatedDisk disk = new SimulatedDisk(pool);
      for (int offset = 0; offset < expected.length; offset += 9_973) {
        disk.append("log", expected, offset, Math.min(9_973, expected.length - offset));
      }
      assertThat(Arrays.mismatch(readFile(disk, "log"), expected)).isEqualTo(-1);
      assertThat(pool.memory.getUsedBytes())
          .isLessThanOrEqualTo(memoryMebibytes * MEBIBYTE + ChunkPool.EXTENT_BYTES);
      assertThatThrownBy(() -> disk.read("log", expected.length - 1, new byte[2], 0, 2))
          .isInstanceOf(EOFException.class);
    }
  }

  @Test
  void powerLossDropsUnsyncedAppendsCreationsAndDeletions() throws IOException {
    byte[] bytes = createBytes(10_000);
    try (ChunkPool pool = new ChunkPool(0, directory)) {
      SimulatedDisk disk = new SimulatedDisk(pool);
      disk.append("appended", bytes, 0, 5_000);
      disk.append("deleted", bytes, 0, 10_000);
      disk.syncAll();
      disk.append("appended", bytes, 5_000, 5_000);
      disk.delete("deleted");
      disk.append("created", new byte[20_000], 0, 20_000);
      disk.sync("created");

      disk.losePower();

      assertThat(disk.listFiles()).containsExactly("appended", "deleted");
      assertThat(readFile(disk, "appended")).isEqualTo(Arrays.copyOf(bytes, 5_000));
      assertThat(readFile(disk, "deleted")).isEqualTo(bytes);
      assertThat(disk.getUsedBytes()).isEqualTo(15_000);
      assertThat(disk.takePeakBytes()).isEqualTo(30_000);
    }
  }

  @Test
  void deletedFilesReturnTheirChunks() throws IOException {
    byte[] bytes = new byte[MEBIBYTE];
    try (ChunkPool pool = new ChunkPool(MEBIBYTE / 2, directory)) {
      SimulatedDisk disk = new SimulatedDisk(pool);
      for (int index = 0; index < 100; index++) {
        disk.append("file" + index, bytes, 0, bytes.length);
        disk.syncDirectory();
        disk.delete("file" + index);
      }
      disk.syncDirectory();
      assertThat(
              pool.memory.getUsedBytes()
                  + pool.spill.getUsedBytes()
                  + pool.coldSpill.getUsedBytes())
          .isZero();
    }
  }

  @Test
  void imageRestoresEveryFileAsDurable() throws IOException {
    byte[] bytes = createBytes(10_000);
    try (ChunkPool pool = new ChunkPool(0, directory)) {
      SimulatedDisk original = new SimulatedDisk(pool);
      original.append("full", bytes, 0, bytes.length);
      original.append("empty", bytes, 0, 0);
      ByteBuffer image = ByteBuffer.allocate(original.getImageBytes());
      original.writeImage(new ArraySink(pool.getItems(), 0, image.array(), 0, image.limit()));

      SimulatedDisk copy = new SimulatedDisk(pool);
      copy.readImage(image.rewind());
      copy.losePower();

      assertThat(copy.listFiles()).containsExactly("empty", "full");
      assertThat(readFile(copy, "full")).isEqualTo(bytes);
    }
  }

  private static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return bytes;
  }

  private static byte[] readFile(SimulatedDisk disk, String name) throws IOException {
    byte[] bytes = new byte[(int) disk.getSize(name)];
    disk.read(name, 0, bytes, 0, bytes.length);
    return bytes;
  }
}
