package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Channels continue from the records of earlier releases, at each stage of a handshake. */
class MigrationTest extends EndpointPairFixture {
  private final List<byte[]> inTransit = new ArrayList<>();
  private String release = "0.1.0";

  @ParameterizedTest
  @ValueSource(strings = {"initiated", "answered", "crossed", "recovering", "established"})
  void pendingMessagesArriveOnce(String stage) throws IOException {
    loadPair(stage);
    alice.send("bob", "new");
    alice.restart();
    exchangeEnvelopes(2 * RECEIPT_HOURS);

    assertThat(bob.receiveTexts()).endsWith("pending to bob", "new").doesNotHaveDuplicates();
    assertThat(alice.receiveTexts()).endsWith("pending to alice").doesNotHaveDuplicates();
    assertThat(alice.getOutboxStates()).containsOnly(SentMessage.State.DELIVERED);
    assertThat(bob.getContact("alice").missingCount()).isZero();
    assertChannelWorks();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "initiated",
        "answered",
        "crossed",
        "restored",
        "responded",
        "replied",
        "recovered"
      })
  void release020ContinuesWithAndWithoutItsEnvelopes(String stage) throws IOException {
    release = "0.2.0";
    for (boolean envelopesArrive : List.of(true, false)) {
      alice = new TestEndpoint(clock, NETWORK, 1);
      bob = new TestEndpoint(clock, NETWORK, 2);
      loadPair(stage);
      alice.fetch(envelopesArrive ? inTransit : List.of());
      bob.fetch(envelopesArrive ? inTransit : List.of());
      alice.send("bob", "new");
      alice.restart();

      TestEndpoint.exchangeDirectly(alice, bob);
      TestEndpoint.exchangeDirectly(alice, bob);

      assertThat(bob.receiveTexts()).endsWith("pending to bob", "new").doesNotHaveDuplicates();
      assertThat(alice.receiveTexts()).containsExactly("pending to alice");
      assertThat(alice.getOutboxStates()).containsOnly(SentMessage.State.DELIVERED);
      assertThat(bob.getContact("alice").missingCount()).isZero();
      assertChannelWorks();
      alice.restore(alice.storage);
      assertRecoversWithin(2);
    }
  }

  @Test
  void historyKeepsItsOrderAndNamesThatLookTheSameAreSeparated() throws IOException {
    loadPair("established");
    alice.send("bob", "new");

    assertThat(describeConversation(alice, "bob"))
        .containsExactly("history", "delivered without a receipt", "pending to bob", "new");
    assertThat(alice.getMessenger().getUnreadCount()).isZero();
    assertThat(alice.getMessenger().listContacts())
        .extracting(Contact::name)
        .containsExactlyInAnyOrder("Jos\u00e9", "Jose\u0301-2", "bob");
  }

  @Test
  void releasedInvitationConnects() throws IOException {
    loadPair("established");
    TestEndpoint invitee = new TestEndpoint(clock, NETWORK, 3);
    invitee.getMessenger().acceptInvitation("alice", readResource("invitation"));
    invitee.send("alice", "hello");
    TestEndpoint.exchangeDirectly(invitee, alice);
    assertThat(alice.getMessenger().listInbox("Jos\u00e9-2", 9)).hasSize(1);
  }

  private void loadPair(String stage) throws IOException {
    clock.advanceSeconds(HOUR_SECONDS);
    loadRecords(alice, stage + "-alice");
    loadRecords(bob, stage + "-bob");
  }

  private void loadRecords(TestEndpoint endpoint, String name) throws IOException {
    inTransit.addAll(endpoint.loadRecords(readResource(name)));
  }

  private String readResource(String name) throws IOException {
    try (InputStream input =
        MigrationTest.class.getResourceAsStream("/channels-" + release + "/" + name + ".txt")) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
