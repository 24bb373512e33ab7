package org.driftpost.cli.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.Test;

/** The page across reloads, and while its daemon hangs, stops or restarts. */
class OutageTest extends PageFixture {
  @Test
  void pageDraftAndReadMarksSurviveReloadAndRestart() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic").deliver(nurse, "The road is open.");
    page.openChat(nurse, "Clinic");
    assertThat(page.getBrowser().getCurrentUrl()).doesNotContainPattern("[0-9a-f]{64}");
    page.waitUntil("the read mark", () -> nurse.getUnreadCount() == 0);
    page.type("text", "We need");
    page.reload();
    // The field is read-only until the draft's key has loaded, which needs the daemon.
    page.waitForTexts("[name=text]:read-write", "We need");

    nurse.close();
    page.waitForText("#connection", "not running");
    page.type("text", "We need syringes");
    nurse.start();
    page.waitForAbsence("#connection");
    page.pressBack();
    page.waitForTexts(".preview", "Draft: We need syringes");
    assertThat(page.listTexts(".badge")).isEmpty();
    assertThat(nurse.getCommands().runJson("receive"))
        .as("the page takes nothing from receive")
        .hasSize(1);
  }

  @Test
  void sendToPausedDaemonIsShownAndArrivesOnce() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    TestPhone clinic = startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
    Runnable resume = nurse.pause();
    try {
      page.type("text", "20 doses");
      page.tap("#send", "");
      page.waitForText("#connection", "not answering");
      page.pressBack();
      page.openChat("Clinic");
      page.waitForText(".composer .error", "may have been sent already");
      assertThat(page.listTexts("[name=text]:read-only")).containsExactly("20 doses");
      page.runScript("document.querySelector('.composer').requestSubmit()");
    } finally {
      resume.run();
    }
    page.waitForTexts(".outgoing .text", "20 doses");
    page.waitForAbsence("#connection, .composer .error");
    page.waitForTexts("[name=text]", "");
    nurse.meet(clinic);
    assertThat(clinic.listField(Route.LIST_INBOX, "text")).containsExactly("20 doses");

    page.sendText("20 doses");
    page.waitForTexts(".outgoing .text", "20 doses", "20 doses");
  }

  @Test
  void editDuringOutageWithdrawsTheOldText() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
    nurse.close();
    page.waitForText("#connection", "not running");
    page.type("text", "20 doses");
    page.tap("#send", "");
    page.waitForText(".composer .error", "Not sent yet");
    page.type("text", "30 doses");
    page.waitForAbsence(".composer .error");
    page.waitForAbsence("#send:disabled");
    nurse.start();

    page.tap("#send", "");

    page.waitForTexts(".outgoing .text", "30 doses");
    assertThat(nurse.listField(Route.LIST_OUTBOX, "text")).containsExactly("30 doses");
  }

  @Test
  void sendWhoseResponseIsLostArrivesOnce() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
    page.runScript(
        """
        const realFetch = fetch;
        window.sendCount = 0;
        window.fetch = async (url, options) => {
          const response = await realFetch(url, options);
          return url.endsWith('/messages') && ++sendCount === 1 ? Promise.reject(new TypeError()) : response;
        };
        """);
    page.sendText("20 doses");
    page.waitForTexts("[name=text]", "");
    assertThat(page.runScript("return sendCount")).isEqualTo(2L);
    assertThat(nurse.listField(Route.LIST_OUTBOX, "text")).containsExactly("20 doses");
  }

  @Test
  void pageReconnectsAlthoughAnEarlierPortHasBecomeFree() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    int firstPort = URI.create(nurse.getCommands().run("chat")).getPort();
    nurse.close();
    try (ServerSocket unused = new ServerSocket(firstPort, 1, InetAddress.getLoopbackAddress())) {
      nurse.start();
    }
    page.open(nurse);

    nurse.close();
    page.waitForText("#connection", "not running");
    nurse.start();

    page.waitForAbsence("#connection");
  }

  @Test
  void nextOwnerOfThePortGetsNoTokenAndNoText() throws Exception {
    TestPhone nurse = startPhone("Nurse");
    startContact(nurse, "Clinic");
    page.openChat(nurse, "Clinic");
    URI address = URI.create(page.getBrowser().getCurrentUrl());
    nurse.close();
    page.waitForText("#connection", "not running");

    List<String> requests = new CopyOnWriteArrayList<>();
    HttpServer mock =
        HttpServer.create(new InetSocketAddress(address.getHost(), address.getPort()), 0);
    mock.createContext(
        "/",
        exchange -> {
          requests.add(
              exchange.getRequestURI()
                  + " "
                  + exchange.getRequestHeaders().getFirst("Authorization"));
          byte[] body = "{\"run_nonce\":\"00\",\"proof\":\"00\"}".getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    mock.start();
    try {
      page.type("text", "private text");
      page.tap("#send", "");
      page.waitForText("#connection", "not linked");
    } finally {
      mock.stop(0);
    }
    assertThat(requests).containsOnly("/v1/sessions null");
    nurse.start();
    page.waitForTexts(".outgoing .text", "private text");
  }
}
