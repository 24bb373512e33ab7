package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a member gets with, and before it accepts, a group's invitation. */
class GroupInvitationTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void decliningASecondInvitationKeepsTheHistory(boolean announceOnly) {
    addContact("cai");
    createGroup(announceOnly, "ben", "cai");
    alice.send("group", "before");
    exchangeAll(1);
    long groupId = ben.getContact("group").id();
    ben.getMessenger().leaveGroup(groupId);
    exchangeAll(2);
    setMembers("ben", "cai");
    exchangeAll(2);

    ben.getMessenger().declineContact(groupId);
    alice.send("group", "after");
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.getMessenger().findContact("group")).isNotNull();
    assertThat(getMembership(ben)).isEqualTo(Contact.Membership.LEFT);
    assertThat(describeConversation(ben, "group")).containsExactly("before");
    assertThat(listMemberNames(alice)).containsExactly("cai");
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "2"})
  void laterEntriesThatOvertakeAMembersOwnAreNoRemoval(int delayedIndex) {
    alice.disableBundles();
    addContact("cai");
    alice.takeEnvelopes();
    alice.getMessenger().createGroup("group", List.of("ben"), false);
    List<byte[]> envelopes = new ArrayList<>(alice.takeEnvelopes());
    byte[] delayed = envelopes.remove(delayedIndex);
    clock.advanceSeconds(60);
    setMembers("ben", "cai");
    envelopes.addAll(alice.takeEnvelopes());
    envelopes.add(delayed);

    for (byte[] envelope : envelopes) {
      ben.fetch(List.of(envelope));
      if (ben.getMessenger().findContact("group") != null) {
        assertThat(getMembership(ben)).isEqualTo(Contact.Membership.ACTIVE);
      }
    }
    assertThat(getMembership(ben)).isEqualTo(Contact.Membership.ACTIVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void messageReachesAMemberWhoseEntryALaterOneOvertakes(int delayedIndex) {
    alice.disableBundles();
    TestEndpoint cai = addContact("cai");
    addContact("dawa");
    alice.takeEnvelopes();
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    List<byte[]> envelopes = new ArrayList<>(alice.takeEnvelopes());
    byte[] delayed = listEnvelopesFor(ben, envelopes).get(delayedIndex);
    clock.advanceSeconds(60);
    setMembers("ben", "cai", "dawa");
    envelopes.addAll(alice.takeEnvelopes());
    inFlight.addAll(envelopes);
    envelopes.remove(delayed);
    ben.fetch(envelopes);
    if (ben.getMessenger().findContact("group") == null) {
      ben.fetch(inFlight);
    }

    acceptGroup(ben);
    long messageId = ben.send("group", "hello");
    exchangeAll(1);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(cai.receiveTexts()).containsExactly("hello");
    assertThat(getState(ben, messageId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void contactThatClaimsTheIdOfATeamDoesNotDisplaceIt(boolean claimsAsList) {
    TestEndpoint mallory = addContact("mallory");
    connect(mallory, "mallory", ben, "ben");
    alice.getMessenger().createGroup("group", List.of("ben", "mallory"), false);
    inFlight.addAll(alice.takeEnvelopes());
    byte[] header = ben.getInternals().openEnvelope(findHeader(inFlight)).get(0).body();
    mallory.getMessenger().createGroup("other", List.of("ben"), claimsAsList);
    byte[] forged =
        rewritePacket(
            ben,
            findHeader(mallory.takeEnvelopes()),
            packet -> {
              System.arraycopy(header, 1, packet.body(), 1, Long.BYTES);
              return packet;
            });

    ben.fetch(List.of(forged));
    assertThat(ben.getMessenger().findContact("other") != null).isEqualTo(claimsAsList);
    exchangeAll(1, mallory);

    assertThat(listMemberNames(ben)).containsExactly("alice", "mallory");
  }

  private byte[] findHeader(List<byte[]> envelopes) {
    return listEnvelopesFor(ben, envelopes).stream()
        .filter(envelope -> ben.getInternals().openEnvelope(envelope).get(0).getNoticeCode() == 16)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void factsOfUnacceptedTeamsAreBoundedAndFollowAnAcceptance() {
    TestEndpoint cai = addContact("cai");
    for (int teamIndex = 0; teamIndex < 3; teamIndex++) {
      String name = teamIndex == 2 ? "group" : "team " + teamIndex;
      long id = alice.getMessenger().createGroup(name, List.of("ben"), false);
      for (int change = 1; change < 760; change++) {
        alice
            .getMessenger()
            .setGroupMembers(id, change % 2 == 1 ? List.of("ben", "cai") : List.of("ben"));
        if (change % 10 == 9) {
          TestEndpoint.exchangeDirectly(alice, ben);
          TestEndpoint.exchangeDirectly(alice, cai);
        }
      }
    }
    assertThat(ben.store.listIds(RecordType.FACT)).hasSize(2048);

    acceptGroup(ben);

    assertThat(ben.store.listIds(RecordType.FACT)).hasSize(3 * 761);
    assertThat(listMemberNames(ben)).containsExactly("alice", "cai");
  }

  @Test
  void teamIsTheOnlyQuestionAboutItsMembers() {
    addContact("cai");
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    exchangeAll(1);

    assertThat(ben.getMessenger().listContacts())
        .map(Contact::name)
        .containsExactly("alice", "group");
    assertThat(listMemberNames(ben)).containsExactly("alice", "cai");
    acceptGroup(ben);
    assertThat(ben.getContact("cai").state()).isEqualTo(Contact.State.CONNECTING);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void rosterCompletesIfALaterEntryHasReplacedACountedOne(int delayedIndex) {
    alice.disableBundles();
    addContact("cai");
    alice.takeEnvelopes();
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), false);
    inFlight.addAll(alice.takeEnvelopes());
    inFlight.remove(listEnvelopesFor(ben, inFlight).get(delayedIndex));
    clock.advanceSeconds(60);
    setMembers("ben");
    clock.advanceSeconds(60);
    setMembers("ben", "cai");
    exchangeAll(60);
    endpoints.forEach(GroupFixture::acceptGroup);

    long messageId = ben.send("group", "hello");
    exchangeAll(2 * RECEIPT_HOURS);

    assertThat(getState(ben, messageId)).isEqualTo(SentMessage.State.DELIVERED);
  }

  @Test
  void teamRefusesTwoMembersWhoseNamesItsEntriesCutToTheSame() {
    List<String> names = List.of("क".repeat(30) + "१", "क".repeat(30) + "२");
    names.forEach(this::addContact);

    assertRefused("name_invalid", () -> alice.getMessenger().createGroup("group", names, false));
    assertThat(alice.getMessenger().findContact("group")).isNull();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void memberThatLeftGetsNothingUntilItAcceptsAgain(boolean announceOnly, boolean removesGroup) {
    addContact("cai");
    createGroup(announceOnly, "ben", "cai");
    if (removesGroup) {
      ben.getMessenger().removeContact("group");
    } else {
      ben.getMessenger().leaveGroup(ben.getContact("group").id());
    }
    exchangeAll(2);
    // After the day's first message, a list's new member gets copies on its own channel.
    alice.send("group", "while ben is out");
    setMembers("ben", "cai");
    exchangeAll(1);
    ben.restart();
    alice.send("group", "after the addition");
    exchangeAll(3);
    assertThat(ben.receiveTexts()).isEmpty();

    ben.confirmContact("group");
    exchangeAll(1);
    assertThat(ben.receiveTexts()).containsExactly("after the addition");
  }

  /** The entries that precede its own are dropped, and one of the later ones is outdated. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void memberThatRemovedTheTeamRegainsItsRosterInAnyOrder(int shuffleSeed) {
    alice.disableBundles();
    TestEndpoint cai = addContact("cai");
    TestEndpoint dawa = addContact("dawa");
    createGroup(false, "ben", "cai", "dawa");
    ben.getMessenger().removeContact("group");
    exchangeAll(RECEIPT_HOURS);
    setMembers("ben", "cai", "dawa");
    List<byte[]> envelopes = alice.takeEnvelopes();
    setMembers("ben", "dawa");
    Collections.shuffle(envelopes, new Random(shuffleSeed));
    envelopes.addAll(0, alice.takeEnvelopes());

    envelopes.forEach(envelope -> ben.fetch(List.of(envelope)));
    acceptGroup(ben);
    exchangeAll(6 * RECEIPT_HOURS, cai, dawa);

    assertThat(listMemberNames(ben)).containsExactlyInAnyOrder("alice", "dawa");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersSeeTheWholeNameOrItIsRefused(boolean announceOnly) {
    String longestName = "क".repeat(36);
    long groupId = alice.getMessenger().createGroup(longestName, List.of("ben"), announceOnly);
    exchangeAll(1);

    assertThat(ben.getMessenger().listContacts()).extracting(Contact::name).contains(longestName);
    assertRefused(
        "name_invalid",
        () -> alice.getMessenger().createGroup(longestName + "1", List.of("ben"), announceOnly));
    assertRefused(
        "name_invalid", () -> alice.getMessenger().renameContact(groupId, longestName + "1"));
  }
}
