package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.network.NetworkFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message reaches the person for whom it was written, and nobody else. */
class ContactTest extends EndpointPairFixture {
  private final TestEndpoint carol = new TestEndpoint(clock, NETWORK, 3);

  @Test
  void invitationIsRefusedUnderTheNameOfAnUnansweredOne() {
    alice.getMessenger().createInvitation("Juma");
    alice.send("Juma", "for the first Juma");
    String uri = carol.getMessenger().createInvitation("alice");

    assertRefused("name_taken", () -> alice.getMessenger().acceptInvitation("Juma", uri));
    TestEndpoint.exchangeDirectly(alice, carol);
    assertThat(carol.deliveredIds).isEmpty();
    assertThat(alice.getMessenger().listOutbox(null, 1).get(0).queuedReason())
        .isEqualTo(SentMessage.QueuedReason.NOT_CONNECTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDeviceGetsNothingThatHadNotLeft(boolean removed) {
    importChannel();
    alice.send("bob", "not for the old device");
    alice.restart();
    if (removed) {
      alice.getMessenger().removeContact("bob");
    } else {
      alice.getMessenger().replaceContact("bob");
    }

    TestEndpoint.exchangeDirectly(alice, bob);
    exchangeEnvelopes(72);
    assertThat(bob.deliveredIds).isEmpty();
    assertThat(alice.getOutboxStates())
        .containsExactly(removed ? SentMessage.State.CANCELLED : SentMessage.State.UNCONFIRMED);
  }

  @Test
  void newContactInheritsNothingFromARemovedOneOfTheSameName() {
    importChannel();
    assertChannelWorks();
    long oldId = alice.getContact("bob").id();
    alice.getMessenger().setDraft(oldId, new byte[] {1});
    alice.getMessenger().renameContact(oldId, "Bob");
    alice.getMessenger().removeContact("Bob");
    alice.getMessenger().createInvitation("Bob");
    alice.restart();

    Messenger messenger = alice.getMessenger();
    long newId = alice.getContact("Bob").id();
    assertThat(messenger.listInbox("Bob", 9)).isEmpty();
    assertThat(messenger.listOutbox("Bob", 9)).isEmpty();
    assertThat(messenger.getDraft(newId)).isEmpty();
    assertThat(messenger.listConversation(newId, null, true, 9).items()).isEmpty();
    assertThat(messenger.listConversation(oldId, null, true, 9).items()).hasSize(2);
    assertThat(messenger.findContact(oldId))
        .extracting(Contact::name, Contact::state)
        .containsExactly("Bob", Contact.State.REMOVED);
  }

  @Test
  void namesThatLookTheSameAreOneName() {
    Messenger messenger = alice.getMessenger();
    messenger.createInvitation("Jose\u0301");
    for (String name : List.of("Jos\u00e9", "Jos\u00e9 ", "Jo\u200bs\u00e9")) {
      assertRefused("name_taken", () -> messenger.createInvitation(name));
      assertThat(messenger.findContact(name).name()).isEqualTo("Jos\u00e9");
    }
    messenger.createInvitation("क".repeat(64));
    assertRefused("name_invalid", () -> messenger.createInvitation("क".repeat(65)));
    assertRefused("name_invalid", () -> messenger.createInvitation("\u200b"));
  }

  @Test
  void renameKeepsTheHistoryAndThePendingMessages() {
    importChannel();
    alice.getMessenger().createInvitation("other");
    long id = alice.getContact("bob").id();
    alice.send("bob", "pending");
    assertRefused("name_taken", () -> alice.getMessenger().renameContact(id, "other"));
    alice.getMessenger().renameContact(id, "Robert");
    alice.restart();

    assertThat(alice.getMessenger().findContact("bob")).isNull();
    assertThat(alice.getMessenger().listOutbox("Robert", 9))
        .extracting(SentMessage::to)
        .containsExactly("Robert");
    exchangeEnvelopes(1);
    assertThat(bob.receiveTexts()).containsExactly("pending");
  }

  @Test
  void invitationIsShownAgainUntilItIsAnswered() {
    String uri = bob.getMessenger().createInvitation("alice");
    clock.advanceSeconds(10 * DAY_SECONDS);
    bob.runDueTasks();
    bob.restart();
    long id = bob.getContact("alice").id();
    assertThat(bob.getMessenger().findInvitation(id)).isEqualTo(uri);
    alice.getMessenger().acceptInvitation("bob", uri);
    exchangeEnvelopes(1);
    assertThat(bob.getMessenger().findInvitation(id)).isNull();
  }

  @Test
  void invitationOfAnotherNetworkIsRefused() {
    String uri =
        new TestEndpoint(clock, NetworkFile.getAdHoc(), 4).getMessenger().createInvitation("alice");
    assertRefused(
        "invitation_other_network", () -> alice.getMessenger().acceptInvitation("bob", uri));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondHolderOfAnInvitationIsToldSo(boolean direct) {
    String uri = bob.getMessenger().createInvitation("alice");
    alice.getMessenger().acceptInvitation("bob", uri);
    exchangeEnvelopes(5 * 24);
    carol.getMessenger().acceptInvitation("bob", uri);
    carol.send("bob", "from the second holder");
    if (direct) {
      TestEndpoint.exchangeDirectly(carol, bob);
    } else {
      bob.fetch(carol.takeEnvelopes());
    }
    List<byte[]> answer = bob.takeEnvelopes();
    alice.fetch(answer);
    carol.fetch(answer);
    carol.restart();

    assertThat(carol.getContact("bob").problem()).isEqualTo(Contact.Problem.INVITATION_USED);
    assertThat(carol.getOutboxStates()).containsExactly(SentMessage.State.REFUSED);
    assertRefused("contact_blocked", () -> carol.send("bob", "again"));
    assertThat(bob.deliveredIds).isEmpty();
    assertChannelWorks();
  }

  @Test
  void contactThatNeverAnswersIsReportedAfterAWeek() {
    acceptInvitation();
    clock.advanceSeconds(7 * DAY_SECONDS);
    alice.runDueTasks();
    assertThat(alice.getContact("bob").problem()).isEqualTo(Contact.Problem.UNANSWERED);
    exchangeEnvelopes(2);
    assertThat(alice.getContact("bob").problem()).isNull();
  }

  @Test
  void introductionConnectsNothingBeforeItIsAccepted() {
    introduceBobToAlice();
    bob.confirmContact("alice");
    bob.send("alice", "from the head office");
    TestEndpoint.exchangeDirectly(alice, bob);
    exchangeEnvelopes(2);
    alice.restart();

    assertThat(alice.getContact("bob").state()).isEqualTo(Contact.State.INTRODUCED);
    assertThat(alice.deliveredIds).isEmpty();
    assertRefused("contact_blocked", () -> alice.send("bob", "x"));
    alice.getMessenger().declineContact(alice.getContact("bob").id());
    assertThat(alice.getMessenger().listContacts())
        .extracting(Contact::name)
        .containsExactly("carol");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removalOfAnIntroducerDropsPendingIntroductionsAndListsAcceptedOnes(boolean accepted) {
    introduceBobToAlice();
    if (accepted) {
      alice.confirmContact("bob");
    }
    long carolId = alice.getContact("carol").id();
    assertThat(alice.getMessenger().listIntroducedContacts(carolId))
        .extracting(Contact::name)
        .containsExactly("bob");
    alice.getMessenger().removeContact("carol");
    assertThat(alice.getMessenger().listContacts()).hasSize(accepted ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementStopsSendingToTheStolenDeviceUntilItIsConfirmed(boolean reportedFirst) {
    TestEndpoint stolen = connectThenReplaceBob();
    long bobId = alice.getContact("bob").id();
    alice.send("bob", "written before the notice");
    if (reportedFirst) {
      carol
          .getMessenger()
          .reportReplacement(carol.getContact("bob").id(), carol.getContact("alice").id());
      alice.fetch(carol.takeEnvelopes());
      assertThat(alice.getContact("bob").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
      assertRefused("nothing_pending", () -> alice.confirmContact("bob"));
    }
    carol.getMessenger().introduceContacts("alice", "bob");
    deliverIntroductions();
    alice.restart();
    alice.send("bob", "written after the notice");
    stolen.send("alice", "from the thief");
    TestEndpoint.exchangeDirectly(alice, stolen);
    TestEndpoint.exchangeEnvelopes(alice, stolen, 2);

    assertThat(alice.getMessenger().listContacts())
        .extracting(Contact::name)
        .containsExactly("bob", "carol");
    assertThat(alice.getContact("bob"))
        .extracting(Contact::problem, Contact::replacementReportedBy)
        .containsExactly(Contact.Problem.REPLACEMENT_OFFERED, "carol");
    assertThat(alice.getMessenger().listOutbox(null, 1).get(0).queuedReason())
        .isEqualTo(SentMessage.QueuedReason.CONTACT_BLOCKED);
    alice.confirmContact("bob");
    bob.confirmContact("alice");
    TestEndpoint.exchangeDirectly(alice, stolen);
    exchangeEnvelopes(2);
    assertThat(stolen.receiveTexts()).isEmpty();
    assertThat(alice.receiveTexts()).isEmpty();
    assertThat(bob.receiveTexts())
        .containsExactly("written before the notice", "written after the notice");
    assertThat(bob.getContact("alice").missingCount()).isZero();
    assertThat(alice.getContact("bob").id()).isEqualTo(bobId);
    assertChannelWorks();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void introductionThatOneSideDeclinedCanBeRepeated(boolean acceptedByTheOther) {
    introduceBobToAlice();
    if (acceptedByTheOther) {
      bob.confirmContact("alice");
    }
    alice.getMessenger().declineContact(alice.getContact("bob").id());
    carol.getMessenger().introduceContacts("bob", "alice");
    deliverIntroductions();
    alice.confirmContact("bob");
    assertThat(bob.getContact("alice").problem()).isNull();
    if (!acceptedByTheOther) {
      bob.confirmContact("alice");
    }
    assertChannelWorks();
  }

  @Test
  void declinedReplacementResumesSending() {
    bob = connectThenReplaceBob();
    carol
        .getMessenger()
        .reportReplacement(carol.getContact("bob").id(), carol.getContact("alice").id());
    alice.fetch(carol.takeEnvelopes());
    alice.send("bob", "waits");
    alice.getMessenger().declineContact(alice.getContact("bob").id());
    exchangeEnvelopes(1);
    assertThat(bob.receiveTexts()).containsExactly("waits");
  }

  /** Returns bob's first device, which alice still takes for him. */
  private TestEndpoint connectThenReplaceBob() {
    introduceBobToAlice();
    alice.confirmContact("bob");
    bob.confirmContact("alice");
    assertChannelWorks();
    TestEndpoint stolen = bob;
    bob = new TestEndpoint(clock, NETWORK, 4);
    bob.getMessenger().acceptInvitation("carol", carol.getMessenger().replaceContact("bob"));
    TestEndpoint.exchangeDirectly(bob, carol);
    return stolen;
  }

  private void introduceBobToAlice() {
    alice.getMessenger().acceptInvitation("carol", carol.getMessenger().createInvitation("alice"));
    bob.getMessenger().acceptInvitation("carol", carol.getMessenger().createInvitation("bob"));
    TestEndpoint.exchangeDirectly(alice, carol);
    TestEndpoint.exchangeDirectly(bob, carol);
    carol.getMessenger().introduceContacts("bob", "alice");
    deliverIntroductions();
  }

  private void deliverIntroductions() {
    List<byte[]> introductions = carol.takeEnvelopes();
    alice.fetch(introductions);
    bob.fetch(introductions);
  }
}
