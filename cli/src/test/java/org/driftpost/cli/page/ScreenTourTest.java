package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.host.api.Route;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.OutputType;

/**
 * Visits every screen in every language, and checks that its text is translated and fits. With
 * {@code -Dpage.screenshots=true} it saves each in target/screenshots; en-chat.png is
 * docs/chat.png.
 */
class ScreenTourTest extends PageFixture {
  private static final String FAULTS_SCRIPT =
      """
      const isClipped = (element) => element.scrollWidth > element.clientWidth + 1;
      const clipped = [...document.querySelectorAll('html, .page, .history, dialog, button, p')].filter(isClipped);
      const isSmall = ({ offsetHeight }) => offsetHeight > 0 && offsetHeight < 44;
      const small = [...document.querySelectorAll('button:not(.meta), .choice')].filter(isSmall);
      const placeholders = document.body.innerText.match(/undefined|null|NaN|\\[object|[{}]/g) || [];
      return [...clipped, ...small].map((element) => element.outerHTML).concat(placeholders);
      """;

  private static final String SITA = "सीता गुरुङ";

  private String language;

  @ParameterizedTest
  @CsvSource({
    "en, English, Add contact",
    "ne, नेपाली, सम्पर्क थप्नुहोस्",
    "es, Español, Agregar contacto"
  })
  void everyScreenFitsASmallPhone(String code, String languageName, String addLabel)
      throws Exception {
    language = code;
    TestPhone nurse = startEnrolledPhone("Nurse");
    page.open(nurse);
    page.tapButtons("menu.language");
    page.tap(".choice", languageName);
    page.runScript("window.isBeforeReload = true");
    page.tapButtons("language.submit");
    page.waitForScript("!window.isBeforeReload");
    page.waitForTexts("#home > .primary", addLabel);
    checkScreen("carry-question");
    page.tapButtons("carry.yes");
    page.waitForAbsence(".summary .notice");
    checkScreen("welcome");

    visitDeviceScreens();
    visitAddScreens();
    TestPhone clinic = startEnrolledPhone("District clinic");
    TestPhone sita = startEnrolledPhone(SITA);
    createConversations(nurse, clinic, sita);
    visitChatScreens();
    visitGroupScreens();
    visitAlarmScreens(nurse, clinic);
    visitFaultScreens(nurse, clinic);
  }

  private void visitAlarmScreens(TestPhone nurse, TestPhone clinic) throws Exception {
    page.tapButtons("alarm.title", "alarm.recipients");
    page.tap(".choice", "Vaccination");
    checkScreen("alarm-recipients");
    page.tapButtons("rename.submit", "alarm.raise.title");
    page.type("coordinates", "28.01, 84.02");
    checkScreen("alarm-raise");
    page.tapButtons("alarm.raise.submit");
    page.waitForText(".sent-alarms", "Vaccination");
    checkScreen("alarm");
    leaveScreens(1);
    clinic
        .getCommands()
        .run("send", "Nurse", "Landslide at the bridge", "--alarm", "--position=28,84");
    clinic.meet(nurse);
    page.waitForText("#alarms", "Landslide");
    checkScreen("alarm-received");
    page.openChat("District clinic");
    checkScreen("chat-alarm");
    page.tapButtons("alarm.acknowledge");
    page.waitForAbsence("#alarms article");
    leaveScreens(1);
    String id = nurse.execute(Route.LIST_ALARMS).at("/sent/0/id").asText();
    nurse.execute(Route.DELETE_MESSAGE, "id", id);
    page.waitForAbsence(".own-alarm");
  }

  private void visitGroupScreens() throws Exception {
    page.tapButtons("add.title", "group.title");
    page.tap(".choice", "District clinic");
    page.tap(".choice", SITA);
    checkScreen("group-members");
    page.tapButtons("action.next");
    page.type("name", "Vaccination");
    checkScreen("group-name");
    page.tapButtons("group.submit");
    page.sendText("We start at 9.");
    checkScreen("chat-group");
    page.tap(".text", "We start");
    page.waitForText(".recipients", SITA);
    checkScreen("recipients");
    leaveScreens(1);
    page.tap(".chat-title", "");
    checkScreen("group");
    leaveScreens(2);
  }

  private void visitFaultScreens(TestPhone nurse, TestPhone clinic) throws Exception {
    nurse.connectTo(startEnrolledPhone("Driver"));
    nurse.execute(Route.REPLACE_CONTACT, "name", "Driver");
    page.openChat("Driver");
    page.tap(".chat-title", "");
    visitScreens("report.title");
    leaveScreens(2);
    nurse.connectTo(startEnrolledPhone("Porter"));
    nurse.execute(Route.REMOVE_CONTACT, "name", "Porter");
    page.tapButtons("menu.title", "blocked.title");
    page.tap("#screen .name", "Porter");
    checkScreen("unblock");
    leaveScreens(3);
    clinic.execute(Route.REPLACE_CONTACT, "name", SITA);
    clinic.execute(Route.REPORT_REPLACEMENT, "replaced", SITA, "recipient", "Nurse");
    clinic.meet(nurse);
    page.openChat(SITA);
    page.waitForText("#screen .notice", "");
    checkScreen("chat-replaced");
    visitScreens("keep_phone.submit");
    leaveScreens(1);

    nurse.close();
    page.waitForText("#connection", "");
    checkScreen("outage");
    nurse.getCommands().resetClockToEpoch();
    nurse.start();
    page.tap(".summary .warnings button", "");
    checkScreen("warnings");
    visitScreens("clock.title");
  }

  private void visitDeviceScreens() throws Exception {
    enterScreen("menu.title");
    visitScreens(
        "menu.language",
        "retention.title",
        "blocked.title",
        "backup.title",
        "help.title",
        "menu.wipe");
    enterScreen("enrollment.title");
    page.tapButtons("colleague.title");
    page.waitForText(".qr-code", "");
    checkScreen("colleague");
    leaveScreens(2);
    page.tapButtons("travel.title");
    enterScreen("position.title");
    visitScreens("coordinates.title");
    leaveScreens(1);
    enterScreen("trip.title");
    page.tap("#screen .name", "Sikles");
    checkScreen("duration");
    page.tapButtons("duration.submit");
    page.waitForText("[data-key='trip.end']", "");
    checkScreen("travel");
    leaveScreens(2);
  }

  private void visitAddScreens() throws Exception {
    enterScreen("add.title");
    visitScreens("accept.title");
    enterScreen("invite.title");
    page.type("name", "Juma");
    page.tapButtons("invite.submit");
    page.waitForText(".qr-code", "");
    checkScreen("invitation");
    leaveScreens(1);
    page.sendText("Call me when you can.");
    checkScreen("chat-invited");
    leaveScreens(1);
  }

  private void createConversations(TestPhone nurse, TestPhone clinic, TestPhone sita)
      throws Exception {
    clinic.connectTo(sita);
    nurse.connectTo(clinic);
    nurse.connectTo(sita);
    clinic.connectTo(startEnrolledPhone("José García"));
    clinic.execute(Route.INTRODUCE_CONTACTS, "first", "Nurse", "second", "José García");
    nurse.execute(Route.SEND_MESSAGE, "to", SITA, "text", "भोलि आउनुहोस्।", "ttl_seconds", 1);
    clinic.deliver(nurse, "The road to the east villages is open again.");
    nurse.deliver(clinic, "Good. Please send 20 doses of measles vaccine with the next driver.");
    nurse.execute(Route.MARK_READ, "contact", "District clinic", "all", true);
    clinic.deliver(nurse, "They leave at 7 tomorrow, in the blue cool box.");
    nurse.send("District clinic", "Thank you. I will meet the truck at the school.");
    page.waitUntil(
        "the expiry", () -> nurse.listField(Route.LIST_OUTBOX, "state").contains("unconfirmed"));
    String missingId = sita.send("Nurse", "पहिलो");
    sita.meet(clinic);
    sita.execute(Route.DELETE_MESSAGE, "id", missingId);
    sita.deliver(nurse, "नमस्ते दिदी, आज स्वास्थ्य चौकी खुला छ?");
    page.waitForText(".preview", "नमस्ते");
  }

  private void visitChatScreens() throws Exception {
    checkScreen("list");
    page.openChat("José García");
    checkScreen("chat-introduced");
    visitScreens("introduction.submit");
    leaveScreens(1);
    page.openChat(SITA);
    page.waitForText(".failed", "");
    checkScreen("chat-expired");
    leaveScreens(1);

    page.openChat("District clinic");
    page.type("text", "We also need syringes");
    page.waitForText(".text", "school");
    checkScreen("chat");
    page.tapButtons("composer.urgent");
    checkScreen("chat-urgent");
    page.tap(".text", "school");
    checkScreen("message");
    enterScreen("message.delete");
    leaveScreens(1);
    page.tap(".chat-title", "");
    checkScreen("contact");
    visitScreens(
        "rename.title", "introduce.title", "contact.replace", "contact.clear", "contact.remove");
    leaveScreens(2);
  }

  private void enterScreen(String key) throws Exception {
    page.waitForText("button[data-key='" + key + "']", "");
    // A dialog's button replaces that dialog, and any other adds a history entry.
    page.runScript(
        "window.previousDialog = document.querySelector('dialog');"
            + " window.expectedDepth = history.state.depth + (previousDialog ? 0 : 1)");
    page.tapButtons(key);
    page.waitForScript("!previousDialog?.isConnected && history.state.depth === expectedDepth");
    checkScreen(key);
  }

  private void visitScreens(String... keys) throws Exception {
    for (String key : keys) {
      enterScreen(key);
      leaveScreens(1);
    }
  }

  private void leaveScreens(int count) throws Exception {
    for (int index = 0; index < count; index++) {
      page.runScript("window.expectedDepth = history.state.depth - 1");
      page.pressBack();
      page.waitForScript("history.state.depth === expectedDepth");
    }
  }

  private void checkScreen(String name) throws Exception {
    assertThat((List<?>) page.runScript(FAULTS_SCRIPT)).as(name).isEmpty();
    if (Boolean.getBoolean("page.screenshots")) {
      Path directory = Files.createDirectories(Path.of("target", "screenshots"));
      Files.write(
          directory.resolve(language + "-" + name + ".png"),
          page.getBrowser().getScreenshotAs(OutputType.BYTES));
    }
  }
}
