package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.state.Carrier.Priority;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Alarms, their acknowledgments, and urgent messages to groups. */
class AlarmTest extends GroupFixture {
  private static final Alarm ALARM = new Alarm(Alarm.Coordinates.fromDegrees(-3.370001, 36.68));
  private static final String LONG_TEXT = IncompressibleText.createString(230);

  @Test
  void alarmStaysOpenUntilAPersonAcknowledgesItAndItsSenderLearnsThat() {
    bob = addContact("bob");
    long id = sendAlarm("bob");
    exchangeAll(RECEIPT_HOURS);
    assertThat(bob.receiveTexts()).containsExactly("help");
    bob.getMessenger().markRead(bob.getContact("alice").id(), null);
    bob.restart();

    ReceivedMessage received = listOpen(bob).get(0);
    assertThat(received.alarm()).isEqualTo(ALARM);
    assertThat(received.urgent()).isTrue();
    assertThat(getState(alice, id)).isEqualTo(SentMessage.State.DELIVERED);
    assertThat(countAcknowledged(id)).isZero();

    bob.getMessenger().acknowledgeAlarm(id);
    bob.getMessenger().acknowledgeAlarm(id);
    exchangeAll(1);
    alice.restart();

    assertThat(listOpen(bob)).isEmpty();
    assertThat(bob.getMessenger().listInbox(null, 1).get(0).acknowledged()).isTrue();
    assertThat(countAcknowledged(id)).isOne();
    assertThat(alice.getMessenger().listSentAlarms().get(0).alarm()).isEqualTo(ALARM);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alarmBehindManyUndeliveredEnvelopesNeedsOnlyUrgentOnes(boolean isRestarted) {
    bob = addContact("bob");
    for (int count = 0; count < 100; count++) {
      alice.send("bob", LONG_TEXT);
      alice.meetCarrier();
    }
    alice.priorities.clear();

    sendAlarm("bob");
    List<byte[]> envelopes = new ArrayList<>(alice.takeEnvelopes());
    if (isRestarted) {
      alice.restart();
    }
    envelopes.addAll(alice.meetCarrier());
    bob.carry(envelopes);

    assertThat(alice.priorities).containsExactly(Priority.URGENT, Priority.URGENT);
    assertThat(envelopes).extracting(envelope -> envelope.length).containsOnly(340);
    assertThat(listOpen(bob)).hasSize(1);
    assertThat(alice.meetCarrier()).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/KB10.md", withExceptions = AssertionError.class)
  void alarmToABusyListNeedsOnlyUrgentEnvelopes() {
    bob = addContact("bob");
    createGroup(true, "bob");
    for (int count = 0; count < 100; count++) {
      alice.send("group", "text");
      alice.meetCarrier();
    }

    sendAlarm("group");
    List<byte[]> envelopes = new ArrayList<>(alice.meetCarrier());
    envelopes.removeIf(envelope -> envelope.length < Envelope.MAX_BYTES);
    bob.carry(envelopes);

    assertThat(listOpen(bob)).hasSize(1);
  }

  @Test
  void acknowledgmentSurvivesLostEnvelopesARestartAndADeletionAndThenStops() {
    bob = addContact("bob");
    long id = deliverAlarm();
    bob.getMessenger().acknowledgeAlarm(id);
    bob.getMessenger().deleteMessage(id);
    assertThat(bob.takeEnvelopes()).isNotEmpty();
    bob.eraseEnvelopes();
    bob.restart();

    exchangeAll(4 * 24);

    assertThat(countAcknowledged(id)).isOne();
    assertThat(bob.storage.containsBytes(encodePosition())).isFalse();
    assertThat(alice.storage.containsBytes(encodePosition())).isTrue();
    bob.restart();
    bob.priorities.clear();
    exchangeAll(4 * 24);
    assertThat(bob.priorities).doesNotContain(Priority.ORDINARY);
  }

  @Test
  void restoredSenderGetsTheAcknowledgmentAgain() {
    bob = addContact("bob");
    long id = deliverAlarm();
    MemoryStorage backup = alice.storage.copy();
    bob.getMessenger().acknowledgeAlarm(id);
    exchangeAll(4 * 24);

    restore(alice, backup);
    assertThat(countAcknowledged(id)).isZero();
    exchangeAll(RECEIPT_HOURS);

    assertThat(countAcknowledged(id)).isOne();
  }

  @Test
  void onlyAReceivedAlarmCanBeAcknowledged() {
    bob = addContact("bob");
    long alarmId = deliverAlarm();
    long ordinaryId = alice.send("bob", "hello");
    exchangeAll(1);

    assertRefused("not_an_alarm", () -> bob.getMessenger().acknowledgeAlarm(ordinaryId));
    assertRefused("not_an_alarm", () -> alice.getMessenger().acknowledgeAlarm(alarmId));
    assertRefused("unknown_message", () -> bob.getMessenger().acknowledgeAlarm(1));
  }

  @Test
  void alarmHasItsOwnAllowanceAndBeyondItTravelsAsAnOrdinaryMessage() {
    bob = addContact("bob");
    for (int count = 0; count < Messenger.MAX_URGENT_PER_DAY; count++) {
      sendUrgent("bob", "urgent");
    }
    for (int count = 0; count < Messenger.MAX_FLOODED_ALARMS_PER_DAY; count++) {
      assertThat(alice.getMessenger().findSentMessage(sendAlarm("bob")).urgent()).isTrue();
    }
    alice.restart();
    alice.priorities.clear();

    long id = sendAlarm("bob");

    assertThat(alice.getMessenger().findSentMessage(id).urgent()).isFalse();
    assertThat(alice.priorities).containsExactly(Priority.ORDINARY);
    exchangeAll(1);
    assertThat(listOpen(bob))
        .hasSize(Messenger.MAX_FLOODED_ALARMS_PER_DAY + 1)
        .allMatch(ReceivedMessage::urgent);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageToAGroupCountsOnceAndAllUrgentEnvelopesHaveOneSize(boolean isList) {
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    createGroup(isList, "bob", "carol");
    alice.priorities.clear();

    sendUrgent("group", "a");
    sendUrgent("group", LONG_TEXT);
    sendUrgent("bob", "b");
    long id = sendAlarm("group");

    assertRefused("urgent_limit", () -> sendUrgent("group", "c"));
    assertThat(alice.priorities).hasSize(isList ? 4 : 7).containsOnly(Priority.URGENT);
    assertThat(alice.envelopes).allMatch(envelope -> envelope.length == Envelope.MAX_BYTES);
    exchangeAll(1);
    assertThat(carol.getMessenger().listInbox(null, 9))
        .hasSize(3)
        .allMatch(ReceivedMessage::urgent);
    assertThat(listOpen(carol).get(0).alarm()).isEqualTo(ALARM);

    carol.getMessenger().acknowledgeAlarm(id);
    exchangeAll(1);
    alice.restart();

    assertThat(alice.getMessenger().listRecipients(id))
        .filteredOn(SentMessage.Recipient::acknowledged)
        .extracting(SentMessage.Recipient::name)
        .containsExactly("carol");
    assertThat(listOpen(bob)).hasSize(1);
  }

  @Test
  void memberOfATeamAcknowledgesTheAlarmOfAnother() {
    bob = addContact("bob");
    TestEndpoint carol = addContact("carol");
    createGroup(false, "bob", "carol");
    long id = bob.getMessenger().sendAlarm("group", new byte[1], TTL_SECONDS, null, ALARM);
    exchangeAll(1);

    carol.getMessenger().acknowledgeAlarm(id);
    exchangeAll(1);

    assertThat(bob.getMessenger().findSentMessage(id).acknowledgedCount()).isOne();
  }

  @Test
  void fullInboxAdmitsAlarmsBeyondItsUrgentReserveAndErasesNoOpenOne() {
    bob = new TestEndpoint(clock, NETWORK, 2, 200_000);
    endpoints.add(bob);
    importChannel();
    long firstId = deliverAlarm();
    bob.receiveTexts();
    for (int burst = 0; burst < 8; burst++) {
      sendBurst(100);
      exchangeAll(1);
      if (burst < 4) {
        bob.receiveTexts();
      }
    }
    assertThat(bob.getMessenger().getInboxStatus().usedShare()).isGreaterThan(0.99);
    for (int count = 0; count < Messenger.MAX_URGENT_PER_DAY; count++) {
      sendUrgent("bob", LONG_TEXT);
    }

    long id =
        alice.getMessenger().sendAlarm("bob", LONG_TEXT.getBytes(UTF_8), TTL_SECONDS, null, ALARM);
    meetAll();

    assertThat(listOpen(bob)).extracting(ReceivedMessage::id).containsExactly(firstId, id);
  }

  @Test
  void openAlarmOutlastsTheRetentionUnlessItsContactIsRemoved() {
    bob = addContact("bob");
    deliverAlarm();
    bob.getMessenger().setRetentionDays(1);

    exchangeAll(3 * 24);
    assertThat(describeInbox(bob)).containsExactly("alice: help");
    bob.getMessenger().removeContact("alice");
    assertThat(listOpen(bob)).isEmpty();
    exchangeAll(2 * 24);

    assertThat(describeInbox(bob)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullOutboxOrStoreStillSendsAnAlarm(boolean fillsStore) {
    alice = new TestEndpoint(clock, NETWORK, 1, 200_000);
    endpoints.set(0, alice);
    bob = addContact("bob");
    addContact("silent");
    int[] count = {0};
    repeatUntilRefused(() -> alice.send("silent", LONG_TEXT));
    if (fillsStore) {
      repeatUntilRefused(() -> alice.getMessenger().createInvitation("worker " + count[0]++));
    }
    alice.takeEnvelopes();

    long id =
        alice.getMessenger().sendAlarm("bob", LONG_TEXT.getBytes(UTF_8), TTL_SECONDS, null, ALARM);
    bob.fetch(alice.takeEnvelopes());
    bob.getMessenger().acknowledgeAlarm(id);
    alice.fetch(bob.takeEnvelopes());

    assertThat(countAcknowledged(id)).isOne();
  }

  @Test
  void teamAlarmOfAnOfferedPhoneIsAcknowledgedBeforeTheDecision() {
    addContact("ben");
    TestEndpoint cai = addContact("cai");
    createGroup(false, "ben", "cai");
    TestEndpoint newPhone = replaceDevice("ben");
    exchangeAll(1);
    acceptGroup(newPhone);
    exchangeAll(RECEIPT_HOURS);
    long id = newPhone.getMessenger().sendAlarm("group", new byte[1], TTL_SECONDS, null, ALARM);
    exchangeAll(1);

    cai.getMessenger().acknowledgeAlarm(id);
    exchangeAll(1);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Contact.Problem.REPLACEMENT_OFFERED);
    assertThat(newPhone.getMessenger().findSentMessage(id).acknowledgedCount()).isOne();
  }

  @Test
  void fullStoreStillSendsAnAcknowledgment() {
    alice = new TestEndpoint(clock, NETWORK, 1, 200_000);
    endpoints.set(0, alice);
    bob = addContact("bob");
    long id = bob.getMessenger().sendAlarm("alice", new byte[1], TTL_SECONDS, null, ALARM);
    alice.fetch(bob.takeEnvelopes());
    alice.takeEnvelopes();
    int[] count = {0};
    repeatUntilRefused(() -> alice.getMessenger().createInvitation("worker " + count[0]++));

    alice.getMessenger().acknowledgeAlarm(id);
    bob.fetch(alice.takeEnvelopes());

    assertThat(bob.getMessenger().listSentAlarms().get(0).acknowledgedCount()).isOne();
  }

  @Test
  void alarmPassesFirstInADirectExchange() {
    bob = addContact("bob");
    alice.bytesPerSecond = bob.bytesPerSecond = 3000;
    sendBurst(50);
    sendAlarm("bob");

    TestEndpoint.exchangeDirectly(alice, bob);

    assertThat(describeInbox(bob)).contains("alice: help").hasSizeLessThan(50);
  }

  @Test
  void chosenRecipientsSurviveARestartAndTheirRemoval() {
    List<Long> ids = new ArrayList<>();
    for (String name : List.of("a", "b", "c", "d", "e")) {
      addContact(name);
      ids.add(alice.getContact(name).id());
    }
    assertRefused("too_many_alarm_recipients", () -> alice.getMessenger().setAlarmRecipients(ids));

    alice.getMessenger().setAlarmRecipients(ids.subList(1, 4));
    alice.getMessenger().removeContact("c");
    alice.restart();

    assertThat(alice.getMessenger().listAlarmRecipients())
        .extracting(recipient -> recipient.contact().name() + " " + recipient.problem())
        .containsExactly("b null", "c REFUSED", "d null");
  }

  private long sendAlarm(String name) {
    return alice.getMessenger().sendAlarm(name, "help".getBytes(UTF_8), TTL_SECONDS, null, ALARM);
  }

  private long deliverAlarm() {
    long id = sendAlarm("bob");
    exchangeAll(RECEIPT_HOURS);
    return id;
  }

  private void sendUrgent(String name, String text) {
    alice.getMessenger().send(name, text.getBytes(UTF_8), TTL_SECONDS, null, true);
  }

  private void sendBurst(int messageCount) {
    for (int count = 0; count < messageCount; count++) {
      alice.send("bob", LONG_TEXT);
    }
  }

  private int countAcknowledged(long id) {
    return alice.getMessenger().findSentMessage(id).acknowledgedCount();
  }

  private static void repeatUntilRefused(Runnable request) {
    try {
      while (true) {
        request.run();
      }
    } catch (RefusedException refusal) {
      assertThat(refusal.getCode()).isEqualTo("store_full");
    }
  }

  private static List<ReceivedMessage> listOpen(TestEndpoint endpoint) {
    return endpoint.getMessenger().listOpenAlarms(Integer.MAX_VALUE);
  }

  private static byte[] encodePosition() {
    return ByteBuffer.allocate(8).putInt(-3_370_001).putInt(36_680_000).array();
  }
}
