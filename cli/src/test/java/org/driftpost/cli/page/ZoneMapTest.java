package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.driftpost.cli.node.TestNode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;

/** The operator's zones.html. */
class ZoneMapTest {
  private final ChromeDriver browser = TestBrowser.getBrowser();

  /** The sizes stand for fonts with other metrics, since a machine may have only one family. */
  @ParameterizedTest
  @ValueSource(strings = {"", "13px serif", "13px monospace", "9px sans-serif", "bold 22px serif"})
  void labelsDoNotOverlapAndSearchZoomsToAVillage(String font, @TempDir Path root)
      throws IOException {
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
    Path page = root.resolve("net/zones.html");
    String style = "svg .label text { font: " + font + " }</style>";
    Files.writeString(page, Files.readString(page).replace("</style>", style));
    browser.get(page.toUri().toString());

    assertThat(checkLabelsDoNotOverlap()).isBetween(5, 299);
    String fullScale = browser.findElement(By.id("scale")).getAttribute("style");

    browser.findElement(By.id("search")).sendKeys("pena 287");

    assertThat(browser.findElement(By.cssSelector(".label.selected")).getText())
        .startsWith("<b>Peña 287");
    assertThat(browser.findElement(By.id("scale")).getAttribute("style")).isNotEqualTo(fullScale);
    checkLabelsDoNotOverlap();

    browser.findElement(By.id("search")).sendKeys("x");

    assertThat(browser.findElements(By.cssSelector(".label.selected"))).isEmpty();
    assertThat(browser.findElement(By.tagName("summary")).getText()).matches("The other \\d+");
  }

  @ParameterizedTest
  @ValueSource(strings = {"São João", "Sao Joao"})
  void searchPrefersTheNameWithTheSameAccents(String name, @TempDir Path root) throws IOException {
    String rows = "name,latitude,longitude,workers\nSao Joao,0,0,200\nSão João,0,0.1,100\n";
    Path spreadsheet = Files.writeString(root.resolve("relays.csv"), rows);
    TestNode.execute("network", "create", spreadsheet.toString(), "--out=" + root.resolve("net"));
    browser.get(root.resolve("net/zones.html").toUri().toString());

    browser.findElement(By.id("search")).sendKeys(name);

    assertThat(browser.findElement(By.cssSelector(".label.selected")).getText()).startsWith(name);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "Lodz; Łódź",
        "n'djili; N’Djili",
        "St. Mary’s; St. Mary's",
        "for; Ford Bridge",
        "bri; Ford Bridge"
      })
  void searchFindsTheExpectedVillageAndShowsIt(
      String query, String expectedName, @TempDir Path root) throws IOException {
    String rows =
        """
        name,latitude,longitude,workers
        Stafford,0,0,900
        Cambridge,0.1,0,800
        Ford Bridge,0,0.1,100
        Łódź,0,0.2,100
        N’Djili,0.1,0.1,100
        St. Mary's,0.1,0.2,100
        """;
    Path spreadsheet = Files.writeString(root.resolve("relays.csv"), rows);
    TestNode.execute("network", "create", spreadsheet.toString(), "--out=" + root.resolve("net"));
    browser.get(root.resolve("net/zones.html").toUri().toString());
    browser.executeScript(
        "document.querySelector('h1').style.marginTop = '100vh'; document.getElementById('search').scrollIntoView(false)");

    browser.findElement(By.id("search")).sendKeys(query);

    WebElement label = browser.findElement(By.cssSelector(".label.selected"));
    assertThat(label.getText()).startsWith(expectedName);
    assertThat(
            browser.executeScript(
                "return arguments[0].getBoundingClientRect().bottom < innerHeight", label))
        .isEqualTo(true);
  }

  /** Returns the number of visible labels. */
  private int checkLabelsDoNotOverlap() {
    List<Rectangle> labels =
        browser.findElements(By.cssSelector(".label:not(.hidden) text")).stream()
            .map(WebElement::getRect)
            .toList();
    for (Rectangle label : labels) {
      assertThat(labels).filteredOn(other -> doOverlap(label, other)).hasSize(1);
    }
    return labels.size();
  }

  private static boolean doOverlap(Rectangle first, Rectangle second) {
    return first.x < second.x + second.width
        && second.x < first.x + first.width
        && first.y < second.y + second.height
        && second.y < first.y + first.height;
  }
}
