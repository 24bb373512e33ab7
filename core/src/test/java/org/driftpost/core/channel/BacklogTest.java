package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More items are due than one call may seal, or than the store's share for notices holds. */
class BacklogTest extends GroupFixture {
  private static final int MEMBER_COUNT = 24;

  @Test
  void limitedNodeSealsAnOverdueBacklogInParts() {
    alice.disableBundles();
    importChannel();
    IntStream.range(0, 1000).forEach(index -> alice.send("bob", "text " + index));
    alice.takeEnvelopes();
    alice.endpoint.enableWorkLimit();
    clock.advanceSeconds(55 * HOUR_SECONDS);

    do {
      List<byte[]> envelopes = alice.takeEnvelopes();
      assertThat(envelopes).hasSizeBetween(1, 300);
      bob.carry(envelopes);
      inFlight.addAll(envelopes);
    } while (alice.endpoint.hasRemainingWork());

    bob.fetch(inFlight);
    assertThat(bob.receiveTexts()).hasSize(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noticesBeyondTheShareTakeNoMemoryAndArrive(boolean meetsDirectly) {
    alice = new TestEndpoint(clock, NETWORK, 1, 400_000);
    endpoints.set(0, alice);
    List<String> names = IntStream.range(0, MEMBER_COUNT).mapToObj(i -> "member" + i).toList();
    List<TestEndpoint> members = names.stream().map(this::addContact).toList();
    alice.getMessenger().createGroup("group", names, false);
    alice.restart();
    alice.runDueTasks();

    // Each member is due a header and every member's Bind.
    assertThat(alice.endpoint.dispatcher.transmissions().getPostponableCount())
        .isBetween(MEMBER_COUNT, MEMBER_COUNT * MEMBER_COUNT / 3);

    for (int round = 0; round < (meetsDirectly ? 2 : 12); round++) {
      if (meetsDirectly) {
        members.forEach(member -> TestEndpoint.exchangeDirectly(alice, member));
      } else {
        clock.advanceSeconds(RECEIPT_HOURS * HOUR_SECONDS);
        exchangeAll(1);
      }
    }
    for (TestEndpoint member : members) {
      acceptGroup(member);
      assertThat(listMemberNames(member)).hasSize(MEMBER_COUNT);
    }
  }

  @Test
  void voidOutlivesAShortRetention() {
    importChannel();
    alice.getMessenger().setRetentionDays(1);
    alice.getMessenger().cancelMessage(alice.send("bob", "cancelled text"));
    for (int day = 0; day < 3; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      alice.runDueTasks();
    }
    assertThat(alice.containsText("cancelled text")).isFalse();
    alice.send("bob", "later");
    exchangeEnvelopes(1);
    assertThat(describeConversation(bob, "alice")).containsExactly("later");
  }
}
