package census;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.text.TextCodec;

/** Counts a replay's envelope bytes by kind and by field, once for each copy that a node stores. */
public final class Census {
  private record Entry(
      String kind, int length, int bodyBytes, int fieldBytes, int optionBytes, int packetCount,
      AtomicInteger copyCount) {}

  private static final Map<Long, Entry> BY_ADDRESS = new ConcurrentHashMap<>();

  /** For each message, the sealing time of its first envelope that has left. */
  private static final Map<Long, Long> FIRST_SEALING = new ConcurrentHashMap<>();

  private static final Map<Long, List<Packet>> UNSENT = new ConcurrentHashMap<>();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(Census::printTable));
  }

  public static void addEnvelope(byte[] envelope, byte[] plaintext, long stream) {
    long expirySeconds = Envelope.getExpirySeconds(envelope, 0);
    List<Packet> packets =
        Packet.decodeAll(ByteBuffer.wrap(plaintext), expirySeconds, stream, TextCodec.BUILT_IN);
    if (packets.isEmpty()) {
      return;
    }
    int bodyBytes = 0;
    int bareBytes = packets.size() - 1;
    int allBytes = bareBytes;
    for (Packet packet : packets) {
      bodyBytes += packet.encodedBody() == null ? packet.body().length : packet.encodedBody().length - 1;
      allBytes += packet.getEncodedBytes(stream);
      bareBytes +=
          packet.withStatus(null).withKeyShare(null).withSignature(null)
              .withAnswers(Packet.NO_IDS, Packet.NO_IDS).getEncodedBytes(stream);
    }
    Packet first = packets.get(0);
    String kind = first.kind().name().toLowerCase();
    if (first.message() != null) {
      long sealedSeconds = FIRST_SEALING.getOrDefault(first.getId(), first.sealedSeconds());
      kind =
          first.signature() != null ? "list"
              : first.message().group() != null ? "list_copy"
              : sealedSeconds != first.sealedSeconds() ? "resend" : kind;
      UNSENT.put(Envelope.getAddress(envelope, 0), packets);
    } else if (first.kind() == Packet.Kind.RECEIPT && first.replyRequested()) {
      kind = first.acknowledgments().length == 0 ? "update_or_search" : "update_with_receipt";
    } else if (first.kind() == Packet.Kind.HANDSHAKE && first.status() == null) {
      kind = "marker";
    }
    kind += packets.stream().anyMatch(packet -> packet.keyShare() != null) ? "+share" : "";
    BY_ADDRESS.put(
        Envelope.getAddress(envelope, 0),
        new Entry(kind, envelope.length, bodyBytes, bareBytes - bodyBytes, allBytes - bareBytes,
            packets.size(), new AtomicInteger()));
  }

  public static void addCopy(long address) {
    Entry entry = BY_ADDRESS.get(address);
    // The first copy is the author's.
    if (entry != null && entry.copyCount.incrementAndGet() == 2 && UNSENT.containsKey(address)) {
      UNSENT.remove(address).stream()
          .filter(packet -> packet.message() != null)
          .forEach(packet -> FIRST_SEALING.putIfAbsent(packet.getId(), packet.sealedSeconds()));
    }
  }

  private static void printTable() {
    Map<String, double[]> rows = new TreeMap<>();
    for (Entry entry : BY_ADDRESS.values()) {
      int copyCount = entry.copyCount.get() - 1;
      if (copyCount <= 0) {
        continue;
      }
      int[] values = {1, entry.length, entry.bodyBytes, entry.fieldBytes, entry.optionBytes, entry.packetCount};
      for (String kind : List.of(entry.kind, "~all")) {
        double[] row = rows.computeIfAbsent(kind, key -> new double[values.length + 1]);
        for (int column = 0; column < values.length; column++) {
          row[column] += (double) copyCount * values[column];
        }
        row[values.length]++;
      }
    }
    System.out.println("kind envelopes copies_each megabytes percent | mean: length body fields options padding packets");
    rows.forEach(
        (kind, row) ->
            System.out.printf(
                "%-26s %7.0f %5.0f %7.1f %5.1f | %6.1f %6.1f %4.1f %5.1f %4.1f %4.2f%n",
                kind, row[6], row[0] / row[6], row[1] / 1e6, 100 * row[1] / rows.get("~all")[1],
                row[1] / row[0], row[2] / row[0], row[3] / row[0], row[4] / row[0],
                (row[1] - row[2] - row[3] - row[4]) / row[0] - 29, row[5] / row[0]));
  }
}
