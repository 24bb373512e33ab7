package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.RefusedException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message can outlive its envelopes. */
class LongTtlTest extends GroupFixture {
  @BeforeEach
  void addBob() {
    bob = addContact("bob");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bob", "team", "list"})
  void messageReachesARecipientThatReturnsAfterThirteenDays(String kind) {
    String name = kind.equals("bob") ? "bob" : "group";
    if (name.equals("group")) {
      createGroup(kind.equals("list"), "bob");
    }
    long id = send(name, Messenger.MAX_TTL_SECONDS);

    for (int day = 0; day < 13; day++) {
      exchangeAll(24, bob);
      long limitSeconds =
          getNowSeconds() + Envelope.MAX_TTL_SECONDS + Envelope.MAX_EXPIRY_SLACK_SECONDS;
      assertThat(inFlight)
          .isNotEmpty()
          .allMatch(envelope -> Envelope.getExpirySeconds(envelope, 0) <= limitSeconds);
      alice.restart();
    }
    assertThat(getState(alice, id)).isEqualTo(State.SENT);
    exchangeAll(RECEIPT_HOURS);

    assertThat(bob.receiveTexts()).containsExactly("report");
    assertThat(alice.getMessenger().listOutbox(null, 9))
        .singleElement()
        .matches(message -> message.id() == id && message.state() == State.DELIVERED);
  }

  @Test
  void laterEnvelopesDoNotRepeatADeletedMessageWhoseReceiptsAreLost() {
    long id = send("bob", Messenger.MAX_TTL_SECONDS);
    bob.fetch(alice.takeEnvelopes());
    bob.getMessenger().deleteMessage(id);

    for (int day = 0; day < 14; day++) {
      clock.advanceSeconds(DAY_SECONDS);
      bob.fetch(alice.takeEnvelopes());
    }

    assertThat(bob.deliveredIds).containsExactly(id);
    assertThat(getState(alice, id)).isEqualTo(State.UNCONFIRMED);
  }

  @Test
  void messageIsNotShownAfterItsOwnExpiry() {
    send("bob", 4 * DAY_SECONDS);
    List<byte[]> envelopes = new ArrayList<>();
    for (int hour = 0; hour < 4 * 24; hour++) {
      envelopes.addAll(alice.takeEnvelopes());
      clock.advanceSeconds(HOUR_SECONDS);
    }

    bob.carry(envelopes);

    assertThat(describeConversation(bob, "alice")).containsExactly("gap of 1");
  }

  @Test
  void resendEndsWhileTheRecipientRemembersTheMessage() {
    long id = send("bob", Messenger.MAX_TTL_SECONDS);
    clock.advanceSeconds(29L * DAY_SECONDS);

    SentMessage resend =
        alice.getMessenger().findSentMessage(alice.getMessenger().resendMessage(id));

    assertThat(resend.expirySeconds() - resend.createdSeconds())
        .isEqualTo((long) Messenger.DEFAULT_RETENTION_DAYS * DAY_SECONDS);
    assertThat(resend.firstId()).isEqualTo(id);
  }

  @Test
  void longerTtlIsRefused() {
    assertThatThrownBy(() -> send("bob", Messenger.MAX_TTL_SECONDS + 1))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("14 days");
  }

  private long send(String name, int ttlSeconds) {
    return alice.getMessenger().send(name, "report".getBytes(UTF_8), ttlSeconds, null);
  }

  private long getNowSeconds() {
    return clock.getWallMillis() / 1000;
  }
}
