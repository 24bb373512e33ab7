package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Function;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.SettableClock;

/** The base of the channel tests: two endpoints on one clock, and ways to connect them. */
abstract class EndpointPairFixture {
  static final int HOUR_SECONDS = TestEndpoint.HOUR_SECONDS;
  static final int DAY_SECONDS = TestEndpoint.DAY_SECONDS;
  static final int TTL_SECONDS = TestEndpoint.TTL_SECONDS;

  /** The longest receipt delay, and an hourly exchange for each direction. */
  static final int RECEIPT_HOURS = 12 + 3;

  /** The longest recovery of journal/models/recovery_model.py, and the trip of a message. */
  static final int MAX_ROUND_TRIPS = 4;

  static final NetworkFile NETWORK = TestEndpoint.createNetworkBuilder().build();

  final SettableClock clock = new SettableClock();
  TestEndpoint alice = new TestEndpoint(clock, NETWORK, 1);
  TestEndpoint bob = new TestEndpoint(clock, NETWORK, 2);

  void importChannel() {
    TestEndpoint.importChannel(alice, "alice", bob, "bob");
  }

  /** Makes alice the initiator of a handshake with bob. */
  void acceptInvitation() {
    alice.getMessenger().acceptInvitation("bob", bob.getMessenger().createInvitation("alice"));
  }

  void exchangeEnvelopes(int hourCount) {
    TestEndpoint.exchangeEnvelopes(alice, bob, hourCount);
  }

  /** Asserts that a new message travels each way unmarked, and that both get their receipts. */
  void assertChannelWorks() {
    assertRoundTrip(TestEndpoint::receiveTexts);
  }

  /** The first messages precede the reset, and may be possible duplicates. The next may not. */
  void assertChannelWorksAfterItsReset() {
    assertRoundTrip(TestEndpoint::receiveAllTexts);
    assertChannelWorks();
  }

  private void assertRoundTrip(Function<TestEndpoint, List<String>> receiver) {
    alice.receiveAllTexts();
    bob.receiveAllTexts();
    alice.send("bob", "to bob");
    bob.send("alice", "to alice");
    exchangeEnvelopes(RECEIPT_HOURS);
    assertThat(receiver.apply(bob)).containsExactly("to bob");
    assertThat(receiver.apply(alice)).containsExactly("to alice");
    assertThat(alice.getOutboxStates()).endsWith(SentMessage.State.DELIVERED);
    assertThat(bob.getOutboxStates()).endsWith(SentMessage.State.DELIVERED);
    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.ESTABLISHED);
    assertThat(bob.getContact("alice").state()).isEqualTo(Contact.State.ESTABLISHED);
  }

  /** Asserts that a new message arrives each way without waiting for any repeat. */
  void assertRecoversWithin(int roundTripCount) {
    alice.receiveAllTexts();
    bob.receiveAllTexts();
    // A restore can bring an earlier call's text back, as a possible duplicate.
    String text = "in time at " + clock.getWallMillis();
    alice.send("bob", text);
    bob.send("alice", text);
    for (int roundTrip = 0; roundTrip < roundTripCount; roundTrip++) {
      bob.fetch(alice.takeEnvelopes());
      alice.fetch(bob.takeEnvelopes());
    }
    assertThat(alice.receiveAllTexts()).containsOnlyOnce(text);
    assertThat(bob.receiveAllTexts()).containsOnlyOnce(text);

    // The channel has recovered, so a further message has no mark.
    alice.send("bob", "after " + text);
    bob.send("alice", "after " + text);
    bob.fetch(alice.takeEnvelopes());
    alice.fetch(bob.takeEnvelopes());
    assertThat(alice.receiveTexts()).containsOnlyOnce("after " + text);
    assertThat(bob.receiveTexts()).containsOnlyOnce("after " + text);
  }

  /** Returns a second device that has restored a backup of {@code original}. */
  TestEndpoint startCopy(TestEndpoint original) {
    TestEndpoint copy = new TestEndpoint(clock, NETWORK, 99);
    copy.restore(original.storage);
    return copy;
  }

  static void assertRefused(String code, Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            RefusedException.class, refusal -> assertThat(refusal.getCode()).isEqualTo(code));
  }

  /** Returns the texts of the listed messages that have the mark. */
  static List<String> listPossibleDuplicates(TestEndpoint endpoint) {
    return endpoint.getMessenger().listInbox(null, Integer.MAX_VALUE).stream()
        .filter(ReceivedMessage::possibleDuplicate)
        .map(message -> new String(message.text(), UTF_8))
        .toList();
  }

  static List<String> describeConversation(TestEndpoint endpoint, String contactName) {
    return describePage(
        endpoint
            .getMessenger()
            .listConversation(
                endpoint.getContact(contactName).id(), null, true, Integer.MAX_VALUE));
  }

  static List<String> describePage(Conversation.Page page) {
    return page.items().stream()
        .map(
            item ->
                item.missingCount() > 0
                    ? "gap of " + item.missingCount()
                    : new String(
                        item.sent() != null ? item.sent().text() : item.received().text(), UTF_8))
        .toList();
  }
}
