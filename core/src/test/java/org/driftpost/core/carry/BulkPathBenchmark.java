package org.driftpost.core.carry;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.conscrypt.Conscrypt;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.crypto.Backend;
import org.driftpost.core.crypto.ChaChaPoly;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;

/**
 * Times each side of a Wi-Fi encounter that moves 16,000 envelopes, and the primitives that bound
 * it. Each figure is the best of several runs. journal/bulk-path.md has the results.
 */
public final class BulkPathBenchmark {
  private static final int ENVELOPE_COUNT = 16_000;
  private static final int SIZE_CLASS = 8;
  private static final int RUN_COUNT = 12;
  private static final int ENVELOPE_BYTES = Envelope.getSizeClassBytes(SIZE_CLASS);

  private BulkPathBenchmark() {}

  public static void main(String[] arguments) {
    Backend.useProvider(Conscrypt.newProvider());
    measureEncounter(Role.RELAY);
    measureEncounter(Role.PHONE);
    measurePrimitives();
    measureIndexMemory();
  }

  private static void measureEncounter(Role senderRole) {
    long[] bestNanos = {Long.MAX_VALUE, Long.MAX_VALUE};
    int storedCount = 0;
    for (int run = 0; run < RUN_COUNT; run++) {
      TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), run);
      TestDevice sender = senderRole == Role.RELAY ? network.addRelay(0) : network.addPhone(0);
      TestDevice receiver = network.addPhone(0);
      List<byte[]> envelopes =
          network.createEnvelopes(ENVELOPE_COUNT, SIZE_CLASS, network.getZone(0));
      if (senderRole == Role.RELAY) {
        ScriptedUploader.upload(network, 0, sender, envelopes);
      } else {
        network.createPeer(0, 0).sendCopies(envelopes, 1).visit(sender);
      }
      long[] nanos =
          exchangeFrames(
              sender.node.startEncounter(TestLink.WIFI),
              receiver.node.startEncounter(TestLink.WIFI));
      Arrays.setAll(bestNanos, side -> Math.min(bestNanos[side], nanos[side]));
      storedCount = receiver.node.getStatus().envelopeCount();
    }
    printTime(senderRole + " sends", bestNanos[0], storedCount);
    printTime("phone receives from a " + senderRole, bestNanos[1], storedCount);
  }

  /** Returns the time that each side spent, its close included. */
  private static long[] exchangeFrames(Encounter... sides) {
    long[] nanos = new long[2];
    byte[] frame = new byte[TestLink.WIFI.mtuBytes()];
    for (int side = 0, idleTurnCount = 0; idleTurnCount < 2; side = 1 - side) {
      idleTurnCount++;
      for (int length = 1; length > 0; ) {
        long startNanos = System.nanoTime();
        length = sides[side].pollTransmit(frame);
        long sentNanos = System.nanoTime();
        nanos[side] += sentNanos - startNanos;
        if (length > 0) {
          idleTurnCount = 0;
          sides[1 - side].handleFrame(frame, length);
          nanos[1 - side] += System.nanoTime() - sentNanos;
        }
      }
    }
    for (int side = 0; side < 2; side++) {
      long startNanos = System.nanoTime();
      sides[side].close();
      nanos[side] += System.nanoTime() - startNanos;
    }
    return nanos;
  }

  private static void measurePrimitives() {
    SeededRandom random = new SeededRandom(1);
    byte[] key = random.nextBytes(32);
    byte[] none = {};
    byte[] frame = new byte[TestLink.WIFI.mtuBytes()];
    byte[] sealed = Siv.seal(key, none, new byte[ENVELOPE_BYTES]);
    long[] addresses = new SplittableRandom(1).longs(ENVELOPE_COUNT).toArray();
    AddressPrf prf = new AddressPrf(key);
    measurePrimitive(
        "frame AEAD",
        () -> {
          for (int i = 0; i < ENVELOPE_COUNT * ENVELOPE_BYTES / frame.length; i++) {
            ChaChaPoly.seal(key, i, none, frame, frame.length);
          }
        });
    measurePrimitive(
        "unwrap",
        () -> IntStream.range(0, ENVELOPE_COUNT).forEach(i -> Siv.open(key, none, sealed)));
    measurePrimitive(
        "address hash", () -> prf.apply(addresses, 0, ENVELOPE_COUNT, new long[ENVELOPE_COUNT], 0));
    measurePrimitive("index insertion", () -> createIndex(addresses));
    byte[] log = new byte[ENVELOPE_COUNT * ENVELOPE_BYTES];
    measurePrimitive("log copy and checksum", () -> new CRC32().update(log.clone()));
  }

  private static void measurePrimitive(String name, Runnable batch) {
    long bestNanos = Long.MAX_VALUE;
    for (int run = 0; run < 4 * RUN_COUNT; run++) {
      long startNanos = System.nanoTime();
      batch.run();
      bestNanos = Math.min(bestNanos, System.nanoTime() - startNanos);
    }
    printTime(name, bestNanos, ENVELOPE_COUNT);
  }

  private static void measureIndexMemory() {
    SplittableRandom random = new SplittableRandom(1);
    List<CopyIndex> indexes = new ArrayList<>();
    long bytesBefore = measureLiveHeapBytes();
    for (int i = 0; i < 100; i++) {
      indexes.add(createIndex(random.longs(random.nextInt(10_000, 40_000)).toArray()));
    }
    double bytes = measureLiveHeapBytes() - bytesBefore;
    System.out.printf(
        Locale.ROOT,
        "%-30s %6.1f bytes%n",
        "index memory",
        bytes / indexes.stream().mapToInt(CopyIndex::getSize).sum());
  }

  private static CopyIndex createIndex(long[] addresses) {
    CopyIndex index = new CopyIndex(addresses[0], /* holdsVaccines= */ false);
    for (long address : addresses) {
      index.add(address, 0, 0, 0, 0, 0);
    }
    return index;
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private static void printTime(String name, long nanos, int envelopeCount) {
    System.out.printf(
        Locale.ROOT,
        "%-30s %6.3f us for each of %d envelopes%n",
        name,
        nanos / 1000.0 / envelopeCount,
        envelopeCount);
  }
}
