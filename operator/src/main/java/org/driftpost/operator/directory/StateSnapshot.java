package org.driftpost.operator.directory;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OperatorRecord;
import org.jspecify.annotations.Nullable;

/**
 * The encrypted copy of the operator's state in each update, from which an old backup catches up.
 *
 * @param editionNeededSeconds the time from which relays need each edition, by its serial number
 */
record StateSnapshot(
    int version,
    Map<Integer, Long> editionNeededSeconds,
    List<Revocation> revocations,
    History history,
    String office,
    List<RelayEntry> relays,
    List<Courier> couriers) {
  private static final int VERSION = 2;

  /**
   * The updates that a file builds on. Serial numbers cannot show that, since two copies of the
   * directory can each use the same ones.
   *
   * @param updateIds each is a serial number above 32 random bits
   */
  record History(List<Long> updateIds) {}

  /** Returns {@code state} with its snapshot in its network file. */
  static OperatorState attachSnapshot(
      OperatorState state,
      Map<Integer, Long> previousNeededSeconds,
      List<Revocation> revocations,
      Set<Long> earlierUpdateIds,
      Instant now)
      throws IOException {
    Map<Integer, Long> neededSeconds = addEditions(previousNeededSeconds, state.network(), now);
    long updateId =
        (long) state.network().getSerialNumber() << Integer.SIZE
            | Integer.toUnsignedLong(new SecureRandom().nextInt());
    History history =
        new History(
            Stream.concat(earlierUpdateIds.stream(), Stream.of(updateId)).sorted().toList());
    byte[] json =
        JsonFiles.encodeCompactly(
            new StateSnapshot(
                VERSION,
                neededSeconds,
                revocations,
                history,
                state.office(),
                state.relays(),
                state.couriers()));
    try (InputStream compressed = new DeflaterInputStream(new ByteArrayInputStream(json))) {
      return state.withNetwork(
          OperatorRecord.attachRecord(
              state.signingKey(), state.network(), compressed.readAllBytes()));
    }
  }

  /** Returns {@code previousNeededSeconds} with the editions of {@code file}. */
  static Map<Integer, Long> addEditions(
      Map<Integer, Long> previousNeededSeconds, NetworkFile file, Instant signingTime) {
    Map<Integer, Long> neededSeconds = new TreeMap<>(previousNeededSeconds);
    for (KeyGeneration generation : file.getKeySchedule().addFirstGeneration().generations()) {
      long seconds = Math.max(signingTime.getEpochSecond(), generation.startSeconds());
      neededSeconds.merge(file.getRelayEdition(seconds).getSerialNumber(), seconds, Math::min);
    }
    return neededSeconds;
  }

  /** Returns the state in which {@code file} was signed, or null if it has no snapshot. */
  static @Nullable OperatorState readState(byte[] signingKey, NetworkFile file) throws IOException {
    StateSnapshot snapshot = readSnapshot(signingKey, file);
    return snapshot == null
        ? null
        : new OperatorState(signingKey, file, snapshot.office, snapshot.relays, snapshot.couriers);
  }

  static @Nullable StateSnapshot readSnapshot(byte[] signingKey, NetworkFile file)
      throws IOException {
    byte[] compressed = OperatorRecord.openRecord(signingKey, file);
    if (compressed == null) {
      return null;
    }
    String source = "network file " + file.getSerialNumber();
    try (InputStream json = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      JsonNode tree = JsonFiles.readTree(json, VERSION, source);
      for (JsonNode revocation : tree.path("revocations")) {
        // Release 0.4.0 did not record them, and this adds the empty array.
        revocation.withArrayProperty("village_holders");
      }
      return JsonFiles.toRecord(tree, StateSnapshot.class, source);
    }
  }
}
