package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.EnumSet;
import java.util.List;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.MessageQuery;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.MalformedDataException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the node keeps for a chat interface, and its deletion. */
class ConversationTest extends EndpointPairFixture {
  private long bobId;

  @BeforeEach
  void connect() {
    importChannel();
    bobId = alice.getContact("bob").id();
  }

  @Test
  void draftsAndReadMarksSurviveARestartAndASend() {
    bob.send("alice", "read");
    bob.send("alice", "unread");
    exchangeEnvelopes(1);
    alice.getMessenger().markRead(bobId, new long[] {alice.deliveredIds.get(0)});
    alice.getMessenger().setDraft(bobId, new byte[Messenger.MAX_DRAFT_BYTES]);
    alice.send("bob", "from the command line");
    alice.receiveTexts();
    alice.restart();

    Conversation conversation = alice.getMessenger().listConversations(0).conversations().get(0);
    assertThat(conversation.unreadCount())
        .isEqualTo(alice.getMessenger().getUnreadCount())
        .isEqualTo(1);
    assertThat(conversation.draft()).hasSize(Messenger.MAX_DRAFT_BYTES);
    assertThat(conversation.lastItem().sent().text()).asString().isEqualTo("from the command line");
    assertRefused(
        "text_too_long",
        () -> alice.getMessenger().setDraft(bobId, new byte[Messenger.MAX_DRAFT_BYTES + 1]));
  }

  @Test
  void listingSinceARevisionHasOnlyTheChangedConversations() {
    alice.getMessenger().createInvitation("idle");
    long revision = alice.getMessenger().listConversations(0).revision();
    assertThat(alice.getMessenger().listConversations(revision).conversations()).isEmpty();
    alice.getMessenger().send("bob", new byte[1], 60, null);
    Conversation.Listing afterSend = alice.getMessenger().listConversations(revision);
    assertThat(afterSend.complete()).isFalse();
    assertThat(afterSend.conversations())
        .map(conversation -> conversation.contact().name())
        .containsExactly("bob");

    clock.advanceSeconds(60);
    assertThat(alice.getMessenger().listConversations(afterSend.revision()).conversations())
        .map(conversation -> conversation.lastItem().sent().state())
        .containsExactly(SentMessage.State.UNCONFIRMED);
    alice.getMessenger().removeContact("idle");
    assertThat(alice.getMessenger().listConversations(revision).complete()).isTrue();
  }

  @Test
  void pagesJoinInBothDirectionsAndACursorOutlivesItsMessage() {
    for (int number = 0; number < 9; number++) {
      (number % 3 == 0 ? alice : bob)
          .send(number % 3 == 0 ? "bob" : "alice", Integer.toString(number));
      TestEndpoint.exchangeDirectly(alice, bob);
    }
    Conversation.Page last = alice.getMessenger().listConversation(bobId, null, false, 4);
    assertThat(describePage(last)).containsExactly("5", "6", "7", "8");
    assertThat(List.of(last.hasEarlier(), last.hasLater())).containsExactly(true, false);
    Conversation.Item first = last.items().get(0);
    alice.getMessenger().deleteMessage(first.received().id());
    alice.restart();

    assertThat(describePage(alice.getMessenger().listConversation(bobId, first.cursor(), false, 9)))
        .containsExactly("0", "1", "2", "3", "4");
    assertThat(describePage(alice.getMessenger().listConversation(bobId, first.cursor(), true, 2)))
        .containsExactly("6", "7");
    assertThatThrownBy(() -> alice.getMessenger().listConversation(bobId, "x", true, 1))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void outboxIsSearchedByIdKeyAndState() {
    long sentId = alice.send("bob", "sent");
    alice.takeEnvelopes();
    long queuedId = alice.getMessenger().send("bob", new byte[1], 60, "key");
    Messenger messenger = alice.getMessenger();

    assertThat(messenger.findSentMessage(sentId).state()).isEqualTo(SentMessage.State.SENT);
    assertThat(messenger.findSentMessage(sentId ^ (1L << 40))).isNull();
    assertThat(messenger.findSentMessage("key").queuedReason())
        .isEqualTo(SentMessage.QueuedReason.NO_PEER);
    assertThat(
            messenger.listOutbox(
                MessageQuery.selectAfter(null, 0, 1), EnumSet.of(SentMessage.State.QUEUED)))
        .extracting(SentMessage::id)
        .containsExactly(queuedId);
  }

  @Test
  void deletedMessageLeavesTheDiskAndIsNotDeliveredAgain() {
    long id = bob.send("alice", "secret text");
    List<byte[]> envelopes = bob.takeEnvelopes();
    alice.fetch(envelopes);
    assertThat(alice.containsText("secret text")).isTrue();
    alice.getMessenger().deleteMessage(id);
    alice.restart();
    TestEndpoint.exchangeDirectly(alice, bob);
    bob.getMessenger().deleteMessage(id);
    bob.restart();

    assertThat(List.of(alice, bob)).noneMatch(endpoint -> endpoint.containsText("secret text"));
    assertThat(alice.receiveTexts()).isEmpty();
    assertThat(alice.deliveredIds).hasSize(1);
    assertRefused("unknown_message", () -> alice.getMessenger().deleteMessage(id));
  }

  @Test
  void deletedConversationOfARemovedContactLeavesNeitherTextNorName() {
    alice.getMessenger().renameContact(bobId, "secret name");
    alice.getMessenger().setDraft(bobId, "secret draft".getBytes(UTF_8));
    alice.send("secret name", "secret sent");
    bob.send("alice", "secret received");
    TestEndpoint.exchangeDirectly(alice, bob);
    alice.getMessenger().removeContact("secret name");
    alice.getMessenger().deleteConversation(bobId);
    alice.restart();

    assertThat(alice.containsText("secret")).isFalse();
    assertThat(alice.getMessenger().listConversations(0).conversations()).isEmpty();
  }

  @Test
  void retentionErasesOldMessagesButNoPendingOne() {
    alice.getMessenger().setRetentionDays(1);
    bob.send("alice", "old text");
    exchangeEnvelopes(1);
    alice.send("bob", "pending");
    alice.restart();
    clock.advanceSeconds(2 * DAY_SECONDS);
    alice.runDueTasks();

    assertThat(alice.containsText("old text")).isFalse();
    assertThat(describeConversation(alice, "bob")).containsExactly("pending");
    assertThatThrownBy(() -> alice.getMessenger().setRetentionDays(0))
        .hasMessageContaining("between 1 and");
  }
}
