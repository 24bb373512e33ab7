package org.driftpost.replay.report;

import java.util.List;

/** Builds a page without scripts or outside resources. Arguments are text unless named html. */
public final class HtmlPage {
  private static final String STYLE =
      """
      body{font:16px/1.45 system-ui,sans-serif;color:#222;max-width:1150px;margin:2em auto;padding:0 1em}
      .grid{display:grid;grid-template-columns:repeat(auto-fit,minmax(min(100%,440px),1fr));gap:.5em 3em}
      section{overflow-x:auto}section.wide{grid-column:1/-1}h2{font-size:1.15em;margin-bottom:.2em}
      p{margin:.2em 0 .7em;color:#555}p.lead{font-size:1.2em;color:#222;max-width:50em}
      svg{width:100%;font-size:12px}summary{cursor:pointer;margin:.8em 0;color:#0072b2}
      svg.map text{paint-order:stroke;stroke:#fff;stroke-width:3px}
      table{border-collapse:collapse;width:100%;font-variant-numeric:tabular-nums;font-size:15px}
      td,th{padding:.25em .5em;text-align:right;border-bottom:1px solid #ddd}
      td:first-child,th:first-child{text-align:left}td+td{white-space:nowrap}
      .legend{text-align:center;font-size:13px}.legend span{border-left:1.2em solid;padding:0 .8em 0 .4em;white-space:nowrap}
      """;

  private final StringBuilder html = new StringBuilder();
  private String closingTags = "</div>";

  /** Starts the page with {@code title} and the opening {@code sentences}. */
  public HtmlPage(String title, List<String> sentences) {
    html.append("<!DOCTYPE html><html lang='en'><meta charset='utf-8'>");
    html.append("<meta name='viewport' content='width=device-width,initial-scale=1'>");
    html.append("<title>" + escape(title) + "</title><style>" + STYLE + "</style>");
    html.append("<h1>" + escape(title) + "</h1>");
    sentences.forEach(sentence -> html.append("<p class='lead'>" + escape(sentence) + "</p>"));
    html.append("<div class='grid'>");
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

  private void appendSection(String tag, String title, String note, String contentHtml) {
    html.append(tag + "<h2>" + escape(title) + "</h2><p>" + escape(note) + "</p>");
    html.append(contentHtml).append("</section>\n");
  }
}
