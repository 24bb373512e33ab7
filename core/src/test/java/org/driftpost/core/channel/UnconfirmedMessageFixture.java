package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

/** Alice's messages to her contact bob, which expire before their receipts return. */
abstract class UnconfirmedMessageFixture extends GroupFixture {
  UnconfirmedMessageFixture() {
    bob = addContact("bob");
  }

  long sendShortLived(String name, String text) {
    return alice.getMessenger().send(name, text.getBytes(UTF_8), HOUR_SECONDS, null);
  }

  /** Returns the ID of a message that bob has received, and that has expired unconfirmed. */
  long deliverWithoutReceipt(String name, String text) {
    long id = sendShortLived(name, text);
    bob.fetch(alice.takeEnvelopes());
    assertThat(bob.receiveTexts()).containsExactly(text);
    clock.advanceSeconds(2 * HOUR_SECONDS);
    return id;
  }

  void meet() {
    for (int count = 0; count < 3; count++) {
      clock.advanceSeconds(1);
      TestEndpoint.exchangeDirectly(alice, bob);
    }
  }
}
