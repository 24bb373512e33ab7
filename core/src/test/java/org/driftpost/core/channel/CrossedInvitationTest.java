package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.store.RecordType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two people each accept the other's invitation before either handshake has finished. */
class CrossedInvitationTest extends EndpointPairFixture {
  enum FirstArrival {
    AT_ALICE,
    AT_BOB,
    AT_BOTH,
    DIRECT
  }

  @ParameterizedTest
  @EnumSource
  void eachEndsWithOneEstablishedContact(FirstArrival arrival) {
    String fromAlice = alice.getMessenger().createInvitation("bob");
    String fromBob = bob.getMessenger().createInvitation("alice");
    alice.getMessenger().acceptInvitation("robert", fromBob);
    bob.getMessenger().acceptInvitation("alicia", fromAlice);
    alice.send("bob", "to bob");
    bob.send("alice", "to alice");

    switch (arrival) {
      case AT_ALICE -> alice.fetch(bob.takeEnvelopes());
      case AT_BOB -> bob.fetch(alice.takeEnvelopes());
      case AT_BOTH -> {
        var toAlice = bob.takeEnvelopes();
        bob.fetch(alice.takeEnvelopes());
        alice.fetch(toAlice);
      }
      case DIRECT -> TestEndpoint.exchangeDirectly(alice, bob);
    }
    alice.restart();
    bob.restart();
    exchangeEnvelopes(24);

    for (TestEndpoint endpoint : new TestEndpoint[] {alice, bob}) {
      assertThat(endpoint.getMessenger().listContacts())
          .extracting(Contact::state)
          .containsExactly(Contact.State.ESTABLISHED);
      assertThat(endpoint.endpoint.checkReconciled()).isTrue();
    }
    assertThat(bob.receiveTexts()).containsExactly("to bob");
    assertThat(alice.receiveTexts()).containsExactly("to alice");
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/CH9.md", withExceptions = AssertionError.class)
  void pairThatCrossedBeforeTheUpgradeRecovers() {
    String fromAlice = alice.getMessenger().createInvitation("bob");
    String fromBob = bob.getMessenger().createInvitation("alice");
    alice.getMessenger().acceptInvitation("robert", fromBob);
    bob.getMessenger().acceptInvitation("alicia", fromAlice);
    alice.fetch(bob.takeEnvelopes());
    // Release 0.5.0 has issued no fact at this point.
    alice.store.removeAll(RecordType.FACT);
    alice.store.commit();

    alice.restart();
    exchangeEnvelopes(24);

    assertThat(bob.getMessenger().listContacts())
        .extracting(Contact::state)
        .containsExactly(Contact.State.ESTABLISHED);
  }
}
