package org.driftpost.core.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.driftpost.core.encounter.relay.BlockFormat;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.link.Link;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;

/**
 * One link of a relay that has only the network key. It sends a random script of honest, replayed,
 * damaged and misplaced records, and writes down all that it can observe.
 */
public final class FuzzingRelay extends LinkAdapter implements Link.Handler {
  /** Occurs in the transcript's line for each upload. */
  public static final String UPLOAD_TEXT = String.format("record %02x", RecordKind.UPLOAD);

  /** The kind, version, role, round and coarse time; the codes that follow look random. */
  private static final int READABLE_HELLO_BYTES = 5;

  /** Each frame and record of the phone: its time, length, kind and readable content. */
  public final List<String> transcript = new ArrayList<>();

  private final SettableClock clock;
  private final long startMillis;
  private final SeededRandom random;
  private final List<byte[]> uploads;
  private final List<byte[]> reports;
  private final Link link;
  private final ArrayDeque<byte[]> records = new ArrayDeque<>();
  private final Set<Long> opaqueWords = new HashSet<>();
  private int round = -1;

  /** {@code uploads} are records that phones sent earlier, and {@code reports} plain envelopes. */
  FuzzingRelay(
      TestNetwork network,
      LinkProperties properties,
      long seed,
      List<byte[]> uploads,
      List<byte[]> reports) {
    this.uploads = uploads;
    this.reports = reports;
    clock = network.clock;
    startMillis = clock.getMonotonicMillis();
    random = new SeededRandom(seed);
    byte[] key =
        network.createKeyring(Role.RELAY, 0).getNetworkKeys(clock.getWallMillis() / 1000).get(0);
    link = new Link(true, key, properties, clock, random, this);
    startRound();
  }

  /** Adds an observation of the transport, such as the end of a connection. */
  public void observe(String event) {
    transcript.add(clock.getMonotonicMillis() - startMillis + " ms: " + event);
  }

  @Override
  public void handleFrame(byte[] frame, int length) {
    observe("frame of " + length);
    super.handleFrame(frame, length);
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    byte kind = buffer[offset];
    int readableBytes = kind == RecordKind.HELLO ? READABLE_HELLO_BYTES : 1;
    observe(
        "record "
            + HexFormat.of().formatHex(buffer, offset, offset + readableBytes)
            + " of "
            + length);
    if (kind == RecordKind.HELLO && buffer[offset + 2] != (byte) round) {
      startRound();
    } else if (kind == RecordKind.UPLOAD) {
      // The nonce precedes both parts. Any other repetition is plaintext, or a repeated nonce.
      for (int start = 1 + BlockFormat.NONCE_BYTES;
          start + Long.BYTES <= length;
          start += Long.BYTES) {
        long word = ByteBuffer.wrap(buffer).getLong(offset + start);
        assertThat(opaqueWords.add(word)).as("upload repeats %016x", word).isTrue();
      }
    }
  }

  private void startRound() {
    Role role = random.nextInt(8) == 0 ? Role.PHONE : Role.RELAY;
    int coarseTime = Hello.toCoarseTime(clock.getWallMillis() / 1000);
    records.add(new Hello(role, ++round, coarseTime, random.nextBytes(Hello.PROOF_BYTES)).encode());
    for (int i = random.nextInt(round == 0 ? 30 : 6); i > 0; i--) {
      records.add(drawRecord());
    }
    records.add(new byte[] {RecordKind.END});
  }

  private byte[] drawRecord() {
    int choice = random.nextInt(100);
    if (choice < 25) {
      return drawPage();
    } else if (choice < 45) {
      return new byte[] {RecordKind.UPLOAD_REQUEST, (byte) random.nextInt(1 << random.nextInt(9))};
    } else if (choice < 80) {
      byte[] block = drawPart(1 + BlockFormat.INDEX_BYTES, BlockFormat.BLOCK_BYTES);
      return ByteBuffer.allocate(2 + block.length)
          .put(RecordKind.BLOCK)
          .put((byte) random.nextInt(4))
          .put(block)
          .array();
    } else if (choice < 95) {
      return RecordKind.createRecord(
          RecordKind.REPORT, reports.get(random.nextInt(reports.size())));
    }
    return RecordKind.createRecord(
        1 + random.nextInt(RecordKind.FIRST_EXTENSION + 2), random.nextBytes(random.nextInt(40)));
  }

  private byte[] drawPage() {
    ByteArrayOutputStream page = new ByteArrayOutputStream();
    page.write(RecordKind.INDEXES);
    for (int i = random.nextInt(20); i > 0; i--) {
      page.write(random.nextInt(4) == 0 ? 1 : 0);
      page.writeBytes(drawPart(1, BlockFormat.INDEX_BYTES));
    }
    return page.toByteArray();
  }

  private byte[] drawPart(int offset, int length) {
    byte[] upload = uploads.get(random.nextInt(uploads.size()));
    byte[] part = Arrays.copyOfRange(upload, offset, offset + length);
    if (random.nextInt(8) == 0) {
      part[random.nextInt(length)] ^= 1;
    } else if (random.nextInt(8) == 0) {
      // The nonce of a migrated block.
      Arrays.fill(part, 0, BlockFormat.NONCE_BYTES, (byte) 0);
    }
    return part;
  }

  @Override
  public void handleEstablished(byte[] handshakeHash, boolean initiator) {}

  @Override
  public byte[] pollRecord() {
    return records.poll();
  }

  @Override
  protected Link getLink() {
    return link;
  }
}
