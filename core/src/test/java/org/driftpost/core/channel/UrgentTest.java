package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.state.Carrier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UrgentTest extends EndpointPairFixture {
  @BeforeEach
  void connect() {
    importChannel();
  }

  @Test
  void urgentMessageKeepsItsPriorityAcrossARestartAndEveryResend() {
    long id = sendUrgent(null);
    alice.takeEnvelopes();
    alice.restart();
    clock.advanceSeconds(2 * DAY_SECONDS + 6 * HOUR_SECONDS);
    assertThat(alice.takeEnvelopes()).hasSize(1);
    clock.advanceSeconds(DAY_SECONDS);
    long newId = alice.getMessenger().resendMessage(id);
    alice.send("bob", "ordinary");

    assertThat(alice.priorities)
        .filteredOn(priority -> priority != Carrier.Priority.CONTROL)
        .containsExactly(
            Carrier.Priority.URGENT,
            Carrier.Priority.URGENT,
            Carrier.Priority.URGENT,
            Carrier.Priority.ORDINARY);
    assertThat(alice.getMessenger().findSentMessage(newId).urgent()).isTrue();
  }

  @Test
  void fourthInADayIsRefusedAlsoAfterDeletionAndARestart() {
    alice.getMessenger().deleteMessage(sendUrgent(null));
    clock.advanceSeconds(HOUR_SECONDS);
    sendUrgent(null);
    long id = sendUrgent("key");
    alice.restart();

    assertThat(sendUrgent("key")).isEqualTo(id);
    assertRefused("urgent_limit", () -> sendUrgent(null));
    assertThat(alice.getOutboxStates()).hasSize(2);
    clock.advanceSeconds(23 * HOUR_SECONDS);
    sendUrgent(null);
    assertRefused("urgent_limit", () -> sendUrgent(null));
  }

  private long sendUrgent(String idempotencyKey) {
    return alice.getMessenger().send("bob", new byte[1], TTL_SECONDS, idempotencyKey, true);
  }
}
