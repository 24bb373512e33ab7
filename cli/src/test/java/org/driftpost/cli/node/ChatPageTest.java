package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import javax.imageio.ImageIO;
import org.driftpost.daemon.Daemon;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;

/** Uses the chat page in headless Chromium, on a phone-sized screen. */
class ChatPageTest {
  private static final String MARKUP = "<img src=x onerror=\"document.title='x'\"><b>bold</b>";

  @TempDir Path root;
  private ChromeDriver browser;

  @BeforeEach
  void startBrowser() {
    browser = TestBrowser.tryStart();
    assumeTrue(browser != null, "chromium or chromedriver is not on PATH");
  }

  @AfterEach
  void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void workerInvitesChatsAndSeesStatesAndWarnings() throws Exception {
    TestNode nurse = TestNode.create(root, "nurse");
    TestNode clinic = TestNode.create(root, "clinic");
    try (Daemon nurseDaemon = nurse.startDaemon()) {
      browser.get(nurse.run("chat"));
      waitForText("#warnings", "ad hoc network");
      assertThat(browser.getCurrentUrl()).doesNotContain("#");
      clinic.run("invite", "accept", "nurse", inviteByQrCode("District clinic"));

      try (Daemon unused = clinic.startDaemon(nurseDaemon)) {
        clinic.run("send", "nurse", "The road to the east villages is open again.");
        waitForText("#contacts", "open again");
        findElement("#contacts button").click();
        sendText("Good. Please send 20 doses of measles vaccine with the next driver.");
        waitForText("#messages", "Delivered");
        clinic.run("send", "nurse", "They leave at 7 tomorrow, in the blue cool box.");
        waitForText("#messages", "cool box");
      }
      sendText("Thank you. I will meet the truck at the school.");
      waitForText("#messages", "Queued");
      findElement("#text").sendKeys("We also need syringes");
      // docs/chat.png is a copy of this file.
      Files.write(Path.of("target", "chat.png"), browser.getScreenshotAs(OutputType.BYTES));

      checkByteCounter();
      nurse.run("send", "District clinic", MARKUP);
      waitForText("#messages", MARKUP);
      assertThat(browser.findElements(By.cssSelector("main img, main b"))).isEmpty();
      assertThat(browser.executeScript("return document.body.scrollWidth")).isEqualTo(390L);
      assertThat(nurse.runJson("receive")).as("the page takes nothing from receive").hasSize(2);

      findElement("#open-details").click();
      waitForText("#safety-number", clinic.listField("safety_number", "contact", "list").get(0));
    }
    waitForText("#warnings", "not reachable");

    nurse.resetClockToEpoch();
    try (Daemon unused = nurse.startDaemon()) {
      browser.get(nurse.run("chat"));
      waitForText("#warnings", "clock is untrusted");
    }
  }

  @Test
  void earlierMessagesLoadBackToTheFirst() throws Exception {
    TestNode nurse = TestNode.create(root, "nurse");
    nurse.run("invite", "create", "clinic");
    try (NodeClient client =
        new NodeClient(DataDirectory.find(nurse.directory()), SecretSource.NONE)) {
      for (int index = 0; index < 150; index++) {
        client.execute(
            Route.SEND_MESSAGE,
            Json.createObject().put("to", "clinic").put("text", "<" + index + ">"));
      }
    }
    try (Daemon unused = nurse.startDaemon()) {
      browser.get(nurse.run("chat"));
      waitForText("#contacts", "<149>");
      browser.executeScript("document.querySelector('#contacts button').click()");
      waitForText("#messages", "<50>");
      assertThat(findElement("#messages").getText()).doesNotContain("<49>");
      findElement("#show-earlier").click();
      waitForText("#messages", "<0>");
      assertThat(findElement("#show-earlier").isDisplayed()).isFalse();
    }
  }

  /** Returns the URI that a camera would read from the screen. */
  private String inviteByQrCode(String name) throws Exception {
    findElement("#open-add-contact").click();
    findElement("#new-name").sendKeys(name);
    findElement("#submit-contact").click();
    waitForText("#invitation-uri", "driftpost:");
    byte[] png = findElement("#qr-code").getScreenshotAs(OutputType.BYTES);
    BufferedImage image = ImageIO.read(new ByteArrayInputStream(png));
    int width = image.getWidth();
    int[] pixels = image.getRGB(0, 0, width, image.getHeight(), null, 0, width);
    var source = new RGBLuminanceSource(width, image.getHeight(), pixels);
    var hints = Map.of(DecodeHintType.PURE_BARCODE, true);
    findElement("#invitation .close").click();
    return new QRCodeReader()
        .decode(new BinaryBitmap(new HybridBinarizer(source)), hints)
        .getText();
  }

  private void checkByteCounter() throws Exception {
    findElement("#text").clear();
    findElement("#text").sendKeys("€".repeat(76) + "ab");
    waitForText("#byte-count", "230 / 230");
    assertThat(findElement("#send").isEnabled()).isTrue();
    findElement("#text").sendKeys("c");
    waitForText("#byte-count", "231 / 230");
    assertThat(findElement("#send").isEnabled()).isFalse();
  }

  private void sendText(String text) throws Exception {
    findElement("#text").sendKeys(text);
    findElement("#send").click();
    waitForText("#messages", text);
  }

  private WebElement findElement(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  private void waitForText(String selector, String text) throws Exception {
    TestNode.waitUntil(
        selector + " shows " + text, () -> findElement(selector).getText().contains(text));
  }
}
