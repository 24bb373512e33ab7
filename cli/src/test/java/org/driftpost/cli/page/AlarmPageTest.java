package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;

class AlarmPageTest extends PageFixture {
  private static final String BELL = "button[data-key='alarm.title']";

  @Test
  void longPressAlertsTheChosenContactAndItsAcknowledgmentShows() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    startContact(nurse, "Driver");
    page.open(nurse);
    page.tapButtons("alarm.title", "alarm.recipients");
    page.tap("label.row", "Clinic");
    page.tapButtons("rename.submit");
    page.waitForText("[data-key='alarm.recipients']", "Clinic");
    page.tapButtons("action.back");
    assertThat(nurse.execute(Route.LIST_OUTBOX)).isEmpty();

    page.holdUntil(BELL, () -> !page.listTexts(".sent-alarms button").isEmpty());

    page.waitForText(".sent-alarms", "Waiting · Not acknowledged yet");
    assertThat(nurse.listField(Route.LIST_OUTBOX, "to")).containsExactly("Clinic");
    nurse.meet(clinic);
    String id = clinic.execute(Route.LIST_ALARMS).at("/received/0/id").asText();
    clinic.execute(Route.ACKNOWLEDGE_ALARM, "id", id);
    nurse.meet(clinic);
    page.tapButtons("action.back");
    page.waitForText(".own-alarm", "Clinic: Acknowledged");
  }

  @Test
  void longPressWithoutRecipientsSaysThatNothingWasSent() throws Exception {
    page.open(startPhone("Nurse"));

    page.holdUntil(BELL, () -> !page.listTexts("dialog").isEmpty());

    page.waitForText("dialog", "No alarm was sent. First choose");
    page.tapButtons("action.close");
    page.waitForText("[data-key='alarm.recipients']", "Nobody yet");
  }

  @Test
  void recipientWhomNoAlarmCanReachIsNamedBeforehandAndAfterTheLongPress() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    nurse.getCommands().run("invite", "create", "Clinic");
    nurse.execute(Route.SET_ALARM_RECIPIENTS, "names", List.of("Clinic"));
    page.open(nurse);
    page.tapButtons("alarm.title");
    page.waitForText("[data-key='alarm.unreachable']", "Invited, no answer yet");
    page.tapButtons("action.back");

    page.holdUntil(BELL, () -> !page.listTexts("dialog").isEmpty());

    page.waitForText("dialog", "No alarm can go to Clinic now.");
  }

  @Test
  void alarmThatAnUntrustedClockRefusesIsSentOnceTheDateIsConfirmed() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    nurse.execute(Route.SET_ALARM_RECIPIENTS, "names", List.of("Clinic"));
    nurse.close();
    nurse.getCommands().resetClockToEpoch();
    nurse.start();
    page.open(nurse);

    page.holdUntil(BELL, () -> !page.listTexts("dialog").isEmpty());

    page.waitForText("dialog", "No alarm was sent. The date looks wrong");
    page.waitForText("dialog", "Get help another way");
    assertThat(nurse.execute(Route.LIST_OUTBOX)).isEmpty();
    page.tapButtons("clock.title", "clock.submit");
    page.waitForText(".sent-alarms", "Not acknowledged yet");
    assertThat(nurse.listField(Route.LIST_OUTBOX, "text")).containsExactly("I need help.");
  }

  @Test
  void receivedAlarmSoundsAndStaysAboveEveryScreenUntilItIsAcknowledged() throws Exception {
    TestPhone clinic = startPhone("Clinic");
    TestPhone nurse = startContact(clinic, "Nurse");
    page.open(clinic);
    page.runScript(
        """
        for (const name of ['start', 'stop']) {
          const method = AudioBufferSourceNode.prototype[name];
          AudioBufferSourceNode.prototype[name] = function () {
            window.sound = name === 'start' ? this : null;
            method.call(this);
          };
        }""");
    nurse
        .getCommands()
        .run("send", "Clinic", "<b>fell</b>", "--alarm", "--position", "-3.37,36.68");
    nurse.meet(clinic);

    page.waitForText("#alarms", "Alarm from Nurse");
    page.openChat("Nurse");
    page.waitForScript("sound.context.state === 'running'");
    page.waitUntil("the read mark", () -> clinic.getUnreadCount() == 0);
    page.waitForTexts(".text", "<b>fell</b>", "<b>fell</b>");
    page.waitForTexts("#alarms .coordinates", "-3.37000, 36.68000");

    page.tapButtons("alarm.acknowledge");

    page.waitForAbsence("#alarms article");
    page.waitForScript("sound === null");
    page.waitForText(".alarm .meta", "Acknowledged");
    nurse.meet(clinic);
    assertThat(nurse.getCommands().run("outbox"))
        .contains("to Clinic (ALARM at -3.370000,36.680000, acknowledged): <b>fell</b>");
  }

  @Test
  void conversationWithAnUnreadUrgentMessageComesFirst() throws Exception {
    TestPhone clinic = startPhone("Clinic");
    TestPhone nurse = startContact(clinic, "Nurse");
    nurse.execute(Route.SEND_MESSAGE, "to", "Clinic", "text", "flood", "urgent", true);
    nurse.meet(clinic);
    startContact(clinic, "Driver").deliver(clinic, "hello");
    page.open(clinic);

    page.waitForTexts("#home .name", "Nurse", "Driver");
    page.openChat("Nurse");
    page.waitForTexts(".incoming .urgency", "Urgent");
    page.waitUntil("the read mark", () -> clinic.getUnreadCount() == 1);
    page.tapButtons("action.back");
    page.waitForTexts("#home .name", "Driver", "Nurse");
  }

  @Test
  void inTheAppTheLongPressAsksAndroidWhichAddsThePosition() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    nurse.execute(Route.SET_ALARM_RECIPIENTS, "names", List.of("Clinic"));
    try (MockApp app = new MockApp(page, nurse)) {
      app.setResponse("/app/alarm", "{\"sent\":[{\"to\":\"Clinic\"}],\"refused\":[]}");
      app.open("");

      page.holdUntil(BELL, () -> !page.listTexts("#toast").isEmpty());

      assertThat(app.waitForRequest("/app/alarm"))
          .matches("\\{\"text\":\"I need help.\",\"idempotency_key\":\"\\w+\"}");
    }
  }
}
