package org.driftpost.cli.page;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.File;
import java.util.Map;
import java.util.stream.Stream;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium with a small phone's screen. One instance serves all tests of a JVM. */
final class TestBrowser {
  private static ChromeDriver browser;

  private TestBrowser() {}

  /** Skips the calling test if Chromium is not installed, or fails it if {@code CI} is true. */
  static synchronized ChromeDriver getBrowser() {
    if (browser == null) {
      browser = startBrowser();
      Runtime.getRuntime().addShutdownHook(new Thread(browser::quit));
    }
    return browser;
  }

  private static ChromeDriver startBrowser() {
    File chromium = findOnPath("chromium");
    File driver = findOnPath("chromedriver");
    if (chromium == null || driver == null) {
      String message = "chromium or chromedriver is not on PATH";
      return Boolean.parseBoolean(System.getenv("CI")) ? fail(message) : abort(message);
    }
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium)
            .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run")
            .addArguments("--disable-background-networking", "--disable-component-update")
            .addArguments("--disable-sync", "--disable-dev-shm-usage", "--accept-lang=en");
    options.setCapability("goog:loggingPrefs", Map.of("browser", "SEVERE"));
    options.setExperimentalOption(
        "mobileEmulation",
        Map.of(
            "deviceMetrics", Map.of("width", 360, "height", 640, "pixelRatio", 2, "touch", false)));
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder().usingDriverExecutable(driver).build(), options);
  }

  private static File findOnPath(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElse(null);
  }
}
