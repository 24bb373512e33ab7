package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EncryptedStorageTest {
  private static final String NAME = "segment";
  // With zeros as the plaintext, the file holds the keystream itself.
  private static final byte[] ZEROS = new byte[100];

  @TempDir Path directory;
  private FileStorage files;
  private EncryptedStorage storage;

  @BeforeEach
  void openStorage() throws IOException {
    files = new FileStorage(directory);
    storage =
        new EncryptedStorage(
            files,
            new KeyFile(directory, KeyWrapper.fromSecret(SecretSource.NONE)),
            StoreKeys.decode(new byte[32]));
  }

  @AfterEach
  void closeStorage() throws IOException {
    files.close();
  }

  @Test
  void contentMatchesModelThroughAppendsTruncationsAndReopening() throws IOException {
    Random random = new Random(1);
    byte[] expected = new byte[0];
    for (int step = 0; step < 200; step++) {
      byte[] chunk = new byte[3 + random.nextInt(70)];
      random.nextBytes(chunk);
      storage.append(NAME, chunk, 3, chunk.length - 3);
      int oldSize = expected.length;
      expected = Arrays.copyOf(expected, oldSize + chunk.length - 3);
      System.arraycopy(chunk, 3, expected, oldSize, chunk.length - 3);
      if (random.nextInt(10) == 0) {
        expected = Arrays.copyOf(expected, random.nextInt(expected.length + 1));
        storage.truncate(NAME, expected.length);
      } else if (random.nextInt(10) == 0) {
        reopenStorage();
      }

      int position = random.nextInt(expected.length + 1);
      byte[] actual = new byte[1 + expected.length - position];
      storage.read(NAME, position, actual, 1, actual.length - 1);
      assertThat(storage.getSize(NAME)).isEqualTo(expected.length);
      assertThat(Arrays.copyOfRange(actual, 1, actual.length))
          .isEqualTo(Arrays.copyOfRange(expected, position, expected.length));
    }
  }

  @Test
  void appendAfterTruncationUsesNewKeystream() throws IOException {
    byte[] before = appendZeros();
    storage.truncate(NAME, 0);
    assertUnrelated(before, appendZeros());
  }

  @Test
  void appendAfterDeletionUsesNewKeystream() throws IOException {
    byte[] before = appendZeros();
    storage.delete(NAME);
    assertUnrelated(before, appendZeros());
  }

  @Test
  void appendAfterTornWriteKeepsPrefixAndUsesNewKeystream() throws IOException {
    for (int keptBytes : new int[] {0, 5, FileCipher.NONCE_BYTES, 40}) {
      byte[] before = appendZeros();
      // A power loss shortens the file without the storage knowing.
      Files.write(directory.resolve(NAME), Arrays.copyOf(before, keptBytes));
      reopenStorage();

      assertUnrelated(before, appendZeros());
      byte[] content = new byte[(int) storage.getSize(NAME)];
      storage.read(NAME, 0, content, 0, content.length);
      assertThat(content)
          .hasSize(Math.max(0, keptBytes - FileCipher.NONCE_BYTES) + ZEROS.length)
          .containsOnly(0);
      storage.delete(NAME);
    }
  }

  private void reopenStorage() throws IOException {
    closeStorage();
    openStorage();
  }

  private byte[] appendZeros() throws IOException {
    storage.append(NAME, ZEROS, 0, ZEROS.length);
    storage.sync(NAME);
    return Files.readAllBytes(directory.resolve(NAME));
  }

  private static void assertUnrelated(byte[] first, byte[] second) {
    for (int start = 0; start + 8 <= first.length; start++) {
      assertThat(Arrays.equals(first, start, start + 8, second, start, start + 8)).isFalse();
    }
  }
}
