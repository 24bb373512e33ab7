package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;

/** The page as the Android app runs it: over the bridge, with the app's own operations. */
class AppBridgeTest extends PageFixture {
  @Test
  void readyUpdateIsOfferedOnTheFirstScreen() throws Exception {
    try (MockApp app = new MockApp(page, startPhone("Nurse"))) {
      app.setResponse("/app/status", "{\"warnings\":[{\"code\":\"update_ready\"}]}");
      app.open("");

      page.tap(".summary .warnings button", "A new version is ready");
      page.tapButtons("update.install");

      assertThat(app.waitForRequest("/app/update")).isEqualTo("{}");
    }
  }

  @Test
  void pageScansChatsAndSharesWithoutHttpRequests() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startPhone("Clinic");
    try (MockApp app = new MockApp(page, nurse)) {
      app.setResponse(
          "/app/scan", Json.createObject().put("text", clinic.invite("Nurse")).toString());
      app.open("");
      page.tapButtons("add.title", "accept.title", "code.scan");
      page.waitForText("[name=code]", "driftpost:");
      page.type("name", "Clinic");
      page.tapButtons("accept.submit");
      page.sendText("Hello");
      nurse.meet(clinic);
      clinic.deliver(nurse, "Welcome");
      app.publishChange();
      page.waitForTexts(".text", "Hello", "Welcome");

      page.pressBack();
      page.tapButtons("add.title", "invite.title");
      page.type("name", "Driver");
      page.tapButtons("invite.submit", "code.share");
      assertThat(app.waitForRequest("/app/share")).contains("driftpost:");
      assertThat(
              page.runScript(
                  "return performance.getEntries().some(({ name }) => name.includes('/v1/'))"))
          .isEqualTo(false);
    }
  }

  @Test
  void notificationOpensAChatAboveTheListInTheAppsLanguage() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic").deliver(nurse, "Hola");
    try (MockApp app = new MockApp(page, nurse)) {
      app.setResponse("/app/status", "{\"warnings\":[{\"code\":\"bluetooth_off\"}]}");
      app.open("?language=es#/chat/" + nurse.listField(Route.LIST_CONTACTS, "contact_id").get(0));
      page.waitForTexts(".text", "Hola");
      page.tapButtons("action.back");
      page.tap(".summary button", "El Bluetooth está apagado");
      page.tapButtons("menu.app");
      app.waitForRequest("/app/settings");

      page.pressBack();
      page.tapButtons("menu.title", "travel.title", "position.title", "position.locate");
      app.waitForRequest("/app/locate");
      page.waitForTexts("h1", "Viajes");
      page.pressBack();
      page.tapButtons("menu.wipe", "wipe.submit");
      app.waitForRequest("/app/wipe");
    }
  }

  @Test
  void villageCanBeChosenWithoutSatellites() throws Exception {
    TestPhone nurse = startEnrolledPhone("Nurse");
    try (MockApp app = new MockApp(page, nurse)) {
      app.open("");
      page.tapButtons("menu.title", "travel.title", "position.title");
      page.tap("#screen .name", "Sikles");
      page.waitForText("[data-key='position.title']", "Sikles");
      page.tap("label", "stays in one place");
      page.waitUntil(
          "the end of the stationary state",
          () -> !nurse.execute(Route.GET_STATUS).at("/settings/stationary").asBoolean());
    }
  }
}
