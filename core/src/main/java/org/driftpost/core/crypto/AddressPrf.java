package org.driftpost.core.crypto;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.security.GeneralSecurityException;
import java.security.Provider;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.util.Pack;
import org.jspecify.annotations.Nullable;

/**
 * A keyed pseudorandom function from 64 bits to 64 bits: the first half of the AES-128 encryption
 * of the input followed by 8 zero bytes, both little-endian. Immutable and thread-safe.
 *
 * <p>Each thread keeps one key schedule, so apply one instance to many inputs before the next.
 */
public final class AddressPrf {
  private static final int KEY_BYTES = 16;
  private static final int BLOCK_BYTES = 16;

  /** The buffers of a batch fit in the level 1 cache. */
  private static final int BATCH_BLOCKS = 256;

  /** For fewer inputs of a loaded key, the call of a native provider costs more than it saves. */
  private static final int MIN_BULK_COUNT = 128;

  private static final String ALGORITHM = "AES/ECB/NoPadding";
  private static final ThreadLocal<Engine> ENGINES =
      Backend.cachePerThread(() -> new Engine(Cipher.getInstance(ALGORITHM)));

  private static volatile ThreadLocal<Engine> bulkEngines = ENGINES;

  private static volatile ThreadLocal<Engine> onceEngines = ENGINES;

  // A node holds hundreds of keys, so they are not kept as key objects.
  private final long keyLow;
  private final long keyHigh;

  /** Uses the first 16 bytes of {@code key}. */
  public AddressPrf(byte[] key) {
    if (key.length < KEY_BYTES) {
      throw new IllegalArgumentException("key has " + key.length + " bytes, expected at least 16");
    }
    keyLow = Pack.littleEndianToLong(key, 0);
    keyHigh = Pack.littleEndianToLong(key, Long.BYTES);
  }

  /**
   * Makes this process map large arrays with {@code provider} instead of the platform's default.
   * Conscrypt takes 2.4 ns a block, and the JDK 5 ns, but 0.7 with vector AES instructions.
   */
  public static void useBulkProvider(Provider provider) {
    bulkEngines = Backend.cachePerThread(() -> new Engine(Cipher.getInstance(ALGORITHM, provider)));
  }

  /** Makes this process use {@code provider} for {@link #applyOnce}. */
  public static void useKeyLoadingProvider(Provider provider) {
    onceEngines = Backend.cachePerThread(() -> new Engine(Cipher.getInstance(ALGORITHM, provider)));
  }

  public long apply(long input) {
    Engine engine = ENGINES.get();
    engine.input.putLong(0, input);
    engine.encryptBlocks(this, 1);
    return engine.output.getLong(0);
  }

  /** Maps {@code count} inputs. {@code output} may be {@code input}, at the same offset. */
  public void apply(long[] input, int offset, int count, long[] output, int outputOffset) {
    apply(
        (count < MIN_BULK_COUNT ? ENGINES : bulkEngines).get(),
        input,
        offset,
        count,
        output,
        outputOffset);
  }

  /**
   * Maps {@code values} in place, with a key that the next call is unlikely to use. Conscrypt loads
   * a key and maps 8 values in 0.4 µs, and the JDK in 1.5.
   */
  public void applyOnce(long[] values) {
    apply(onceEngines.get(), values, 0, values.length, values, 0);
  }

  private void apply(
      Engine engine, long[] input, int offset, int count, long[] output, int outputOffset) {
    long[] inputBlocks = engine.inputBlocks;
    long[] outputBlocks = engine.outputBlocks;
    for (int start = 0; start < count; start += BATCH_BLOCKS) {
      int blockCount = Math.min(BATCH_BLOCKS, count - start);
      for (int i = 0; i < blockCount; i++) {
        inputBlocks[2 * i] = input[offset + start + i];
      }
      // Without an optimizing compiler, bulk copies take half the time of a call for each word.
      ((Buffer) engine.inputWords).clear();
      engine.inputWords.put(inputBlocks, 0, 2 * blockCount);
      engine.encryptBlocks(this, blockCount);
      ((Buffer) engine.outputWords).clear();
      engine.outputWords.get(outputBlocks, 0, 2 * blockCount);
      for (int i = 0; i < blockCount; i++) {
        output[outputOffset + start + i] = outputBlocks[2 * i];
      }
    }
  }

  private static final class Engine {
    final ByteBuffer input = allocateBlocks();
    final ByteBuffer output = allocateBlocks();
    final LongBuffer inputWords = input.asLongBuffer();
    final LongBuffer outputWords = output.asLongBuffer();
    final long[] outputBlocks = new long[2 * BATCH_BLOCKS];

    /** The odd elements stay 0. */
    final long[] inputBlocks = new long[2 * BATCH_BLOCKS];

    private final Cipher cipher;
    private @Nullable AddressPrf loadedPrf;

    Engine(Cipher cipher) {
      this.cipher = cipher;
    }

    void encryptBlocks(AddressPrf prf, int blockCount) {
      try {
        if (prf != loadedPrf) {
          byte[] key = Pack.longToLittleEndian(new long[] {prf.keyLow, prf.keyHigh});
          cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
          loadedPrf = prf;
        }
        cipher.update(input.array(), 0, blockCount * BLOCK_BYTES, output.array(), 0);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("AES failed to encrypt " + blockCount + " blocks", e);
      }
    }

    private static ByteBuffer allocateBlocks() {
      return ByteBuffer.wrap(new byte[BATCH_BLOCKS * BLOCK_BYTES]).order(ByteOrder.LITTLE_ENDIAN);
    }
  }
}
