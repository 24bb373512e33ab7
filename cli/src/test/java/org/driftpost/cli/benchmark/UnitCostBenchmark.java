package org.driftpost.cli.benchmark;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.crypto.ChaChaPoly;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.crypto.X25519;
import org.driftpost.replay.engine.NativeCrypto;

/** Prints the unit costs from which rooflines are computed: thread CPU time, best of 7 rounds. */
public final class UnitCostBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int ROUND_COUNT = 7;
  private static final int RUN_LENGTH = 256;

  /** 512 MB, which no cache holds. */
  private static final int COLD_COUNT = 1 << 26;

  private final byte[] key = new byte[32];
  private int callIndex;

  /** Keeps the compiler from dropping the measured calls. */
  private long checksum;

  private UnitCostBenchmark() {}

  public static void main(String[] arguments) {
    UnitCostBenchmark benchmark = new UnitCostBenchmark();
    benchmark.measureBackend("BouncyCastle");
    NativeCrypto.install();
    benchmark.measureBackend("Conscrypt");
    benchmark.measureAddresses();
  }

  private void measureBackend(String name) {
    byte[] publicKey = X25519.generatePublicKey(key);
    byte[] data = new byte[1000];
    byte[] envelope = new byte[135];
    byte[] empty = {};
    measure(name + " X25519 public key", 500, 1, call -> X25519.generatePublicKey(key)[0]);
    measure(name + " X25519 agreement", 500, 1, call -> X25519.agree(key, publicKey)[0]);
    for (int length : new int[] {16, 1000}) {
      String label = name + " ChaCha20-Poly1305, " + length + " bytes";
      measure(label, 10_000, 1, call -> ChaChaPoly.seal(key, call, empty, data, length)[0]);
    }
    measure(
        name + " AES-GCM-SIV, 135 bytes",
        3000,
        1,
        call -> Siv.seal(changeKey(), empty, envelope)[0]);
  }

  private void measureAddresses() {
    measure(
        "AES key schedule and one block", 50_000, 1, call -> new AddressPrf(changeKey()).apply(1));
    long[] cold = new SplittableRandom(1).longs(COLD_COUNT).toArray();
    long[] hashes = new long[RUN_LENGTH];
    AddressPrf prf = new AddressPrf(key);
    measure(
        "AES per address, sequential and cold",
        30_000,
        RUN_LENGTH,
        call -> {
          prf.apply(cold, call * RUN_LENGTH % COLD_COUNT, RUN_LENGTH, hashes, 0);
          return hashes[0];
        });
    measure("dependent cache miss", 500_000, 1, call -> cold[(int) checksum & (COLD_COUNT - 1)]);
    measure("independent cache miss", 2_000_000, 1, call -> cold[(call * 0x9e3779b9) >>> 6]);
  }

  private byte[] changeKey() {
    key[1]++;
    return key;
  }

  private void measure(String label, int callCount, int unitsPerCall, IntToLongFunction body) {
    long bestNanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = THREADS.getCurrentThreadCpuTime();
      for (int index = 0; index < callCount; index++) {
        checksum += body.applyAsLong(callIndex++);
      }
      bestNanos = Math.min(bestNanos, THREADS.getCurrentThreadCpuTime() - startNanos);
    }
    System.out.printf("%-48s %10.1f ns%n", label, (double) bestNanos / callCount / unitsPerCall);
  }
}
