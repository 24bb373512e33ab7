package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.driftpost.cli.node.TestNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;

/** The operator's zones.html, with 300 villages. */
class ZoneMapTest {
  private final ChromeDriver browser = TestBrowser.getBrowser();

  @Test
  void labelsDoNotOverlapAndSearchZoomsToAVillage(@TempDir Path root) throws IOException {
    String rows =
        IntStream.range(0, 300)
            .mapToObj(
                i ->
                    "<b>Peña "
                        + i
                        + ","
                        + 0.05 * (i % 20)
                        + ","
                        + 0.05 * Math.floorDiv(i, 20)
                        + ",100")
            .collect(Collectors.joining("\n", "name,latitude,longitude,workers\n", ""));
    Path spreadsheet = Files.writeString(root.resolve("relays.csv"), rows);
    TestNode.execute("network", "create", spreadsheet.toString(), "--out=" + root.resolve("net"));
    browser.get(root.resolve("net/zones.html").toUri().toString());

    List<Rectangle> labels =
        browser.findElements(By.cssSelector(".label:not(.hidden) text")).stream()
            .map(WebElement::getRect)
            .toList();
    assertThat(labels).hasSizeBetween(10, 299);
    for (Rectangle label : labels) {
      assertThat(labels).filteredOn(other -> doOverlap(label, other)).hasSize(1);
    }
    String fullScale = browser.findElement(By.id("scale")).getAttribute("style");

    browser.findElement(By.id("search")).sendKeys("pena 287");

    assertThat(browser.findElement(By.cssSelector(".label.selected")).getText())
        .startsWith("<b>Peña 287");
    assertThat(browser.findElement(By.id("scale")).getAttribute("style")).isNotEqualTo(fullScale);
  }

  private static boolean doOverlap(Rectangle first, Rectangle second) {
    return first.x < second.x + second.width
        && second.x < first.x + first.width
        && first.y < second.y + second.height
        && second.y < first.y + first.height;
  }
}
