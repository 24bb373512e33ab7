package org.driftpost.replay.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.driftpost.operator.map.VillageMap;

/** Colors the villages of a map by the share of their messages that arrive. */
public final class DeliveryColors {
  private record Band(double minShare, String styleClass, String label) {}

  private static final List<Band> BANDS =
      List.of(
          new Band(0.95, "band-95", "95% or more"),
          new Band(0.85, "band-85", "85–95%"),
          new Band(0.7, "band-70", "70–85%"),
          new Band(0.5, "band-50", "50–70%"),
          new Band(0, "band-0", "under 50%"));

  private DeliveryColors() {}

  /** Renders {@code map} with entries like those of {@code delivery_by_village}. */
  public static String renderMap(VillageMap map, Iterable<JsonNode> villages) {
    BANDS.forEach(band -> map.addLegend(band.styleClass, band.label));
    for (JsonNode village : villages) {
      JsonNode share = village.path("within_ttl");
      String name = village.path("village").asText();
      BANDS.stream()
          .filter(band -> share.asDouble(-1) >= band.minShare)
          .findFirst()
          .ifPresent(band -> map.markVillage(name, band.styleClass, Figures.formatPercent(share)));
    }
    return map.renderHtml();
  }
}
