package org.driftpost.replay.report;

import static org.driftpost.operator.map.HtmlPage.escape;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleFunction;

/** Inline SVG plots for report.html. */
final class SvgPlot {
  private static final int WIDTH = 520;
  private static final int HEIGHT = 280;
  private static final int LEFT = 70;
  private static final int RIGHT = WIDTH - 20;
  private static final int TOP = 12;
  private static final int BOTTOM = HEIGHT - 44;
  private static final int TICK_COUNT = 4;

  /** The Okabe-Ito colours, which readers with colour blindness can tell apart. */
  private static final List<String> COLORS = List.of("#222222", "#009e73", "#0072b2", "#d55e00");

  /** A curve with one value for each hour. An unlabelled one is left out of the legend. */
  record Series(String label, JsonNode values, int colorIndex, boolean dashed) {}

  private SvgPlot() {}

  static String drawLines(
      String title,
      List<Series> series,
      String xLabel,
      double yMaximum,
      DoubleFunction<String> yFormat) {
    int hourCount =
        Math.max(1, series.stream().mapToInt(curve -> curve.values.size() - 1).max().orElse(0));
    StringBuilder svg = openSvg(title, HEIGHT);
    for (int tick = 0; tick <= TICK_COUNT; tick++) {
      double y = BOTTOM - (double) (BOTTOM - TOP) * tick / TICK_COUNT;
      svg.append(format("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT));
      svg.append(drawText(LEFT - 6, y + 4, "end", yFormat.apply(yMaximum * tick / TICK_COUNT)));
    }
    int hourStep = hourCount <= 12 ? 1 : 12 * ((hourCount + 95) / 96);
    for (int hour = 0; hour <= hourCount; hour += hourStep) {
      svg.append(drawText(toX(hour, hourCount), BOTTOM + 16, "middle", "" + hour));
    }
    svg.append(drawText((LEFT + RIGHT) / 2.0, HEIGHT - 8, "middle", xLabel));
    StringBuilder legend = new StringBuilder("<p class='legend'>");
    for (Series curve : series) {
      String color = COLORS.get(curve.colorIndex % COLORS.size());
      svg.append(
          format(
              "<polyline fill='none' stroke='%s' %s points='",
              color, curve.dashed ? "stroke-dasharray='4 3'" : "stroke-width='2'"));
      for (int hour = 0; hour < curve.values.size(); hour++) {
        double y = BOTTOM - (BOTTOM - TOP) * curve.values.get(hour).asDouble() / yMaximum;
        svg.append(format("%.1f,%.1f ", toX(hour, hourCount), y));
      }
      svg.append("'/>");
      if (!curve.label.isEmpty()) {
        legend.append(
            format("<span style='border-color:%s'>%s</span> ", color, escape(curve.label)));
      }
    }
    return svg + "</svg>" + legend + "</p>";
  }

  /** Draws one horizontal bar for each byte count of {@code values}. */
  static String drawByteBars(String title, JsonNode values) {
    double maximum =
        Math.max(
            Double.MIN_NORMAL,
            values.valueStream().mapToDouble(JsonNode::asDouble).max().orElse(0));
    StringBuilder svg = openSvg(title, 26 * values.size());
    int y = 0;
    for (Map.Entry<String, JsonNode> bar : values.properties()) {
      double length = 310 * bar.getValue().asDouble() / maximum;
      svg.append(drawText(114, y + 15, "end", Figures.toLabel(bar.getKey())));
      svg.append(
          format(
              "<rect x='120' y='%d' width='%.1f' height='18' fill='%s'/>",
              y + 2, length, COLORS.get(2)));
      String label = Figures.formatBytes(bar.getValue().asDouble());
      svg.append(drawText(126 + length, y + 15, "start", label));
      y += 26;
    }
    return svg + "</svg>";
  }

  private static double toX(int hour, int hourCount) {
    return LEFT + (double) (RIGHT - LEFT) * hour / hourCount;
  }

  private static StringBuilder openSvg(String title, int height) {
    return new StringBuilder(
        format(
            "<svg viewBox='0 0 %d %d' role='img' aria-label='%s'>", WIDTH, height, escape(title)));
  }

  private static String drawText(double x, double y, String anchor, String text) {
    return format("<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>", x, y, anchor, escape(text));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
