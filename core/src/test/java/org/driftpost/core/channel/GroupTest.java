package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Teams and announcement lists. Alice creates the groups. */
class GroupTest extends EndpointPairFixture {
  private final List<TestEndpoint> members = new ArrayList<>();
  private final List<String> names = new ArrayList<>();

  @Test
  void oneAcceptanceConnectsAWholeTeam() {
    addMembers(12);
    alice.getMessenger().createGroup("team", names, false);
    exchangeAll(1);
    TestEndpoint writer = members.get(0);
    assertRefused("contact_blocked", () -> writer.send("team", "too early"));
    members.forEach(member -> member.confirmContact("team"));
    long id = writer.send("team", "question");
    writer.restart();
    exchangeAll(3);
    members.get(1).send("team", "answer");
    exchangeAll(RECEIPT_HOURS);

    for (TestEndpoint member : members) {
      member.restart();
      assertThat(member.getMessenger().listContacts())
          .hasSize(13)
          .allMatch(contact -> contact.state() == Contact.State.ESTABLISHED);
      assertThat(describeConversation(member, "team")).containsExactly("question", "answer");
    }
    assertThat(alice.getMessenger().receive(9))
        .extracting(message -> message.from() + " " + message.author())
        .containsExactly("team member0", "team member1");
    assertThat(describeConversation(alice, "member0")).isEmpty();
    assertThat(writer.getMessenger().findSentMessage(id))
        .extracting(SentMessage::state, SentMessage::deliveredCount)
        .containsExactly(SentMessage.State.DELIVERED, 12);
  }

  @Test
  void declinedTeamLeavesNoContactsAndARemovedMemberGetsNoMessages() {
    addMembers(3);
    long teamId = alice.getMessenger().createGroup("team", names, false);
    exchangeAll(1);
    members.get(2).getMessenger().declineContact(members.get(2).getContact("team").id());
    assertThat(members.get(2).getMessenger().listContacts())
        .extracting(Contact::name)
        .containsExactly("alice");
    members.subList(0, 2).forEach(member -> member.confirmContact("team"));
    alice.getMessenger().setGroupMembers(teamId, names.subList(0, 1));
    exchangeAll(3);
    members.get(0).send("team", "later");
    alice.getMessenger().cancelMessage(alice.send("team", "cancelled"));
    exchangeAll(1);

    assertThat(alice.receiveTexts()).containsExactly("later");
    assertThat(members).allMatch(member -> member.deliveredIds.isEmpty());
    assertRefused("contact_blocked", () -> members.get(1).send("team", "x"));
  }

  @Test
  void listMessageTravelsOnceToEachZoneAndCountsItsReceipts() {
    createList(9);
    long id =
        alice
            .getMessenger()
            .send("list", IncompressibleText.createBytes(230), TTL_SECONDS - 1, null);
    List<byte[]> envelopes = alice.takeEnvelopes();
    assertThat(envelopes).map(envelope -> Envelope.getZone(envelope, 0)).containsExactly(0, 1, 2);
    for (TestEndpoint member : members) {
      LongArrayList requested = new LongArrayList();
      member.endpoint.collectExpectedAddresses(Role.RELAY, requested);
      assertThat(envelopes)
          .noneMatch(envelope -> requested.contains(Envelope.getAddress(envelope, 0)));
      member.vaccines.clear();
      member.fetch(envelopes);
      assertThat(member.vaccines).isEmpty();
      assertThat(member.getMessenger().receive(9))
          .extracting(message -> message.id() + message.from() + message.author())
          .containsExactly(id + "listalice");
    }
    assertRefused("contact_blocked", () -> members.get(0).send("list", "x"));
    for (int repeat = 0; repeat < 2; repeat++) {
      members.subList(0, 4).forEach(member -> member.send("alice", "other traffic"));
      exchangeAll(1);
    }
    alice.restart();
    assertThat(alice.getMessenger().findSentMessage(id))
        .extracting(SentMessage::state, SentMessage::deliveredCount, SentMessage::recipientCount)
        .containsExactly(SentMessage.State.SENT, 4, 9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listReceiptRidesInAMessageThatHasNoPadding(boolean direct) {
    createList(1);
    long id = alice.send("list", "hello");
    TestEndpoint member = members.get(0);
    member.fetch(alice.takeEnvelopes());
    if (direct) {
      alice.send("member0", "gives the member a turn");
      TestEndpoint.exchangeDirectly(alice, member);
    } else {
      member.send("alice", "x".repeat(12));
      alice.fetch(member.takeEnvelopes());
    }
    assertThat(alice.getMessenger().findSentMessage(id).state())
        .isEqualTo(SentMessage.State.DELIVERED);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void everyListReceiptOfABacklogIsSent(boolean restart, boolean direct) {
    createList(1);
    TestEndpoint member = members.get(0);
    List<Long> ids = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      ids.add(alice.send("list", "announcement " + i));
      member.fetch(alice.takeEnvelopes());
    }
    if (restart) {
      member.restart();
    }
    member.send("alice", "other traffic");
    if (restart) {
      member.restart();
    }
    if (direct) {
      TestEndpoint.exchangeDirectly(member, alice);
    } else {
      alice.fetch(member.takeEnvelopes());
    }
    assertThat(ids)
        .extracting(id -> alice.getMessenger().findSentMessage(id).state())
        .containsOnly(SentMessage.State.DELIVERED);
  }

  @Test
  void memberCannotForgeAListMessageOrUseUpItsAddress() {
    createList(4);
    // This text does not compress, so the plaintext shows it.
    alice.send("list", "q#Z~");
    byte[] genuine = alice.takeEnvelopes().get(0);
    members.get(0).fetch(List.of());
    byte[] key = members.get(0).getInternals().getEnvelopeKey(genuine);
    byte[] header = Arrays.copyOf(genuine, Envelope.HEADER_BYTES);
    byte[] plaintext =
        Siv.open(key, header, Arrays.copyOfRange(genuine, header.length, genuine.length));
    plaintext[new String(plaintext, ISO_8859_1).indexOf("q#Z~")] = 'Q';
    byte[] forged =
        ByteBuffer.allocate(genuine.length)
            .put(header)
            .put(Siv.seal(key, header, plaintext))
            .array();

    assertThat(members.get(3).fetch(List.of(forged))).isZero();
    members.get(3).fetch(List.of(genuine));
    assertThat(members.get(3).receiveTexts()).containsExactly("q#Z~");
  }

  @ParameterizedTest
  @ValueSource(strings = {"list", "contact", "device"})
  void removedMemberReadsNothingWrittenLater(String removal) {
    long listId = createList(4);
    switch (removal) {
      case "list" -> alice.getMessenger().setGroupMembers(listId, names.subList(1, 4));
      case "contact" -> alice.getMessenger().removeContact("member0");
      default -> alice.getMessenger().replaceContact("member0");
    }
    alice.restart();
    alice.send("list", "later");
    exchangeAll(1);
    assertThat(members)
        .map(TestEndpoint::receiveTexts)
        .containsExactly(List.of(), List.of("later"), List.of("later"), List.of("later"));
  }

  @Test
  void listSurvivesALostKeyNoticeAndRestoresOfBothSides() {
    addMembers(1);
    TestEndpoint member = members.get(0);
    MemoryStorage memberBackup = member.storage.copy();
    alice.getMessenger().createGroup("list", names, true);
    alice.takeEnvelopes();
    clock.advanceSeconds(TTL_SECONDS);
    alice.send("list", "first");
    exchangeAll(1);
    member.confirmContact("list");
    MemoryStorage backup = alice.storage.copy();
    alice.send("list", "second");
    exchangeAll(RECEIPT_HOURS);
    assertThat(member.receiveTexts()).containsExactly("first", "second");

    alice.restore(backup);
    alice.send("list", "third");
    exchangeAll(RECEIPT_HOURS);
    assertThat(member.receiveTexts()).containsExactly("third");
    member.restore(memberBackup);
    exchangeAll(3);
    alice.send("list", "fourth");
    List<byte[]> envelopes = alice.takeEnvelopes();
    member.fetch(envelopes);
    member.confirmContact("list");
    member.fetch(envelopes);
    assertThat(member.receiveTexts()).containsExactly("fourth");
    assertThat(alice.usedAddresses).doesNotHaveDuplicates();
  }

  @Test
  void importedListNeedsNoTrafficAndEndsWithItsOwnersRemoval() {
    importChannel();
    long nowSeconds = clock.getWallMillis() / 1000;
    alice.getMessenger().importOwnedList("list", new byte[32], List.of("bob"), nowSeconds);
    bob.getMessenger().importJoinedList("list", "alice", new byte[32], nowSeconds);
    for (int number = 0; number < 300; number++) {
      alice.send("list", "hello");
    }
    List<byte[]> envelopes = alice.takeEnvelopes();
    envelopes.forEach(envelope -> bob.endpoint.acceptEnvelope(envelope, 0));
    assertThat(bob.deliveredIds).hasSize(300);
    assertThat(envelopes.size()).isEqualTo(300);
    bob.getMessenger().removeContact("alice");
    alice.send("list", "later");
    assertThat(bob.fetch(alice.takeEnvelopes())).isZero();
  }

  private long createList(int memberCount) {
    addMembers(memberCount);
    long listId = alice.getMessenger().createGroup("list", names, true);
    exchangeAll(RECEIPT_HOURS);
    members.forEach(member -> member.confirmContact("list"));
    return listId;
  }

  private void addMembers(int count) {
    for (int index = 0; index < count; index++) {
      TestEndpoint member = new TestEndpoint(clock, NETWORK, 10 + index);
      member.homeZone = index % 3;
      names.add("member" + index);
      member
          .getMessenger()
          .acceptInvitation("alice", alice.getMessenger().createInvitation(names.get(index)));
      TestEndpoint.exchangeDirectly(alice, member);
      members.add(member);
    }
  }

  /** Shows every endpoint's envelopes to all the others, once an hour. */
  private void exchangeAll(int hourCount) {
    for (int hour = 0; hour < hourCount; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      List<byte[]> envelopes = alice.takeEnvelopes();
      members.forEach(member -> envelopes.addAll(member.takeEnvelopes()));
      alice.fetch(envelopes);
      members.forEach(member -> member.fetch(envelopes));
    }
  }
}
