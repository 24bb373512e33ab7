package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Under release 0.2.0, alice, bob and carol wrote "ok" to a team in one second, with one Lamport
 * clock. Only dawa received the messages, and sent no receipt. The stores were then opened by
 * release 0.3.0 and by 0.4.0, under each of which dawa deleted one message.
 */
class ConcurrentAuthorMigrationTest extends StoredScenarioFixture {
  private static final int EXPIRY_HOURS = 4 * 24;

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0"})
  void deletionErasesOnlyOneAuthorsMessage(String release) {
    loadResource("concurrent-authors/" + release);
    exchangeAll(RECEIPT_HOURS);
    ReceivedMessage fromCarol = findMessage(alice, "carol");

    alice.getMessenger().deleteMessage(findMessage(alice, "bob").id());

    assertThat(listInbox(alice)).extracting(ReceivedMessage::id).containsExactly(fromCarol.id());
  }

  @ParameterizedTest
  @CsvSource({
    "0.2.0, false", "0.3.0, false", "0.4.0, false",
    "0.2.0, true", "0.3.0, true", "0.4.0, true"
  })
  void eachMessageHasOneIdOnEveryMember(String release, boolean isResent) {
    loadResource("concurrent-authors/" + release);
    deliverMessages(isResent);
    TestEndpoint carol = endpoints.get(2);

    long aliceMessageId = findMessage(bob, "alice").id();
    long bobMessageId = findMessage(carol, "bob").id();
    long carolMessageId = findMessage(alice, "carol").id();
    assertThat(List.of(aliceMessageId, bobMessageId, carolMessageId)).doesNotHaveDuplicates();
    assertThat(findMessage(carol, "alice").id()).isEqualTo(aliceMessageId);
    assertThat(findMessage(alice, "bob").id()).isEqualTo(bobMessageId);
    assertThat(findMessage(bob, "carol").id()).isEqualTo(carolMessageId);
    Map<String, Long> expectedIds =
        Map.of("alice", aliceMessageId, "bob", bobMessageId, "carol", carolMessageId);
    assertThat(listInbox(endpoints.get(3)))
        .isNotEmpty()
        .allSatisfy(each -> assertThat(each.firstId()).isEqualTo(expectedIds.get(each.author())));
  }

  @ParameterizedTest
  @CsvSource({
    "0.2.0, false, 3", "0.3.0, false, 2", "0.4.0, false, 1",
    "0.2.0, true, 3", "0.3.0, true, 2", "0.4.0, true, 1"
  })
  void memberRecognizesTheMessagesThatItReceivedBeforeTheUpgrade(
      String release, boolean isResent, int expectedCount) {
    loadResource("concurrent-authors/" + release);
    TestEndpoint dawa = endpoints.get(3);
    List<Long> expectedIds = listInbox(dawa).stream().map(ReceivedMessage::id).toList();
    assertThat(expectedIds).hasSize(expectedCount).doesNotHaveDuplicates();

    deliverMessages(isResent);

    assertThat(listInbox(dawa)).extracting(ReceivedMessage::id).isEqualTo(expectedIds);
    for (TestEndpoint author : endpoints.subList(0, 3)) {
      assertThat(author.getOutboxStates()).endsWith(SentMessage.State.DELIVERED);
    }
  }

  /** With {@code isResent}, the imported attempts expire undelivered, and each author resends. */
  private void deliverMessages(boolean isResent) {
    if (isResent) {
      endpoints.forEach(TestEndpoint::takeEnvelopes);
      clock.advanceSeconds(EXPIRY_HOURS * HOUR_SECONDS);
      for (TestEndpoint author : endpoints.subList(0, 3)) {
        author.runDueTasks();
        author.getMessenger().resendMessage(author.getMessenger().listOutbox(null, 1).get(0).id());
      }
    }
    exchangeAll(2 * RECEIPT_HOURS);
  }

  private static List<ReceivedMessage> listInbox(TestEndpoint endpoint) {
    return endpoint.getMessenger().listInbox(null, Integer.MAX_VALUE);
  }

  private static ReceivedMessage findMessage(TestEndpoint recipient, String authorName) {
    List<ReceivedMessage> messages =
        listInbox(recipient).stream().filter(each -> authorName.equals(each.author())).toList();
    assertThat(messages).hasSize(1);
    return messages.get(0);
  }
}
