package org.driftpost.cli.page;

import static org.junit.jupiter.api.Assertions.fail;

import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.RGBLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.awt.image.BufferedImage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import javax.imageio.ImageIO;
import org.openqa.selenium.JavascriptException;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.logging.LogEntry;

/** What a user can do and see on the chat page. Each action waits for its visible target. */
final class TestPage {
  private static final long TIMEOUT_MILLIS = Long.getLong("page.timeoutMillis", 60_000);
  private static final long POLL_INTERVAL_MILLIS = 10;
  // Translations put isolation marks around names.
  private static final String FIND_SCRIPT =
      """
      const getText = (element) => (element.innerText || element.value || '').replace(/[\\u2068\\u2069]/g, '');
      const matches = [...document.querySelectorAll(arguments[0])].filter((element) =>
        element.checkVisibility({ visibilityProperty: true }) && getText(element).includes(arguments[1]));
      """;
  private static final String TARGET_SCRIPT =
      FIND_SCRIPT
          + """
          const scope = document.querySelector('dialog') || document;
          const target = matches.find((element) => scope.contains(element) && !element.disabled && !element.readOnly);
          """;

  private static final String POINT_SCRIPT =
      """
      if (!target) return null;
      target.scrollIntoView({ block: 'nearest' });
      const { left, top, width, height } = target.getBoundingClientRect();
      const point = [left + width / 2, top + height / 2];
      if (!target.contains(document.elementFromPoint(...point))) return null;
      window.isTapPending = true;
      document.removeEventListener('click', window.checkTap, true);
      window.checkTap = (event) => {
        window.lastTapMillis = performance.timeOrigin + event.timeStamp;
        window.isTapPending = !target.contains(event.target);
        if (window.isTapPending) { event.stopPropagation(); event.preventDefault(); }
      };
      document.addEventListener('click', checkTap, { capture: true, once: true });
      return point;
      """;

  private final ChromeDriver browser = TestBrowser.getBrowser();
  private final String firstTabHandle = browser.getWindowHandle();
  private PollAction pollAction = () -> {};

  /** Work that runs before each check of a condition. */
  interface PollAction {
    void run() throws IOException;
  }

  void setPollAction(PollAction action) {
    pollAction = action;
  }

  ChromeDriver getBrowser() {
    return browser;
  }

  void open(TestPhone phone) throws Exception {
    browser.get(phone.getCommands().run("chat"));
    waitForText("#home h1", "Driftpost");
  }

  void openChat(TestPhone phone, String name) throws Exception {
    open(phone);
    openChat(name);
  }

  void openChat(String name) throws Exception {
    tap("#home .name", name);
    waitForText("#screen h1", name);
  }

  /** Opens and selects an empty tab, and returns its handle. */
  String openTab() {
    return browser.switchTo().newWindow(WindowType.TAB).getWindowHandle();
  }

  void selectTab(String handle) {
    browser.switchTo().window(handle);
  }

  void reload() {
    browser.navigate().refresh();
  }

  void pressBack() {
    browser.navigate().back();
  }

  Object runScript(String script, Object... arguments) {
    return browser.executeScript(script, arguments);
  }

  /** Taps the controls whose labels have these translation keys, one after another. */
  void tapButtons(String... keys) throws Exception {
    for (String key : keys) {
      tap("button[data-key='" + key + "']", "");
    }
  }

  /** Taps the first element that matches {@code selector} and contains {@code text}. */
  void tap(String selector, String text) throws Exception {
    waitUntil("a tap on " + selector + " with '" + text + "'", () -> tryTap(selector, text));
  }

  /** Returns whether the tap reached its target. */
  private boolean tryTap(String selector, String text) {
    List<?> point = (List<?>) runScript(TARGET_SCRIPT + POINT_SCRIPT, selector, text);
    if (point == null) {
      return false;
    }
    tapAt(point, Map.of());
    // The layout can change between the two steps, and a tap that misses is discarded.
    return !Boolean.TRUE.equals(runScript("return window.isTapPending"));
  }

  /** Taps whatever is at the viewport's coordinates {@code point}. */
  private void tapAt(List<?> point, Map<String, Object> extraParameters) {
    for (String type : List.of("mousePressed", "mouseReleased")) {
      Map<String, Object> event = new HashMap<>(extraParameters);
      event.putAll(
          Map.of(
              "type",
              type,
              "x",
              point.get(0),
              "y",
              point.get(1),
              "button",
              "left",
              "clickCount",
              1));
      browser.executeCdpCommand("Input.dispatchMouseEvent", event);
    }
  }

  /**
   * Taps {@code selector}, and then {@code secondSelector} with a timestamp that is 150 ms later,
   * as a double tap does if the second element appears under the finger.
   */
  void doubleTap(String selector, String text, String secondSelector) throws Exception {
    tap(selector, text);
    double tapMillis = ((Number) runScript("return window.lastTapMillis")).doubleValue();
    waitForText(secondSelector, "");
    List<?> point = (List<?>) runScript(TARGET_SCRIPT + POINT_SCRIPT, secondSelector, "");
    tapAt(point, Map.of("timestamp", (tapMillis + 150) / 1000));
  }

  /** Taps once where {@code selector} shows behind an open dialog. */
  void tapThroughBackdrop(String selector) {
    String script =
        """
        const { left, top, width, height } = document.querySelector(arguments[0]).getBoundingClientRect();
        return [left + width / 2, top + height / 2];""";
    tapAt((List<?>) runScript(script, selector), Map.of());
  }

  /** Holds a finger on {@code selector} until {@code condition} holds. */
  void holdUntil(String selector, Callable<Boolean> condition) throws Exception {
    waitForText(selector, "");
    List<?> point = (List<?>) runScript(TARGET_SCRIPT + POINT_SCRIPT, selector, "");
    // That check would discard a click that the release causes elsewhere.
    runScript("document.removeEventListener('click', window.checkTap, true)");
    List<?> points = List.of(Map.of("x", point.get(0), "y", point.get(1)));
    browser.executeCdpCommand(
        "Input.dispatchTouchEvent", Map.of("type", "touchStart", "touchPoints", points));
    waitUntil("the effect of a long press on " + selector, condition);
    browser.executeCdpCommand(
        "Input.dispatchTouchEvent", Map.of("type", "touchEnd", "touchPoints", List.of()));
  }

  /** Replaces the text of the field named {@code fieldName}. */
  void type(String fieldName, String text) throws Exception {
    String selector = "[name='" + fieldName + "']";
    String script = TARGET_SCRIPT + "target?.focus(); target?.select(); return Boolean(target);";
    waitUntil("an editable " + selector, () -> (Boolean) runScript(script, selector, ""));
    browser.executeCdpCommand("Input.insertText", Map.of("text", text));
  }

  void sendText(String text) throws Exception {
    type("text", text);
    tap("#send", "");
    waitForText(".outgoing .text", text);
  }

  /** Returns the text of each visible element that matches {@code selector}. */
  List<String> listTexts(String selector) {
    List<?> texts = (List<?>) runScript(FIND_SCRIPT + "return matches.map(getText);", selector, "");
    return texts.stream().map(String::valueOf).toList();
  }

  void waitForText(String selector, String text) throws Exception {
    waitUntil(
        selector + " with '" + text + "'",
        () -> listTexts(selector).stream().anyMatch(shown -> shown.contains(text)));
  }

  /** Waits until the matching elements have exactly these texts. */
  void waitForTexts(String selector, String... texts) throws Exception {
    waitUntil(selector + " = " + List.of(texts), () -> listTexts(selector).equals(List.of(texts)));
  }

  void waitForAbsence(String selector) throws Exception {
    waitForTexts(selector);
  }

  /** Waits until a JavaScript expression is truthy. */
  void waitForScript(String expression) throws Exception {
    waitUntil(expression, () -> (Boolean) runScript("return Boolean(" + expression + ")"));
  }

  void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT_MILLIS * 1_000_000;
    Exception lastFailure = null;
    do {
      try {
        pollAction.run();
        if (condition.call()) {
          return;
        }
      } catch (JavascriptException e) {
        lastFailure = e;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    } while (System.nanoTime() - deadlineNanos < 0);
    fail(
        "expected "
            + description
            + ", but the page shows "
            + listTexts("body").toString().replaceAll("\n+", " | "),
        lastFailure);
  }

  /** Returns the text that a camera reads from the QR code on the screen. */
  String scanQrCode() throws Exception {
    return scanQrCode(".qr-code");
  }

  String scanQrCode(String selector) throws Exception {
    waitForText(selector, "");
    WebElement canvas = (WebElement) runScript(TARGET_SCRIPT + "return target;", selector, "");
    BufferedImage image =
        ImageIO.read(new ByteArrayInputStream(canvas.getScreenshotAs(OutputType.BYTES)));
    int width = image.getWidth();
    int[] pixels = image.getRGB(0, 0, width, image.getHeight(), null, 0, width);
    var bitmap =
        new BinaryBitmap(
            new HybridBinarizer(new RGBLuminanceSource(width, image.getHeight(), pixels)));
    return new QRCodeReader().decode(bitmap, Map.of(DecodeHintType.PURE_BARCODE, true)).getText();
  }

  /** Leaves the page, and returns its script errors. A refusal or an outage is not one. */
  List<String> close() {
    for (String handle : browser.getWindowHandles()) {
      if (!handle.equals(firstTabHandle)) {
        browser.switchTo().window(handle).close();
      }
    }
    selectTab(firstTabHandle);
    runScript("location.protocol === 'http:' && localStorage.clear()");
    browser.get("about:blank");
    // At 50 entries Chromium prunes those that had no tap, such as a later test's first screen.
    browser.executeCdpCommand("Page.resetNavigationHistory", Map.of());
    return browser.manage().logs().get("browser").getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }
}
