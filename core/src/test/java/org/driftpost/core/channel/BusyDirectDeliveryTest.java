package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.device.ZoneState;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.channel.wire.DirectSummary;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Direct delivery between contacts that have more pending channels than an offer has entries. */
class BusyDirectDeliveryTest extends GroupFixture {
  private static final int OTHER_COUNT = 399;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(longs = {25_000, 1_000_000})
  void oneRoundDeliversTheLongestMessageInBothDirections(long bytesPerSecond) {
    bob = addContact("bob");
    String text = IncompressibleText.createString(230);
    alice.send("bob", text);
    bob.send("alice", text);
    addPendingChannels(alice, OTHER_COUNT);
    addPendingChannels(bob, OTHER_COUNT);

    runRounds(bytesPerSecond, 1);

    assertThat(bob.receiveTexts()).containsExactly(text);
    assertThat(alice.receiveTexts()).containsExactly(text);
    assertThat(alice.getOutboxStates()).startsWith(State.DELIVERED);
    assertThat(bob.getOutboxStates()).startsWith(State.DELIVERED);
  }

  @Test
  @ExpectedToFail(
      value = "a packet radio's round has no summary, and an offer has 12 entries",
      withExceptions = AssertionError.class)
  void oneRadioRoundDeliversEachMessageOfABusySender() {
    bob = addContact("bob");
    setRate(2700);
    addPendingChannels(alice, OTHER_COUNT - 9);
    for (int round = 0; round < 3; round++) {
      alice.send("bob", "hello");
      addPendingChannels(alice, 3);

      TestEndpoint.exchangeDirectly(alice, bob);

      assertThat(bob.receiveTexts()).containsExactly("hello");
    }
  }

  @Test
  void secondRadioRoundDeliversToAContactThatTheSenderRecognized() {
    bob = addContact("bob");
    setRate(2700);
    alice.send("bob", "to bob");
    addPendingChannels(alice, OTHER_COUNT);
    bob.send("alice", "to alice");

    TestEndpoint.exchangeDirectly(alice, bob);
    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(bob.receiveTexts()).containsExactly("to bob");
    assertThat(alice.receiveTexts()).containsExactly("to alice");
  }

  @ParameterizedTest
  @ValueSource(longs = {25_000, 1_000_000})
  void handshakeCompletesAmongConnectingChannels(long bytesPerSecond) {
    acceptInvitation();
    alice.send("bob", "hello");
    addConnectingChannels(alice, OTHER_COUNT);

    runRounds(bytesPerSecond, MAX_ROUND_TRIPS);

    assertThat(bob.receiveTexts()).containsExactly("hello");
    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @ParameterizedTest
  @ValueSource(longs = {25_000, 1_000_000})
  void restoredNodeRecoversWithTheContactThatItMeets(long bytesPerSecond) {
    bob = addContact("bob");
    addPendingChannels(alice, OTHER_COUNT);
    restore(alice, alice.storage);

    runRounds(bytesPerSecond, MAX_ROUND_TRIPS);

    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  @Test
  void receiptOfAFetchedMessageArrives() {
    bob = addContact("bob");
    alice.send("bob", "hello");
    bob.fetch(alice.takeEnvelopes());
    addPendingChannels(alice, OTHER_COUNT);
    addPendingChannels(bob, OTHER_COUNT);

    runRounds(25_000, 1);

    assertThat(alice.getOutboxStates()).startsWith(State.DELIVERED);
    assertThat(bob.deliveredIds).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true, 25000", "true, 1000000", "false, 25000", "false, 1000000"})
  void groupMessageArrives(boolean announceOnly, long bytesPerSecond) {
    bob = addContact("bob");
    addContact("carol");
    createGroup(announceOnly, "bob", "carol");
    alice.send("group", "hello");
    addPendingChannels(alice, OTHER_COUNT - 2);
    addPendingChannels(bob, OTHER_COUNT - 2);

    runRounds(bytesPerSecond, 2);

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void memberWithSixConnectingContactsGetsAListMessage() {
    bob = addContact("bob");
    addContact("carol");
    createGroup(true, "bob", "carol");
    alice.send("group", "hello");
    addConnectingChannels(bob, 6);

    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(bob.receiveTexts()).containsExactly("hello");
  }

  @Test
  void contactRemovedAfterTheSummaryIsSentNothing() {
    bob = addContact("bob");
    alice.send("bob", "hello");
    addPendingChannels(alice, OTHER_COUNT);
    setRate(25_000);
    DirectExchange sender =
        alice.endpoint.startDirectExchange(new byte[1], new byte[2], alice.getLink());
    DirectExchange receiver =
        bob.endpoint.startDirectExchange(new byte[2], new byte[1], bob.getLink());
    transferSlot(sender, receiver);

    alice.getMessenger().removeContact("bob");
    finishRound(receiver, sender);

    assertThat(bob.deliveredIds).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 400, 600})
  void recordsToANonContactHaveFixedCountsAndUnrelatedValues(int channelCount) {
    addPendingChannels(alice, channelCount);
    Set<Integer> entries = new HashSet<>();
    Set<Integer> previousValues = new HashSet<>();

    for (int round = 0; round < 10; round++) {
      List<byte[]> slots = TestEndpoint.exchangeDirectly(alice, bob);
      List<ByteBuffer> records = new ArrayList<>();
      for (int index = 0; index < slots.size(); index += 2) {
        records.addAll(splitRecords(slots.get(index)));
      }

      assertThat(records)
          .map(ByteBuffer::get)
          .containsExactly(DirectRecords.OFFER, DirectRecords.SUMMARY, DirectRecords.REQUEST);
      List<Integer> values = Arrays.stream(DirectSummary.decode(records.get(1))).boxed().toList();
      assertThat(values).hasSize(DirectSummary.VALUE_COUNT);
      // Independent sets of 416 16-bit values share 2.6 on average.
      previousValues.retainAll(values);
      assertThat(previousValues).hasSizeLessThan(15);
      previousValues = new HashSet<>(values);
      for (ByteBuffer record : List.of(records.get(0), records.get(2))) {
        while (record.hasRemaining()) {
          entries.add(record.getInt());
        }
      }
    }

    assertThat(entries)
        .hasSize(10 * (DirectRecords.OFFER_ENTRY_COUNT + DirectSummary.REQUEST_ENTRY_COUNT));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void randomCutsAndRestartsLoseAndRepeatNothing(int seed) {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    acceptInvitation();
    List<TestEndpoint> sides = List.of(alice, bob);
    List<List<String>> expectedTexts = List.of(new ArrayList<>(), new ArrayList<>());
    for (int step = 0; step < 12; step++) {
      int side = random.nextInt(2);
      String text = step + IncompressibleText.createString(random.nextInt(220));
      sides.get(side).send(side == 0 ? "bob" : "alice", text);
      expectedTexts.get(1 - side).add(text);
      addPendingChannels(sides.get(side), 20);
      addConnectingChannels(sides.get(side), 10);
      clock.advanceSeconds(random.nextInt(ZoneState.MAX_LEAD_SECONDS));
      setRate(List.of(2700, 25_000, 1_000_000).get(random.nextInt(3)));
      TestEndpoint.exchangeDirectly(alice, bob, random.nextInt(9));
      if (random.nextBoolean()) {
        sides.get(random.nextInt(2)).restart();
      }
    }

    runRounds(1_000_000, 2);

    assertThat(alice.receiveTexts()).containsExactlyInAnyOrderElementsOf(expectedTexts.get(0));
    assertThat(bob.receiveTexts()).containsExactlyInAnyOrderElementsOf(expectedTexts.get(1));
  }

  private void addPendingChannels(TestEndpoint endpoint, int count) {
    for (int index = 0; index < count; index++) {
      byte[] secret = new byte[32];
      random.nextBytes(secret);
      String name = "absent " + random.nextLong();
      endpoint.getMessenger().importChannel(name, secret, true, 0);
      endpoint.send(name, "pending");
    }
  }

  private void addConnectingChannels(TestEndpoint endpoint, int count) {
    for (int index = 0; index < count; index++) {
      TestEndpoint absent = new TestEndpoint(clock, NETWORK, random.nextLong());
      endpoint
          .getMessenger()
          .acceptInvitation(
              "absent " + random.nextLong(), absent.getMessenger().createInvitation("holder"));
    }
  }

  private void setRate(long bytesPerSecond) {
    for (TestEndpoint endpoint : List.of(alice, bob)) {
      endpoint.bytesPerSecond = bytesPerSecond;
    }
  }

  private void runRounds(long bytesPerSecond, int roundCount) {
    setRate(bytesPerSecond);
    IntStream.range(0, roundCount).forEach(round -> TestEndpoint.exchangeDirectly(alice, bob));
  }

  private static void finishRound(DirectExchange first, DirectExchange second) {
    for (boolean isActive = true; isActive; ) {
      isActive = transferSlot(first, second);
      isActive |= transferSlot(second, first);
    }
  }

  /** Returns false if {@code sender} has no slot. */
  private static boolean transferSlot(DirectExchange sender, DirectExchange receiver) {
    byte[] slot = sender.pollRecord();
    if (slot == null) {
      return false;
    }
    receiver.handleRecord(slot, 0, slot.length);
    return true;
  }

  private static List<ByteBuffer> splitRecords(byte[] slot) {
    ByteBuffer input = ByteBuffer.wrap(slot);
    List<ByteBuffer> records = new ArrayList<>();
    for (ByteBuffer record; (record = DirectRecords.getFramed(input)) != null; ) {
      records.add(record);
    }
    return records;
  }
}
