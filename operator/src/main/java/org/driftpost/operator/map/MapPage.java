package org.driftpost.operator.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.operator.plan.RelayLayout;

/** A self-contained HTML page with the network's map, search and zoom. All arguments are text. */
public final class MapPage {
  /** How a relay is drawn: a class of map.css, and a remark for its tooltip. */
  record Mark(String styleClass, String remark) {}

  private final String title;
  private final RelayLayout layout;
  private final NetworkFile network;
  private final Map<String, Mark> marks = new HashMap<>();
  private final StringBuilder introduction = new StringBuilder();
  private final StringBuilder legend = new StringBuilder();
  private final StringBuilder tables = new StringBuilder();

  public MapPage(String title, RelayLayout layout, NetworkFile network) {
    this.title = title;
    this.layout = layout;
    this.network = network;
  }

  public void addParagraph(String text) {
    introduction.append("<p>").append(escapeHtml(text)).append("</p>\n");
  }

  public void addLegend(String styleClass, String text) {
    legend.append("<span class='" + styleClass + "'>").append(escapeHtml(text)).append("</span>\n");
  }

  public void markRelay(String name, String styleClass, String remark) {
    marks.put(name, new Mark(styleClass, remark));
  }

  /** The first of {@code rows} is the header. A cell with a relay's name links to the map. */
  public MapPage addTable(String heading, List<List<String>> rows) {
    tables.append("<h2>").append(escapeHtml(heading)).append("</h2>\n<table>\n");
    for (int index = 0; index < rows.size(); index++) {
      tables.append("<tr>");
      for (String cell : rows.get(index)) {
        tables.append(index == 0 ? "<th>" : "<td>").append(escapeHtml(cell));
      }
      tables.append('\n');
    }
    tables.append("</table>\n");
    return this;
  }

  public String renderHtml() {
    return readResource("map.html")
        .formatted(
            escapeHtml(title),
            readResource("map.css"),
            introduction,
            legend,
            ZoneDrawing.drawSvg(layout, network, marks),
            tables,
            readResource("map.js"));
  }

  /** Escapes text for an element's content. It is not enough for an attribute. */
  static String escapeHtml(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
  }

  private static String readResource(String name) {
    try (InputStream input = Objects.requireNonNull(MapPage.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
