package org.driftpost.cli.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.api.Alarm;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The page says neither more nor less about an alarm than has happened. */
class AlarmReportTest extends PageFixture {
  private static final String BELL = "button[data-key='alarm.title']";

  private TestPhone nurse;
  private TestPhone clinic;

  @BeforeEach
  void chooseRecipient() throws IOException {
    nurse = startPhone("Nurse");
    clinic = startContact(nurse, "Clinic");
    nurse.execute(Route.SET_ALARM_RECIPIENTS, "names", List.of("Clinic"));
  }

  @Test
  void alarmWhoseResponseIsLostMayBeSentAndItsRetryStoresNoSecond() throws Exception {
    page.open(nurse);
    page.runScript(
        """
        const realFetch = fetch;
        window.fetch = async (url, options) => {
          const response = await realFetch(url, options);
          if (url === './v1/alarms' && options.method === 'POST') {
            window.fetch = realFetch;
            throw new TypeError('connection reset');
          }
          return response;
        };""");

    holdBellUntil("dialog");

    page.waitForText("dialog", "may have been sent");
    page.tapButtons("alarm.raise.submit");
    page.waitForText("#toast", "leaves with the next phone");
    assertThat(nurse.execute(Route.LIST_OUTBOX)).hasSize(1);
  }

  @Test
  void firstScreenShowsTheNewestAttemptAndNeverAnEarlierAcknowledgment() throws Exception {
    raiseAcknowledgedDrill();
    page.open(nurse);
    page.waitForText(".own-alarm", "Clinic: Acknowledged");
    page.waitForText(".own-alarm", "drill");

    Runnable resume = nurse.pause();
    page.holdUntil(BELL, () -> page.listTexts(".own-alarm").toString().contains("Sending"));
    page.holdUntil(BELL, () -> page.listTexts("#toast").toString().contains("Sending"));
    resume.run();

    page.waitForText(".sent-alarms", "Waiting");
    page.tapButtons("action.back");
    page.waitForText(".own-alarm", "Clinic: Waiting");
    assertThat(nurse.listField(Route.LIST_OUTBOX, "text")).containsExactly("drill", "I need help.");
    String id = nurse.execute(Route.LIST_OUTBOX).at("/1/id").asText();
    nurse.execute(Route.CANCEL_MESSAGE, "id", id);
    page.waitForText(".own-alarm", "Clinic: Cancelled");
    nurse.execute(Route.DELETE_MESSAGE, "id", id);
    page.waitForAbsence(".own-alarm");
  }

  @Test
  void failedAttemptOutlastsTheReleaseOfTheFingerAndAReload() throws Exception {
    raiseAcknowledgedDrill();
    nurse.execute(Route.SET_ALARM_RECIPIENTS, "names", List.of());
    page.open(nurse);

    page.holdUntil(BELL, this::isDialogPastItsTapGuard);

    assertDialogStaysOpen();
    page.tapButtons("action.close", "action.back");
    page.waitForText(".own-alarm", "Not sent");
    page.reload();
    page.waitForText(".own-alarm", "Not sent");
  }

  @Test
  void failureOutlastsTheReleaseOfTheSpaceKey() throws Exception {
    page.open(nurse);
    nurse.close();
    page.waitForText("#connection", "not running");
    page.runScript("document.querySelector(arguments[0]).focus()", BELL);

    dispatchSpace("keyDown", false);
    page.waitUntil("the dialog", this::isDialogPastItsTapGuard);
    dispatchSpace("keyDown", true);
    dispatchSpace("keyUp", false);

    assertDialogStaysOpen();
    page.waitForText("dialog", "No alarm was sent. Driftpost is not running. Start it");
  }

  @Test
  void expiredAlarmStaysOnBothScreens() throws Exception {
    nurse.execute(Route.RAISE_ALARM, "text", "help");
    nurse.execute(Route.SET_CLOCK, "time", Instant.now().plus(Duration.ofHours(73)).toString());

    page.open(nurse);

    page.waitForText(".own-alarm", "Expired, not delivered");
    page.tapButtons("alarm.title");
    page.waitForText(".sent-alarms", "Expired, not delivered");
    assertThat(nurse.getCommands().run("alarm", "list")).contains("help");
  }

  @Test
  void firstScreenShowsTheCopyThatHasComeFurthest() throws Exception {
    TestPhone guard = startContact(nurse, "Guard");
    nurse.execute(Route.SET_ALARM_RECIPIENTS, "names", List.of("Clinic", "Guard"));
    nurse.execute(Route.RAISE_ALARM, "text", "help");
    nurse.meet(guard);
    nurse.execute(Route.SET_CLOCK, "time", Instant.now().plus(Duration.ofHours(73)).toString());

    page.open(nurse);

    page.waitForText(".own-alarm", "Guard: Delivered");
  }

  @Test
  void resultNamesWhoGetsTheAlarmWhoWaitsAndWhoDoesNot() throws Exception {
    nurse.invite("Driver");
    startContact(nurse, "Guard");
    nurse.execute(Route.SET_ALARM_RECIPIENTS, "names", List.of("Clinic", "Driver", "Guard"));
    nurse.execute(Route.REMOVE_CONTACT, "name", "Guard");
    startContact(nurse, "Guard");
    page.open(nurse);

    holdBellUntil("dialog");

    page.waitForText("dialog", "The alarm to Clinic leaves");
    page.waitForText("dialog", "No alarm can go to Driver now. It is saved");
    page.waitForText("dialog", "No alarm was sent to Guard");
    assertThat(nurse.listField(Route.LIST_OUTBOX, "to")).containsExactly("Clinic", "Driver");
  }

  @Test
  void removedRecipientRaisesAWarningUntilAnotherIsChosen() throws Exception {
    startContact(nurse, "Driver");
    page.openChat(nurse, "Clinic");
    page.tap(".chat-title", "");
    page.tapButtons("contact.remove");
    page.waitForText("dialog", "Your alarm goes to Clinic");
    page.tapButtons("remove.submit", "warning.alarm_recipient_unreachable", "alarm.recipients");
    page.waitForText("[data-key='alarm.unreachable']", "Removed");

    nurse.execute(Route.SET_ALARM_RECIPIENTS, "names", List.of("Driver"));

    page.waitForText("[data-key='alarm.recipients']", "Driver");
    assertThat(nurse.listField(Route.GET_STATUS, "code"))
        .doesNotContain("alarm_recipient_unreachable");
  }

  @Test
  void alarmBeyondTheDailyLimitSaysThatItIsOrdinary() throws Exception {
    for (int index = 0; index < 12; index++) {
      nurse.execute(Route.RAISE_ALARM, "text", "help " + index);
    }
    page.open(nurse);

    holdBellUntil("dialog");

    page.waitForText("dialog", "The one to Clinic travels as an ordinary message");
  }

  @Test
  void textThatIsTooLongReturnsWithItsPosition() throws Exception {
    String text = "qzx".repeat(150);
    page.open(nurse);

    submitAlarm(text, "(27.7172 N, 85.3240 W)");

    page.waitForText("dialog .error", "No alarm was sent. The text is too long");
    page.waitForTexts("dialog input", text, "(27.7172 N, 85.3240 W)");
    page.type("alarm_text", "fell");
    page.tapButtons("alarm.raise.submit");
    page.waitForText(".sent-alarms", "Waiting");
    JsonNode alarm = nurse.execute(Route.LIST_OUTBOX).get(0);
    assertThat(alarm.path("latitude").asDouble()).isEqualTo(27.7172);
    assertThat(alarm.path("longitude").asDouble()).isEqualTo(-85.324);
  }

  @Test
  void doubtfulPositionIsLeftOutAndHoldsNothingUp() throws Exception {
    TestPhone worker = startEnrolledPhone("Worker");
    worker.connectTo(startEnrolledPhone("Office"));
    worker.execute(Route.SET_ALARM_RECIPIENTS, "names", List.of("Office"));
    page.open(worker);

    submitAlarm("fell", "near the ford");

    page.waitForText("dialog", "The alarm has no position. Type two numbers");
    page.tapButtons("alarm.correct_position");
    page.type("coordinates", "84, 28");
    page.tapButtons("alarm.raise.submit");
    page.waitForText("dialog", "The alarm has no position. That place is far outside");
    assertThat(worker.listField(Route.LIST_OUTBOX, "latitude")).containsExactly("null", "null");
    page.tapButtons("alarm.keep_position");
    page.waitForText("#toast", "leaves with the next phone");
    assertThat(worker.listField(Route.LIST_OUTBOX, "latitude")).endsWith("84.0");
  }

  @Test
  void manyOpenAlarmsShowTheirCountAndTheNewestFirst() throws Exception {
    for (String text : createNumberedTexts(8)) {
      nurse.execute(Route.RAISE_ALARM, "text", text);
      nurse.meet(clinic);
    }

    page.open(clinic);

    page.waitForText(".alarm-count", "8 alarms");
    assertThat(page.listTexts("#alarms .text")).startsWith("<7>", "<6>");
    assertThat(page.getBrowser().getTitle()).contains("Alarm");
  }

  @Test
  void deletionSaysThatItSilencesAndATapThroughItsDialogAcknowledges() throws Exception {
    nurse.execute(Route.RAISE_ALARM, "text", "help");
    nurse.meet(clinic);
    page.openChat(clinic, "Nurse");
    page.tap(".incoming .text", "help");
    page.tapButtons("message.delete");
    page.waitForText("dialog", "silences an alarm");
    page.waitUntil("the dialog", this::isDialogPastItsTapGuard);

    page.tapThroughBackdrop("#alarms button");

    page.waitForText(".alarm .meta", "Acknowledged");
  }

  @Test
  void erasureCannotBeCancelledOnceItIsRequested() throws Exception {
    page.open(nurse);
    page.tapButtons("menu.title", "menu.wipe");
    // The request never ends, as at a hung daemon.
    page.runScript("window.fetch = () => new Promise(() => {})");

    page.tapButtons("wipe.submit");

    page.waitForScript("document.querySelector(\"[data-key='action.cancel']\").disabled");
  }

  @Test
  void commandListsMoreOpenAlarmsThanOneResponseHas() throws Exception {
    int count = 1001;
    nurse.run(
        node -> {
          Messenger messenger = node.getMessenger();
          messenger.runBatch(
              () -> {
                for (String text : createNumberedTexts(count)) {
                  messenger.sendAlarm(
                      "Clinic", text.getBytes(UTF_8), 3600, null, Alarm.WITHOUT_POSITION);
                }
              });
        });
    page.waitUntil(
        "all alarms",
        () -> {
          nurse.meet(clinic);
          return clinic.getUnreadCount() == count;
        });

    JsonNode newest = clinic.execute(Route.LIST_ALARMS, "limit", 1);

    assertThat(newest.path("received")).hasSize(1);
    assertThat(newest.path("received_count").asInt()).isEqualTo(count);
    assertThat(clinic.getCommands().listField("id", "alarm", "list"))
        .hasSize(count)
        .doesNotHaveDuplicates();
    assertThat(nurse.getCommands().tryRun("alarm", "list").err()).contains("1 earlier sent alarms");
  }

  private void raiseAcknowledgedDrill() throws IOException {
    nurse.execute(Route.RAISE_ALARM, "text", "drill");
    nurse.meet(clinic);
    String id = clinic.execute(Route.LIST_ALARMS).at("/received/0/id").asText();
    clinic.execute(Route.ACKNOWLEDGE_ALARM, "id", id);
    nurse.meet(clinic);
  }

  private void submitAlarm(String text, String position) throws Exception {
    page.tapButtons("alarm.title", "alarm.raise.title");
    page.type("alarm_text", text);
    page.type("coordinates", position);
    page.tapButtons("alarm.raise.submit");
  }

  private void holdBellUntil(String selector) throws Exception {
    page.holdUntil(BELL, () -> !page.listTexts(selector).isEmpty());
  }

  /** A dialog ignores taps for its first 500 ms, which would hide the effect of a release. */
  private boolean isDialogPastItsTapGuard() {
    return (Boolean)
        page.runScript(
            """
            const dialog = document.querySelector('dialog');
            if (!dialog) return false;
            window.firstDialog ??= dialog;
            dialog.seenMillis ??= performance.now();
            return performance.now() - dialog.seenMillis > 600;""");
  }

  private void assertDialogStaysOpen() throws Exception {
    page.runScript("firstDialog.seenMillis = null");
    page.waitUntil("a dialog", this::isDialogPastItsTapGuard);
    assertThat(page.runScript("return firstDialog.isConnected")).isEqualTo(true);
  }

  private void dispatchSpace(String type, boolean isRepeat) {
    page.getBrowser()
        .executeCdpCommand(
            "Input.dispatchKeyEvent",
            Map.of(
                "type",
                type,
                "key",
                " ",
                "code",
                "Space",
                "windowsVirtualKeyCode",
                32,
                "autoRepeat",
                isRepeat));
  }
}
