package org.driftpost.operator.map;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** Builds a page without outside resources. Arguments are text unless named html. */
public final class HtmlPage {
  private final StringBuilder html = new StringBuilder();
  private String closingTags = "</div>";

  /** Starts the page with {@code title} and the opening {@code sentences}. */
  public HtmlPage(String title, List<String> sentences) {
    html.append(renderHeader(title)).append("<style>" + readResource("page.css") + "</style>");
    html.append("<h1>" + escape(title) + "</h1>");
    sentences.forEach(sentence -> html.append("<p class='lead'>" + escape(sentence) + "</p>"));
    html.append("<div class='grid'>");
  }

  /** Returns the start of every page with {@code title}. */
  static String renderHeader(String title) {
    return "<!DOCTYPE html><html lang='en'><meta charset='utf-8'>"
        + "<meta name='viewport' content='width=device-width,initial-scale=1'><title>"
        + escape(title)
        + "</title>";
  }

  public void addSection(String title, String note, String contentHtml) {
    appendSection("<section>", title, note, contentHtml);
  }

  public void addWideSection(String title, String note, String contentHtml) {
    appendSection("<section class='wide'>", title, note, contentHtml);
  }

  /** Puts all later sections under a collapsed heading. Called at most once. */
  public void startDetails(String heading) {
    html.append("</div><details><summary>" + escape(heading) + "</summary><div class='grid'>");
    closingTags = "</div></details>";
  }

  /** Adds a wide table of left-aligned text. The first of {@code rows} is the header. */
  public void addTextTable(String title, List<List<String>> rows, int visibleCount) {
    String table = createLongTable(rows.get(0), rows.subList(1, rows.size()), visibleCount);
    appendSection("<section class='wide text'>", title, "", table);
  }

  public String render() {
    return html + closingTags + "</html>\n";
  }

  public static String createTable(List<String> header, List<List<String>> rows) {
    StringBuilder table = new StringBuilder("<table><tr>");
    header.forEach(cell -> table.append("<th>").append(escape(cell)));
    for (List<String> row : rows) {
      table.append("<tr>");
      row.forEach(cell -> table.append("<td>").append(escape(cell)));
    }
    return table + "</table>";
  }

  /** Returns a table of the first {@code visibleCount} rows, with the others collapsed below it. */
  public static String createLongTable(
      List<String> header, List<List<String>> rows, int visibleCount) {
    if (rows.size() <= visibleCount) {
      return createTable(header, rows);
    }
    return createTable(header, rows.subList(0, visibleCount))
        + "<details><summary>The other "
        + (rows.size() - visibleCount)
        + "</summary>"
        + createTable(header, rows.subList(visibleCount, rows.size()))
        + "</details>";
  }

  public static String escape(String text) {
    return text.replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;")
        .replace("'", "&#39;")
        .replace("\"", "&quot;");
  }

  static String readResource(String name) {
    try (InputStream input = Objects.requireNonNull(HtmlPage.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void appendSection(String tag, String title, String note, String contentHtml) {
    html.append(tag + "<h2>" + escape(title) + "</h2><p>" + escape(note) + "</p>");
    html.append(contentHtml).append("</section>\n");
  }
}
