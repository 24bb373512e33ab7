package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The members and keys of announcement lists. */
class ListTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");
  private final TestEndpoint carol = addContact("carol");

  @Test
  void membersThatConnectAfterTheMessageWasWrittenGetIt() {
    Map<String, String> invitations = new LinkedHashMap<>();
    for (int index = 0; index < 400; index++) {
      invitations.put("worker" + index, alice.getMessenger().createInvitation("worker" + index));
    }
    alice.getMessenger().createGroup("group", List.copyOf(invitations.keySet()), true);
    long id = alice.send("group", "welcome");
    assertThat(alice.getMessenger().findSentMessage(id).queuedReason())
        .isEqualTo(SentMessage.QueuedReason.NOT_CONNECTED);
    for (String uri : invitations.values()) {
      TestEndpoint worker = new TestEndpoint(clock, NETWORK, uri.hashCode());
      worker.getMessenger().acceptInvitation("alice", uri);
      TestEndpoint.exchangeDirectly(alice, worker);
      worker.fetch(alice.takeEnvelopes());
      assertThat(describeInbox(worker)).containsExactly("group: welcome");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pendingMessageFollowsAReplacedDevice(boolean hasLeft) {
    createGroup(true, "ben", "carol");
    long id = alice.send("group", "pending");
    if (hasLeft) {
      carol.fetch(alice.takeEnvelopes());
    }
    TestEndpoint newBen = replaceDevice("ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(describeInbox(ben)).isEmpty();
    assertThat(describeInbox(newBen)).containsExactly("group: pending");
    assertThat(describeInbox(carol)).containsExactly("group: pending");
    assertThat(getState(alice, id)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void deviceThatReplacesAnotherAfterTheOwnersRestoreIsAMember() {
    createGroup(true, "ben", "carol");
    setMembers("carol");
    setMembers("ben", "carol");
    exchangeAll(4);
    restore(alice, alice.storage.copy());
    exchangeAll(4);
    TestEndpoint newBen = replaceDevice("ben");
    exchangeAll(RECEIPT_HOURS);

    assertThat(listMemberNames(newBen)).containsExactly("alice");
  }

  @Test
  void pendingMessageSurvivesAChangeOfKeyAndAMove() {
    addContact("dawa");
    createGroup(true, "ben", "carol", "dawa");
    ben.homeZone = 2;
    alice.send("group", "pending");
    setMembers("ben", "carol");
    alice.send("group", "later");
    exchangeAll(4);
    assertThat(List.of(ben, carol))
        .allSatisfy(
            member ->
                assertThat(describeConversation(member, "group"))
                    .containsExactly("pending", "later"));
  }

  @Test
  void removalsChangeTheKeyOnceAndItsNoticesLeaveSpaceForOtherMessages() {
    alice.disableBundles();
    List<String> names = new ArrayList<>(List.of("ben"));
    alice
        .getMessenger()
        .runBatch(
            () -> {
              while (names.size() < 4000) {
                names.add("worker" + names.size());
                alice
                    .getMessenger()
                    .importChannel(
                        names.get(names.size() - 1),
                        Arrays.copyOf(Pack.intToBigEndian(names.size()), 32),
                        true,
                        3);
              }
            });
    alice
        .getMessenger()
        .importOwnedList("group", new byte[32], names, clock.getWallMillis() / 1000);
    alice.takeEnvelopes();
    for (int removedCount = 1; removedCount <= 8; removedCount++) {
      setMembers(names.subList(0, names.size() - removedCount).toArray(new String[0]));
    }
    assertThat(alice.takeEnvelopes()).as("a header and a Remove each").hasSize(2 * 8);

    alice.send("group", "later");
    assertThat(alice.getMessenger().getOutboxUsedShare()).isLessThan(0.5);
    alice.send("ben", "direct");
    List<byte[]> envelopes = alice.takeEnvelopes();
    assertThat(envelopes).as("a part of the key notices").hasSizeBetween(400, 3900);
    ben.fetch(envelopes);
    assertThat(describeInbox(ben)).containsExactly("alice: direct");
    Set<Long> keyedIds = new HashSet<>();
    for (int round = 0; round < 4; round++) {
      keyedIds.addAll(
          alice.getInternals().findRecipientDevices(envelopes, clock.getWallMillis() / 1000));
      for (byte[] envelope : envelopes) {
        alice.endpoint.handleVaccine(Envelope.getAddress(envelope, 0));
        alice.store.commit();
      }
      clock.advanceSeconds(HOUR_SECONDS);
      envelopes = alice.takeEnvelopes();
    }
    keyedIds.remove(alice.getInternals().findConfirmedDevice(alice.getContact("ben").id()));
    assertThat(keyedIds).as("the remaining members but ben").hasSize(4000 - 8 - 1);
  }

  @Test
  void newMemberGetsNoKeyForEarlierMessagesAndSeesNoGap() {
    createGroup(true, "ben");
    alice.send("group", "earlier");
    List<byte[]> earlier = alice.takeEnvelopes();
    setMembers("ben", "carol");
    exchangeAll(1);
    acceptGroup(carol);
    assertThat(carol.fetch(earlier)).isZero();
    alice.send("group", "today");
    alice.endpoint.resealPending();
    exchangeAll(24);
    alice.send("group", "tomorrow");
    List<byte[]> envelopes = alice.takeEnvelopes();
    carol.fetch(envelopes);

    assertThat(envelopes).hasSize(1);
    assertThat(describeConversation(carol, "group")).containsExactly("today", "tomorrow");
    assertThat(describeConversation(ben, "group")).containsExactly("earlier", "today");
  }

  @Test
  void cancelledMessageLeavesNoGapButALostOneDoes() {
    createGroup(true, "ben");
    alice.getMessenger().cancelMessage(alice.send("group", "cancelled"));
    alice.send("group", "first");
    exchangeAll(1);
    alice.send("group", "lost");
    alice.takeEnvelopes();
    alice.send("group", "third");
    exchangeAll(1);
    assertThat(describeConversation(ben, "group")).containsExactly("first", "gap of 1", "third");

    exchangeAll(60);
    assertThat(describeConversation(ben, "group")).containsExactly("first", "lost", "third");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ben", "group"})
  void expiredCancellationIsRepeatedUntilItIsAnswered(String conversation) {
    createGroup(true, "ben");
    alice.getMessenger().cancelMessage(alice.send(conversation, "cancelled"));
    clock.advanceSeconds(96 * HOUR_SECONDS);
    alice.send(conversation, "first");
    exchangeAll(RECEIPT_HOURS);
    assertThat(describeConversation(ben, conversation.replace("ben", "alice")))
        .containsExactly("first");

    clock.advanceSeconds(96 * HOUR_SECONDS);
    alice.restart();
    alice.endpoint.runDueTasks();
    assertThat(alice.takeEnvelopes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ben", "group"})
  void cancellationIsRepeatedAfterBothEndsAreRestored(String conversation) {
    createGroup(true, "ben");
    MemoryStorage backup = ben.storage.copy();
    alice.getMessenger().cancelMessage(alice.send(conversation, "cancelled"));
    exchangeAll(4);
    restore(alice, alice.storage);
    restore(ben, backup);
    exchangeAll(6);
    alice.send(conversation, "first");
    exchangeAll(4);
    assertThat(describeConversation(ben, conversation.replace("ben", "alice")))
        .containsExactly("first");
  }

  @Test
  void receiptsComeWithoutOtherTraffic() {
    createGroup(true, "ben", "carol");
    long id = alice.send("group", "hello");
    List<byte[]> carried = alice.takeEnvelopes();
    for (int trip = 0; trip < 2; trip++) {
      for (TestEndpoint member : List.of(ben, carol)) {
        member.fetch(carried);
        alice.fetch(member.takeEnvelopes());
      }
      clock.advanceSeconds(18 * HOUR_SECONDS);
    }
    assertThat(getState(alice, id)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalSurvivesTheOwnersRestore(boolean removedMemberAnswers) {
    createGroup(true, "ben", "carol");
    MemoryStorage backup = alice.storage.copy();
    setMembers("ben");
    alice.send("group", "first");
    exchangeAll(RECEIPT_HOURS);
    assertThat(getMembership(carol)).isEqualTo(Contact.Membership.REMOVED);
    restore(alice, backup);
    alice.send("group", "second");
    exchangeAll(RECEIPT_HOURS, removedMemberAnswers ? ben : carol);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(listMemberNames(alice)).containsExactly("ben");
    assertThat(describeInbox(ben)).containsExactly("group: first", "group: second");
    assertThat(describeInbox(carol)).isEmpty();
  }

  @Test
  void listReturnsToAMemberThatRestoresABackupFromBeforeIt() {
    MemoryStorage backup = ben.storage.copy();
    createGroup(true, "ben");
    restore(ben, backup);
    long id = alice.send("group", "later");
    exchangeAll(RECEIPT_HOURS + 3);
    assertThat(describeInbox(ben)).containsExactly("group: later");
    assertThat(getState(alice, id)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatLeavesIsRemovedAndCanBeInvitedAgain(boolean removes) {
    createGroup(true, "ben", "carol");
    assertRefused(
        "contact_blocked", () -> alice.getMessenger().leaveGroup(alice.getContact("group").id()));
    if (removes) {
      ben.getMessenger().removeContact("group");
    } else {
      ben.getMessenger().leaveGroup(ben.getContact("group").id());
    }
    exchangeAll(1);
    assertThat(listMemberNames(alice)).containsExactly("carol");
    alice.send("group", "while away");
    exchangeAll(2);
    setMembers("ben", "carol");
    exchangeAll(1);
    assertThat(ben.getContact("group").state()).isEqualTo(Contact.State.INTRODUCED);
    acceptGroup(ben);
    alice.send("group", "back");
    exchangeAll(1);
    assertThat(describeConversation(ben, "group")).containsExactly("back");
  }

  @Test
  void replacedDeviceCannotOpenAQueuedMessage() {
    createGroup(true, "ben", "carol");
    alice.send("group", "queued");
    alice.getMessenger().replaceContact("ben");
    exchangeAll(2);
    assertThat(describeInbox(ben)).isEmpty();
    assertThat(describeInbox(carol)).containsExactly("group: queued");
  }

  @ParameterizedTest
  @ValueSource(strings = {"group", "ben"})
  void resendIsShownAfterACancellationThatARestoreUndid(String conversation) {
    createGroup(true, "ben");
    long id = alice.send(conversation, "text");
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().cancelMessage(id);
    exchangeAll(2);
    clock.advanceSeconds(96 * HOUR_SECONDS);
    restore(alice, backup);
    exchangeAll(4);
    alice.getMessenger().resendMessage(id);
    exchangeAll(4);
    assertThat(describeInbox(ben)).singleElement().asString().endsWith(": text");
  }

  @Test
  void removalSurvivesABackupFromBeforeTheMemberConnected() {
    TestEndpoint eli = createEndpoint();
    eli.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("eli"));
    alice.getMessenger().createGroup("group", List.of("eli"), true);
    var backup = alice.storage.copy();
    inFlight.addAll(eli.takeEnvelopes());
    setMembers("ben");
    alice.fetch(inFlight);
    inFlight.addAll(alice.takeEnvelopes());
    restore(alice, backup);
    alice.send("group", "creates a key");
    exchangeAll(RECEIPT_HOURS);
    assertThat(listMemberNames(alice)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ben", "group"})
  void resendOfACancelledMessageIsShownOnceIfARestoreUndoesBoth(String conversation) {
    createGroup(true, "ben");
    long id = alice.send(conversation, "text");
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().cancelMessage(id);
    for (int count = 0; count < 20; count++) {
      alice.getMessenger().cancelMessage(alice.send(conversation, "other"));
    }
    exchangeAll(2);
    alice.getMessenger().resendMessage(id);
    exchangeAll(2);
    assertThat(describeInbox(ben)).hasSize(1);

    restore(alice, backup);
    exchangeAll(6);
    assertThat(describeInbox(ben)).singleElement().asString().endsWith(": text");
  }

  @Test
  void silentMemberGetsTheKeyOfAPendingMessage() {
    createGroup(true, "ben", "carol");
    alice.send("ben", "lost");
    exchangeAll(8 * 24, ben);
    setMembers("ben");
    alice.send("group", "hello");
    ben.fetch(alice.takeEnvelopes());
    assertThat(describeInbox(ben)).containsExactly("group: hello");
  }

  @Test
  void memberWhoseFirstKeyIsLostAndDroppedIsStillInvited() {
    alice.getMessenger().createGroup("group", List.of("ben", "carol"), true);
    alice.takeEnvelopes();
    setMembers("ben");
    ben.fetch(alice.takeEnvelopes());
    assertThat(listMemberNames(ben)).containsExactly("alice");
  }
}
