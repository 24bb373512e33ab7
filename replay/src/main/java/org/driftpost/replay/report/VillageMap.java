package org.driftpost.replay.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** Draws the entries of {@code delivery_by_village} as circles, by position, size and delivery. */
public final class VillageMap {
  private static final int MARGIN = 36;
  private static final int MAX_HEIGHT = 520;
  private static final int MAX_LABEL_COUNT = 8;
  private static final int LABEL_CHARACTER_WIDTH = 7;

  private record ColorBand(double minShare, String color, String label) {}

  /** From ColorBrewer's RdYlBu, which readers with color blindness can tell apart. */
  private static final List<ColorBand> BANDS =
      List.of(
          new ColorBand(0.95, "#2c7bb6", "95% or more"),
          new ColorBand(0.85, "#abd9e9", "85–95%"),
          new ColorBand(0.7, "#ffffbf", "70–85%"),
          new ColorBand(0.5, "#fdae61", "50–70%"),
          new ColorBand(0, "#d7191c", "under 50%"));

  private final List<JsonNode> villages;
  private final DoubleSummaryStatistics xRange;
  private final DoubleSummaryStatistics yRange;
  private final double pixelsPerMetre;
  private final int height;
  private final double meanPhoneCount;
  private final StringBuilder routes = new StringBuilder();

  /** {@code entries} has the worst village first, and is not empty. */
  public VillageMap(JsonNode entries) {
    villages = entries.valueStream().toList();
    meanPhoneCount =
        villages.stream().mapToInt(village -> village.path("phones").asInt()).average().orElse(1);
    xRange =
        villages.stream()
            .mapToDouble(village -> village.path("x_m").asDouble())
            .summaryStatistics();
    yRange =
        villages.stream()
            .mapToDouble(village -> village.path("y_m").asDouble())
            .summaryStatistics();
    double heightMetres = Math.max(1_000, yRange.getMax() - yRange.getMin());
    pixelsPerMetre =
        Math.min(
            (SvgPlot.WIDTH - 2.0 * MARGIN) / Math.max(1_000, xRange.getMax() - xRange.getMin()),
            (MAX_HEIGHT - 2.0 * MARGIN) / heightMetres);
    height = (int) (heightMetres * pixelsPerMetre) + 2 * MARGIN + 16;
  }

  /** Adds a line between two objects that have {@code x_m} and {@code y_m}. */
  public void addRoute(JsonNode from, JsonNode to, boolean highlighted) {
    routes.append(
        SvgPlot.format(
            "<path d='M%.1f %.1fL%.1f %.1f' stroke='%s' stroke-width='%d'/>",
            toX(from),
            toY(from),
            toX(to),
            toY(to),
            highlighted ? "#222" : "#ccc",
            highlighted ? 3 : 1));
  }

  public String render() {
    StringBuilder svg =
        SvgPlot.openSvg("Delivery by village", height)
            .insert("<svg".length(), " class='map'")
            .append(routes);

    // The worst are drawn last, and so are never covered.
    for (int index = villages.size() - 1; index >= 0; index--) {
      JsonNode village = villages.get(index);

      svg.append(
          SvgPlot.format(
              "<circle cx='%.1f' cy='%.1f' r='%.1f' fill='%s' stroke='#555' stroke-width='.6'><title>%s: %s</title></circle>",
              toX(village),
              toY(village),
              getRadius(village),
              findBand(village).color(),
              HtmlPage.escape(village.path("village").asText()),
              Figures.formatPercent(village.path("within_ttl"))));
    }
    appendLabels(svg);
    double barMetres = Math.pow(10, Math.floor(Math.log10(SvgPlot.WIDTH / 3.0 / pixelsPerMetre)));
    svg.append(
        SvgPlot.format(
            "<path d='M8 %dh%.1f' stroke='#222' stroke-width='2'/>",
            height - 8, barMetres * pixelsPerMetre));
    svg.append(
        SvgPlot.drawText(
            14 + barMetres * pixelsPerMetre,
            height - 4,
            "start",
            barMetres < 1_000 ? (int) barMetres + " m" : (int) barMetres / 1_000 + " km"));
    svg.append("</svg><p class='legend'>");
    BANDS.forEach(
        band ->
            svg.append(
                "<span style='border-color:" + band.color() + "'>" + band.label() + "</span> "));
    return svg + "</p>";
  }

  /** Names the worst villages, except where a name would cover an earlier one. */
  private void appendLabels(StringBuilder svg) {
    List<JsonNode> labelled = new ArrayList<>();
    for (JsonNode village : villages.subList(0, Math.min(MAX_LABEL_COUNT, villages.size()))) {
      if (labelled.stream()
          .noneMatch(
              other ->
                  Math.abs(toY(other) - toY(village)) < 14
                      && Math.abs(toX(other) - toX(village))
                          < getHalfWidth(other) + getHalfWidth(village))) {
        labelled.add(village);
        double x =
            Math.max(
                getHalfWidth(village),
                Math.min(SvgPlot.WIDTH - getHalfWidth(village), toX(village)));
        svg.append(
            SvgPlot.drawText(
                x,
                toY(village) - getRadius(village) - 3,
                "middle",
                village.path("village").asText()));
      }
    }
  }

  private double getRadius(JsonNode village) {
    double factor = Math.sqrt(village.path("phones").asInt() / meanPhoneCount);
    return Math.min(10, 80 / Math.sqrt(villages.size())) * Math.max(0.5, Math.min(2, factor));
  }

  private static double getHalfWidth(JsonNode village) {
    return village.path("village").asText().length() * LABEL_CHARACTER_WIDTH / 2.0;
  }

  private static ColorBand findBand(JsonNode village) {
    return BANDS.stream()
        .filter(band -> village.path("within_ttl").asDouble() >= band.minShare())
        .findFirst()
        .orElseThrow();
  }

  private double toX(JsonNode point) {
    return SvgPlot.WIDTH / 2.0
        + (point.path("x_m").asDouble() - (xRange.getMin() + xRange.getMax()) / 2) * pixelsPerMetre;
  }

  private double toY(JsonNode point) {
    return MARGIN + (yRange.getMax() - point.path("y_m").asDouble()) * pixelsPerMetre;
  }
}
