package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.function.ObjIntConsumer;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.upgrade.Upgrade;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.junit.jupiter.api.Test;

/** Stores that copies of one record fill. The flags and offsets are those of the old records. */
class LargeUpgradeTest extends EndpointPairFixture {
  private static final int CAPACITY_BYTES = 4_000_000;
  private static final int HELD = 32;

  private final StoredRelease node = StoredRelease.read("contacts-0.3.0/duplicates-alice");
  private final MemoryStorage storage = node.createStorage(CAPACITY_BYTES);
  private final RecordStore store = RecordStore.open(storage, NodeListener.NONE);

  @Test
  void fullInboxAndOutboxOpenWholeOnANearlyFullDisk() {
    int inboxCount =
        addCopies(node, RecordType.INBOX, 0.5, (body, index) -> body.putLong(9, index));
    int outboxCount =
        addCopies(node, RecordType.OUTBOX, 0.75, (body, index) -> body.putLong(9, index));
    // Less than the messages take, so a second copy of them would not fit.
    storage.setLimitBytes(storage.getTotalBytes() + store.getLiveBytes() * 3 / 4);
    openStorage();

    assertThat(alice.getMessenger().listInbox(null, Integer.MAX_VALUE)).hasSize(2 + inboxCount);
    assertThat(alice.getMessenger().listOutbox(null, Integer.MAX_VALUE)).hasSize(4 + outboxCount);
  }

  /** The heap of 64 MB also holds the host, and the buffers of a listing. */
  @Test
  void messagesOfAFull32MbStoreTakeAtMost45MbOfHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:MarkSweepAlwaysCompactCount=1",
                "-XX:-UseTLAB",
                "-cp",
                System.getProperty("java.class.path"),
                LargeUpgradeTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Measures what a second endpoint on the full store retains, in a JVM that does nothing else. */
  public static void main(String[] arguments) {
    LargeUpgradeTest test = new LargeUpgradeTest();
    test.addCopies(test.node, RecordType.INBOX, 0.5, (body, index) -> body.putLong(9, index));
    test.addCopies(test.node, RecordType.OUTBOX, 0.75, (body, index) -> body.putLong(9, index));
    test.openStorage();
    long bytesBefore = measureHeapBytes();

    test.bob.storage = test.storage;
    test.bob.restart();

    long addedBytes = measureHeapBytes() - bytesBefore;
    assertThat(addedBytes * (32_000_000 / CAPACITY_BYTES)).isBetween(1_000_000L, 45_000_000L);
    // This use keeps both endpoints reachable during the measurement.
    assertThat(test.bob.getOutboxStates()).isEqualTo(test.alice.getOutboxStates());
  }

  private static long measureHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  @Test
  void storeFullOfInvitationsOpensWhole() {
    int count =
        addCopies(
            StoredRelease.read("channels-0.2.0/initiated-bob"),
            RecordType.CHANNEL,
            0.99,
            (body, index) ->
                body.putLong(1, 2L * index + 101).put(10, "%05d".formatted(index).getBytes(UTF_8)));
    openStorage();

    assertThat(alice.getMessenger().listContacts())
        .filteredOn(contact -> contact.hasInvitation())
        .hasSize(count);
  }

  @Test
  void messageThatWasHeldForItsDateIsListedAfterEveryCursor() {
    int recordId = store.listIds(RecordType.INBOX)[0];
    store.setState(recordId, store.getState(recordId) | HELD);
    store.commit();
    openStorage();
    long cursor = alice.getMessenger().listOutbox(null, 1).get(0).sequenceNumber();

    assertThat(alice.getMessenger().listInbox(MessageQuery.selectAfter(null, cursor, 9)))
        .map(ReceivedMessage::text)
        .containsExactly("first reply".getBytes(UTF_8));
  }

  private void openStorage() {
    Upgrade.open(() -> RecordStore.open(storage, NodeListener.NONE), new SeededRandom(1), () -> {});
    storage.setLimitBytes(Long.MAX_VALUE);
    alice.storage = storage;
    alice.restart();
  }

  /** Copies the first such record of {@code source} until {@code share} of the store is used. */
  private int addCopies(
      StoredRelease source, RecordType type, double share, ObjIntConsumer<ByteBuffer> editor) {
    String[] fields =
        source.lines().stream()
            .filter(line -> line.startsWith(type + " "))
            .findFirst()
            .orElseThrow()
            .split(" ", -1);
    byte[] body = HexFormat.of().parseHex(fields[2]);
    int count = 0;
    while (store.getLiveBytes() < share * store.getLiveLimitBytes()) {
      editor.accept(ByteBuffer.wrap(body), ++count);
      // A message's cursor number is above 8 flags.
      long number = type == RecordType.CHANNEL ? 0 : store.getLiveBytes() << Byte.SIZE;
      store.insert(type, body, 0, body.length, Long.parseLong(fields[1]) + number);
      if (count % 100 == 0) {
        store.commit();
      }
    }
    store.commit();
    return count;
  }
}
