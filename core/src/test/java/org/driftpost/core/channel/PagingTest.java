package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.api.Test;

class PagingTest extends EndpointPairFixture {
  @Test
  void pagesMatchTheWholeListingWhileQuotasRemoveHistoryAndAfterARestart() {
    alice = new TestEndpoint(clock, NETWORK, 1, 200_000);
    bob = new TestEndpoint(clock, NETWORK, 2, 200_000);
    TestEndpoint carol = new TestEndpoint(clock, NETWORK, 3);
    importChannel();
    TestEndpoint.importChannel(carol, "carol", bob, "bob");
    int messageCount = 400;
    for (int index = 0; index < messageCount; index++) {
      TestEndpoint sender = index % 5 == 0 ? carol : alice;
      sender.send("bob", index + " " + "x".repeat(220));
      TestEndpoint.exchangeDirectly(sender, bob);
      bob.receiveTexts();
    }
    List<Long> inboxNumbers = listInboxNumbers();
    assertThat(inboxNumbers)
        .hasSizeBetween(100, messageCount - 1)
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(bob.getMessenger().listInbox(null, messageCount))
        .extracting(message -> Integer.parseInt(new String(message.text(), UTF_8).split(" ", 2)[0]))
        .isEqualTo(
            IntStream.range(messageCount - inboxNumbers.size(), messageCount).boxed().toList());
    assertThat(alice.getOutboxStates()).hasSizeBetween(50, 300);

    for (String name : new String[] {null, "carol"}) {
      checkPages(name, bob.getMessenger()::listInbox, ReceivedMessage::sequenceNumber);
    }
    checkPages("bob", alice.getMessenger()::listOutbox, SentMessage::sequenceNumber);
    bob.restart();
    assertThat(listInboxNumbers()).isEqualTo(inboxNumbers);
  }

  @Test
  void messageFromAClockFarAheadIsListedAtOnceInTheOrderOfArrival() {
    TestEndpoint carol = new TestEndpoint(new SettableClock(), NETWORK, 3);
    importChannel();
    TestEndpoint.importChannel(carol, "carol", bob, "bob");
    carol.clock.advanceSeconds(HOUR_SECONDS);
    carol.send("bob", "ahead");
    bob.fetch(carol.takeEnvelopes());
    alice.send("bob", "newest");
    bob.fetch(alice.takeEnvelopes());

    assertThat(bob.receiveTexts()).containsExactly("ahead", "newest");
    assertThat(bob.getMessenger().listInbox(null, 1))
        .extracting(ReceivedMessage::from)
        .containsExactly("alice");
  }

  private List<Long> listInboxNumbers() {
    return bob.getMessenger().listInbox(null, Integer.MAX_VALUE).stream()
        .map(ReceivedMessage::sequenceNumber)
        .toList();
  }

  /** Compares the index with a filter of the whole listing, at every cursor. */
  private static <T> void checkPages(
      String name, Function<MessageQuery, List<T>> source, ToLongFunction<T> sequenceNumbers) {
    List<T> all = source.apply(MessageQuery.selectNewest(name, Integer.MAX_VALUE));
    for (long cursor = 0;
        cursor < sequenceNumbers.applyAsLong(all.get(all.size() - 1)) + 2;
        cursor++) {
      for (MessageQuery query :
          List.of(
              MessageQuery.selectBefore(name, cursor, 7),
              MessageQuery.selectAfter(name, cursor, 7))) {
        assertThat(source.apply(query).stream().mapToLong(sequenceNumbers).toArray())
            .as(query.toString())
            .isEqualTo(selectPage(query, all.stream().mapToLong(sequenceNumbers).toArray()));
      }
    }
  }

  private static long[] selectPage(MessageQuery query, long[] numbers) {
    long[] matches =
        Arrays.stream(numbers)
            .filter(number -> query.forward() ? number > query.cursor() : number < query.cursor())
            .toArray();
    int count = Math.min(query.maxCount(), matches.length);
    int start = query.forward() ? 0 : matches.length - count;
    return Arrays.copyOfRange(matches, start, start + count);
  }

  @Test
  void listingWritesNothingWhenAHeldMessageIsDue() {
    TestEndpoint carol = new TestEndpoint(new SettableClock(), NETWORK, 3);
    TestEndpoint.importChannel(carol, "carol", bob, "bob");
    carol.clock.advanceSeconds(HOUR_SECONDS);
    carol.send("bob", "held");
    bob.fetch(carol.takeEnvelopes());
    clock.advanceSeconds(HOUR_SECONDS);
    long writtenBytes = bob.storage.getWrittenBytes();
    bob.getMessenger().listInbox(null, 1);
    bob.getMessenger().listConversations(0);
    assertThat(bob.storage.getWrittenBytes()).isEqualTo(writtenBytes);
    bob.runDueTasks();
    assertThat(bob.getMessenger().listInbox(null, 1)).hasSize(1);
  }
}
