package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A second invitation with a device of release 0.3.0, which keeps both contacts. Two endpoints with
 * one identity stand for those contacts.
 */
class MixedReleaseReconnectionTest extends GroupFixture {

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bothContactsOfTheEarlierReleaseKeepWorking(boolean earlierReleaseInvites) {
    TestEndpoint first = createEndpoint();
    TestEndpoint second = createEndpoint();
    second.storage = first.storage.copy();
    second.restart();
    connect(alice, "alice", first, "bob");

    if (earlierReleaseInvites) {
      alice
          .getMessenger()
          .acceptInvitation("bob 2", second.getMessenger().createInvitation("alice"));
      second.fetch(alice.takeEnvelopes());
    } else {
      second
          .getMessenger()
          .acceptInvitation("alice", alice.getMessenger().createInvitation("bob 2"));
    }
    alice.fetch(
        second.takeEnvelopes().stream().map(envelope -> removeMergeTag(alice, envelope)).toList());
    // Carriers take longer than the timeout of a probe.
    exchangeAll(4, first, second);
    alice.restart();
    exchangeAll(4);

    first.send("alice", "from the first");
    second.send("alice", "from the second");
    alice.send("bob", "to the first");
    alice.send("bob 2", "to the second");
    exchangeAll(2);
    assertThat(describeInbox(alice))
        .containsExactlyInAnyOrder("bob: from the first", "bob 2: from the second");
    assertThat(List.of(first.receiveTexts(), second.receiveTexts()))
        .containsExactly(List.of("to the first"), List.of("to the second"));
  }

  @Test
  @ExpectedToFail(
      value = "a contact has one session, and 0.3.0 goes on using the first",
      withExceptions = AssertionError.class)
  void firstContactOfTheEarlierReleaseSurvivesAnInvitationUnderTheSameName() {
    TestEndpoint first = createEndpoint();
    TestEndpoint second = createEndpoint();
    second.storage = first.storage.copy();
    second.restart();
    connect(alice, "alice", first, "bob");
    alice.getMessenger().acceptInvitation("bob", second.getMessenger().createInvitation("alice"));
    second.fetch(alice.takeEnvelopes());
    alice.fetch(
        second.takeEnvelopes().stream().map(envelope -> removeMergeTag(alice, envelope)).toList());
    exchangeAll(4);
    second.send("alice", "from the second");
    exchangeAll(2);
    assertThat(alice.receiveTexts()).containsExactly("from the second");

    first.send("alice", "from the first");
    exchangeAll(2);

    assertThat(alice.receiveTexts()).containsExactly("from the first");
  }

  @Test
  @ExpectedToFail(
      value = "only a new handshake merges two contacts of one device",
      withExceptions = AssertionError.class)
  void contactWhoseSessionThePeerHasLostWorksAfterTheUpgrade() {
    TestEndpoint device = addContact("bob");
    exchangeAll(5 * 24);
    device.getMessenger().acceptInvitation("alice 2", alice.getMessenger().replaceContact("bob"));
    alice.fetch(device.takeEnvelopes());
    // Without the tag, the device keeps both contacts, as release 0.3.0 does.
    device.fetch(
        alice.takeEnvelopes().stream().map(envelope -> removeMergeTag(device, envelope)).toList());
    exchangeAll(RECEIPT_HOURS);

    device.send("alice", "to the first");
    exchangeAll(3 * 24);

    assertThat(alice.receiveTexts()).containsExactly("to the first");
  }

  @Test
  void deviceThatIsUpgradedDuringTheHandshakeKeepsTheFirstSession() {
    TestEndpoint device = addContact("bob");
    device
        .getMessenger()
        .acceptInvitation("alice 2", alice.getMessenger().createInvitation("bob 2"));
    alice.fetch(
        device.takeEnvelopes().stream().map(envelope -> removeMergeTag(alice, envelope)).toList());
    exchangeAll(4);

    alice.send("bob", "to the first");
    alice.send("bob 2", "to the second");
    exchangeAll(2);

    assertThat(device.receiveTexts()).containsExactlyInAnyOrder("to the first", "to the second");
  }

  @Test
  void crossedFirstInvitationsKeepBothContactsOfTheEarlierRelease() {
    TestEndpoint first = createEndpoint();
    TestEndpoint second = createEndpoint();
    second.storage = first.storage.copy();
    second.restart();
    first.getMessenger().acceptInvitation("alice", alice.getMessenger().createInvitation("bob"));
    alice.getMessenger().acceptInvitation("bob 2", second.getMessenger().createInvitation("alice"));
    alice.send("bob 2", "once");
    second.fetch(alice.takeEnvelopes());
    for (TestEndpoint contact : List.of(first, second)) {
      alice.fetch(
          contact.takeEnvelopes().stream()
              .map(envelope -> removeMergeTag(alice, envelope))
              .toList());
    }
    exchangeAll(4);

    first.send("alice", "from the first");
    second.send("alice", "from the second");
    exchangeAll(2);

    assertThat(first.receiveTexts()).isEmpty();
    assertThat(second.receiveTexts()).containsExactly("once");
    assertThat(describeInbox(alice))
        .containsExactlyInAnyOrder("bob: from the first", "bob 2: from the second");
  }
}
