package org.driftpost.cli.node;

import java.io.File;
import java.util.Map;
import java.util.stream.Stream;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium with a phone-sized screen. */
final class TestBrowser {
  private TestBrowser() {}

  /** Returns null if chromium or chromedriver is not on PATH. */
  static ChromeDriver tryStart() {
    File chromium = findOnPath("chromium");
    File driver = findOnPath("chromedriver");
    if (chromium == null || driver == null) {
      return null;
    }
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(chromium)
            .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run")
            .addArguments("--disable-background-networking", "--disable-component-update")
            .addArguments("--disable-sync", "--disable-dev-shm-usage");
    options.setExperimentalOption(
        "mobileEmulation",
        Map.of("deviceMetrics", Map.of("width", 390, "height", 660, "pixelRatio", 2)));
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
