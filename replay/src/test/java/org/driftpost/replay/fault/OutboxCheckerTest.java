package org.driftpost.replay.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.driftpost.replay.fault.SimulationContext.HOUR_MILLIS;

import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.StorageException;
import org.junit.jupiter.api.Test;

/** When a message counts as expired while its sender's clock is ahead (ST74, ST75). */
class OutboxCheckerTest {
  private static final int TTL_SECONDS = 600;

  private final SimulationContext context = new SimulationContext(1, null);
  private final Population population = new Population(context);
  private final Device sender = population.phones.get(0);

  @Test
  void fullOutboxMayEvictAMessageAfterItsTtl() {
    sender.clock.setError(4 * HOUR_MILLIS, 0);
    sender.cyclePower();
    Message message = sendMessage();
    context.nowMillis += TTL_SECONDS * 1000;
    fillOutbox();

    assertThat(context.nowMillis / 1000).isLessThan(message.getExpirySeconds());
    assertThat(sender.getMessenger().listOutbox(null, Integer.MAX_VALUE))
        .extracting(SentMessage::id)
        .isNotEmpty()
        .doesNotContain(message.id);
    sender.cyclePower();
  }

  @Test
  void fullOutboxKeepsAMessageAfterAClockJumpAndAFailedCommit() {
    Message message = sendMessage();
    fillOutbox();
    sender.clock.setError(4 * HOUR_MILLIS, 0);
    sender.storage.scheduleFault(FaultyStorage.Fault.IO_ERROR, 0);
    assertThatThrownBy(sender.getNode()::confirmWallClock).isInstanceOf(StorageException.class);
    fillOutbox();

    assertThat(sender.getMessenger().listOutbox(null, Integer.MAX_VALUE))
        .extracting(SentMessage::id)
        .contains(message.id);
  }

  @Test
  void lossAfterAClockJumpWithinTheTtlIsAViolation() {
    Message message = sendMessage();
    sender.clock.setError(4 * HOUR_MILLIS, 0);
    sendMessage();

    assertLossIsViolation(message);
  }

  @Test
  void lossBeforeTheExpiryByACorrectedClockIsAViolation() {
    sender.clock.setError(4 * HOUR_MILLIS, 0);
    Message message = sendMessage();
    sender.clock.setError(0, 0);
    context.nowMillis += TTL_SECONDS * 1000;
    sendMessage();

    assertLossIsViolation(message);
  }

  @Test
  void lossWithoutALaterSendIsAViolation() {
    sender.clock.setError(4 * HOUR_MILLIS, 0);
    Message message = sendMessage();
    context.nowMillis += TTL_SECONDS * 1000;

    assertLossIsViolation(message);
  }

  private void fillOutbox() {
    Message latest;
    do {
      latest = sendMessage();
    } while (latest.refusal == null);
  }

  private Message sendMessage() {
    return population.sendMessage(sender, population.phones.get(1), TTL_SECONDS);
  }

  private void assertLossIsViolation(Message message) {
    sender.getMessenger().deleteMessage(message.id);
    assertThatThrownBy(sender::cyclePower)
        .isInstanceOf(Violation.class)
        .hasMessageContaining(message + " was acknowledged, but is not in the outbox");
  }
}
