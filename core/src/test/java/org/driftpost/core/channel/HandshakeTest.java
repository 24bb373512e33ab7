package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.device.HandshakeKeys;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.testing.IncompressibleText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeTest extends EndpointPairFixture {
  @Test
  void fullSizeFirstMessageArrivesWithoutAReply() {
    acceptInvitation();
    alice.send("bob", IncompressibleText.createString(230));
    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.CONNECTING);
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.receiveTexts()).containsExactly(IncompressibleText.createString(230));
  }

  @Test
  void messageToAnInvitedContactWaitsForTheHandshake() {
    String uri = bob.getMessenger().createInvitation("alice");
    bob.send("alice", "welcome");
    assertThat(bob.takeEnvelopes()).isEmpty();
    assertThat(bob.getContact("alice").safetyNumber()).isNull();
    bob.restart();
    alice.getMessenger().acceptInvitation("bob", uri);
    exchangeEnvelopes(1);
    assertThat(alice.receiveTexts()).containsExactly("welcome");
  }

  @Test
  void bothSidesShowTheSameSafetyNumber() {
    acceptInvitation();
    exchangeEnvelopes(1);
    assertThat(alice.getContact("bob").safetyNumber())
        .matches("\\d{5}( \\d{5}){5}")
        .isEqualTo(bob.getContact("alice").safetyNumber());
  }

  @Test
  void invitationWorksMonthsLater() {
    String uri = bob.getMessenger().createInvitation("alice");
    clock.advanceSeconds(200L * DAY_SECONDS);
    bob.runDueTasks();
    alice.getMessenger().acceptInvitation("bob", uri);
    assertChannelWorks();
  }

  @Test
  void invalidInvitationsAreRefusedWithTheCause() {
    String uri = bob.getMessenger().createInvitation("alice");
    Messenger messenger = alice.getMessenger();
    assertThatThrownBy(() -> messenger.acceptInvitation("bob", "https://example.org"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("driftpost:");
    assertThatThrownBy(() -> messenger.acceptInvitation("bob", uri.substring(0, 60)))
        .hasMessageContaining("checksum");
    assertThatThrownBy(() -> bob.getMessenger().acceptInvitation("self", uri))
        .hasMessageContaining("created the invitation");
    String lowOrderUri = new Invitation(new byte[32], new byte[32], 0, 20_000, 0).toUri();
    assertThatThrownBy(() -> messenger.acceptInvitation("bob", lowOrderUri))
        .hasMessageContaining("low-order");
    assertThatThrownBy(() -> messenger.acceptInvitation("b\nob", uri))
        .hasMessageContaining("control characters");
    assertThat(messenger.listContacts()).isEmpty();

    messenger.acceptInvitation("bob", " " + uri.substring(0, 40) + "\r\n" + uri.substring(40));
    assertThatThrownBy(() -> messenger.acceptInvitation("again", uri))
        .hasMessageContaining("already accepted as 'bob'");
    String secondUri = bob.getMessenger().createInvitation("other");
    assertThatThrownBy(() -> messenger.acceptInvitation("bob", secondUri))
        .hasMessageContaining("accepted as 'bob', which is still connecting");
    String otherUri = new TestEndpoint(clock, NETWORK, 3).getMessenger().createInvitation("alice");
    assertThatThrownBy(() -> messenger.acceptInvitation("bob", otherUri))
        .hasMessageContaining("exists");
  }

  @Test
  void invitationNeedsAHomeZone() {
    bob.homeZone = -1;
    assertThatThrownBy(() -> bob.getMessenger().createInvitation("alice"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("home zone");
  }

  @Test
  void usedInvitationSecretLeavesTheDiskWithinADay() {
    String uri = bob.getMessenger().createInvitation("alice");
    byte[] secret = Invitation.parse(uri).secret();
    alice.getMessenger().acceptInvitation("bob", uri);
    assertThat(bob.storage.containsBytes(secret)).isTrue();
    byte[] presharedKey = HandshakeKeys.deriveInvitationPresharedKey(secret);
    assertThat(alice.storage.containsBytes(presharedKey)).isTrue();
    exchangeEnvelopes(26);
    assertThat(bob.storage.containsBytes(secret)).isFalse();
    assertThat(alice.storage.containsBytes(presharedKey)).isFalse();
  }

  @Test
  void replacedContactGetsThePendingMessages() {
    importChannel();
    alice.send("bob", "pending");
    alice.takeEnvelopes();
    TestEndpoint lostPhone = bob;
    bob = new TestEndpoint(clock, NETWORK, 3);
    bob.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact("bob"));
    exchangeEnvelopes(2);
    assertThat(bob.receiveTexts()).containsExactly("pending");
    lostPhone.send("alice", "from the lost phone");
    assertThat(alice.fetch(lostPhone.takeEnvelopes())).isZero();
    assertChannelWorks();
  }

  @Test
  void removedContactKeepsItsHistoryAndLosesItsChannel() {
    importChannel();
    bob.send("alice", "before");
    alice.fetch(bob.takeEnvelopes());
    alice.getMessenger().removeContact("bob");
    bob.send("alice", "after");
    assertThat(alice.fetch(bob.takeEnvelopes())).isZero();
    alice.restart();
    assertThat(alice.getMessenger().listContacts()).isEmpty();
    assertThat(alice.getMessenger().listInbox("bob", 9)).hasSize(1);
    assertThatThrownBy(() -> alice.send("bob", "x")).hasMessageContaining("no contact named 'bob'");
  }

  @Test
  void introducedContactsConnectWithoutADirectEncounter() {
    TestEndpoint carol = new TestEndpoint(clock, NETWORK, 3);
    bob.homeZone = 2;
    alice.getMessenger().acceptInvitation("carol", carol.getMessenger().createInvitation("alice"));
    bob.getMessenger().acceptInvitation("carol", carol.getMessenger().createInvitation("bob"));
    TestEndpoint.exchangeDirectly(alice, carol);
    TestEndpoint.exchangeDirectly(bob, carol);
    carol.getMessenger().introduceContacts("alice", "bob");
    List<byte[]> introductions = carol.takeEnvelopes();
    alice.fetch(introductions);
    bob.fetch(introductions);
    alice.confirmContact("bob");
    bob.confirmContact("alice");
    assertThat(alice.getContact("bob").introducedBy()).isEqualTo("carol");
    assertThat(alice.getMessenger().listInbox(null, 9)).isEmpty();
    assertThat(carol.getOutboxStates()).isEmpty();
    assertChannelWorks();
  }

  @Test
  void handshakesConvergeUnderLossDuplicationAndReordering() {
    for (int seed = 0; seed < 12; seed++) {
      alice = new TestEndpoint(clock, NETWORK, 100 + seed);
      bob = new TestEndpoint(clock, NETWORK, 200 + seed);

      acceptInvitation();

      alice.send("bob", "early");
      bob.send("alice", "early");
      new LossyNetwork(alice, bob, seed).run(48);
      exchangeEnvelopes(60);
      assertThat(alice.deliveredIds).as("seed %d", seed).hasSizeLessThan(2);
      assertThat(bob.deliveredIds).as("seed %d", seed).hasSizeLessThan(2);
      assertChannelWorks();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u200b", "\u200e", "\u00a0", "\u00ad", "\ufeff", "\ufe0f", "\u2028"})
  void invitationWithInvisibleCharactersConnects(String character) {
    String uri = bob.getMessenger().createInvitation("alice");

    alice
        .getMessenger()
        .acceptInvitation(
            "bob", character + uri.substring(0, 40) + character + uri.substring(40) + character);

    assertChannelWorks();
  }

  @Test
  void spentInvitationIsReportedInOneRoundByAnIssuerWithoutAFix() {
    String uri = bob.getMessenger().createInvitation("alice");
    alice.getMessenger().acceptInvitation("bob", uri);
    TestEndpoint.exchangeDirectly(alice, bob);
    bob.homeZone = -1;
    int envelopeCount = bob.usedAddresses.size();
    TestEndpoint carol = new TestEndpoint(clock, NETWORK, 3);
    carol.getMessenger().acceptInvitation("bob", uri);

    TestEndpoint.exchangeDirectly(carol, bob);

    assertThat(carol.getContact("bob").problem()).isEqualTo(Contact.Problem.INVITATION_USED);
    assertThat(bob.usedAddresses).hasSize(envelopeCount);
  }

  @Test
  void storeForgetsTheKeyOfAnInviterWhoseInvitationWasUsed() {
    TestEndpoint inviter = new TestEndpoint(clock, NETWORK, 7);
    TestEndpoint first = new TestEndpoint(clock, NETWORK, 8);
    TestEndpoint second = new TestEndpoint(clock, NETWORK, 9);
    String uri = inviter.getMessenger().createInvitation("first");
    byte[] key = Invitation.parse(uri).staticKey();
    first.getMessenger().acceptInvitation("inviter", uri);
    TestEndpoint.exchangeDirectly(first, inviter);
    second.getMessenger().acceptInvitation("inviter", uri);
    TestEndpoint.exchangeDirectly(second, inviter);
    assertThat(second.storage.containsBytes(key)).isTrue();

    second.getMessenger().removeContact("inviter");
    clock.advanceSeconds(DAY_SECONDS);
    second.runDueTasks();

    assertThat(second.storage.containsBytes(key)).isFalse();
  }
}
