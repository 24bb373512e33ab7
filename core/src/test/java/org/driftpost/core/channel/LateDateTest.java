package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.testing.SettableClock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new node adds a contact under a date that is a month too late, which is then corrected. */
class LateDateTest extends EndpointPairFixture {
  private final SettableClock lateClock =
      new SettableClock(clock.getWallMillis() + 30_000L * DAY_SECONDS);
  private final TestEndpoint phone = new TestEndpoint(lateClock, NETWORK, 3);

  @ParameterizedTest
  @CsvSource({
    "true, true, 0", "true, false, 0", "true, false, 5",
    "false, true, 0", "false, false, 0", "false, false, 5"
  })
  void messagesArriveEachDay(boolean isInviter, boolean meetsDirectly, int wrongDayCount) {
    phone.runDueTasks();
    String invitation =
        (isInviter ? phone : bob).getMessenger().createInvitation(isInviter ? "bob" : "phone");
    if (!isInviter) {
      phone.getMessenger().acceptInvitation("bob", invitation);
    }
    correctDateAfter(wrongDayCount);
    if (isInviter) {
      bob.getMessenger().acceptInvitation("phone", invitation);
    }

    for (int day = 0; day < 8; day++) {
      phone.send("bob", "to bob " + day);
      bob.send("phone", "to the phone " + day);
      for (int hour = 0; hour < 24; hour += 6) {
        advanceClocks(6 * HOUR_SECONDS);
        if (meetsDirectly) {
          TestEndpoint.exchangeDirectly(phone, bob);
        } else {
          bob.fetch(phone.takeEnvelopes());
          phone.fetch(bob.takeEnvelopes());
        }
      }

      assertThat(bob.receiveTexts()).containsExactly("to bob " + day);
      assertThat(phone.receiveTexts()).containsExactly("to the phone " + day);
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "5"})
  void reportsOfANodeThatReceivesNothingArrive(int wrongDayCount) {
    phone.runDueTasks();
    phone.getMessenger().acceptInvitation("bob", bob.getMessenger().createInvitation("phone"));
    correctDateAfter(wrongDayCount);

    for (int day = 0; day < 45; day++) {
      phone.send("bob", "report " + day);
      bob.carry(phone.takeEnvelopes());
      assertThat(bob.receiveTexts()).containsExactly("report " + day);
      advanceClocks(DAY_SECONDS);
    }
  }

  private void correctDateAfter(int dayCount) {
    for (int day = 0; day < dayCount; day++) {
      advanceClocks(DAY_SECONDS);
      phone.runDueTasks();
    }
    // No carrier takes an envelope that expires in a month.
    phone.takeEnvelopes();
    lateClock.setWallMillis(clock.getWallMillis());
    phone.restart();
    phone.nodeClock.confirmWallClock();
  }

  private void advanceClocks(int seconds) {
    clock.advanceSeconds(seconds);
    lateClock.advanceSeconds(seconds);
  }
}
