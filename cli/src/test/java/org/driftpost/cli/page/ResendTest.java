package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What both sides see of a message that is sent again. */
class ResendTest extends PageFixture {
  private TestPhone nurse;
  private TestPhone clinic;

  @BeforeEach
  void connectPhones() throws IOException {
    nurse = startPhone("Nurse");
    clinic = startContact(nurse, "Clinic");
  }

  @Test
  void messageThatOnlyTheLostPhoneHadIsOffered() throws Exception {
    String backup =
        clinic.execute(Route.SAVE_BACKUP, "passphrase", "cool box").path("file").asText();
    nurse.deliver(clinic, "A", "B");
    TestPhone restored = restorePhone("Clinic", Path.of(backup), "cool box");
    nurse.meet(restored);
    nurse.meet(restored);

    page.openChat(nurse, "Clinic");
    page.waitForText(".notice", "lacks 2 of your messages");
    page.waitForTexts(".failed .text, .failed .secondary", "A", "Send again", "B", "Send again");
    assertThat(page.listTexts(".meta")).allMatch(meta -> meta.contains("Missing on their phone"));
    page.tapButtons("lost.resend");
    page.waitForAbsence("#screen .notice, .failed");
    nurse.meet(restored);

    page.openChat(restored, "Nurse");
    page.waitForTexts(".text, .gap", "A", "B");
  }

  @Test
  void cancelledResendOfAMessageThatHasLeftStaysUnconfirmed() throws Exception {
    nurse.send("Clinic", "20 doses");
    nurse.meet(startPhone("Carrier"));
    advanceClocks(Duration.ofDays(4));
    page.openChat(nurse, "Clinic");
    page.tapButtons("message.resend");
    page.waitForText(".meta", "Waiting");
    page.tap(".text", "20 doses");

    page.tapButtons("message.cancel");

    page.waitForText(".meta", "Stopped, not confirmed");
    page.tap(".history .text", "20 doses");
    page.waitForText("dialog", "It may have arrived");
  }

  @Test
  void resendKeepsItsDayAndOrderOnBothSides() throws Exception {
    nurse.send("Clinic", "come tomorrow");
    advanceClocks(Duration.ofDays(4));
    nurse.deliver(clinic, "newer");
    page.openChat(nurse, "Clinic");
    page.tapButtons("message.resend");
    page.waitForAbsence(".failed");
    nurse.meet(clinic);

    page.waitForTexts(".text", "come tomorrow", "newer");
    var days = page.listTexts(".day");
    assertThat(days).hasSize(2);
    page.openChat(clinic, "Nurse");
    page.waitForTexts(".day, .text", days.get(0), "come tomorrow", days.get(1), "newer");
  }

  private void advanceClocks(Duration duration) throws IOException {
    String time = Instant.now().plus(duration).toString();
    nurse.execute(Route.SET_CLOCK, "time", time);
    clinic.execute(Route.SET_CLOCK, "time", time);
  }
}
