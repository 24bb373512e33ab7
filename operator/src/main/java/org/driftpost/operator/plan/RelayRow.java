package org.driftpost.operator.plan;

import java.text.Normalizer;
import java.util.Locale;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Projection;

/** One relay of the operator's spreadsheet. {@code adjoining} maps relay names to trips a day. */
public record RelayRow(
    String name, double latitude, double longitude, int workers, Map<String, Integer> adjoining) {

  /** Returns the form in which names are compared: without letter case or repeated spaces. */
  public static String toNameKey(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC)
        .strip()
        .replaceAll("\\s+", " ")
        .toLowerCase(Locale.ROOT);
  }

  public static boolean isSameName(String first, String second) {
    return toNameKey(first).equals(toNameKey(second));
  }

  public Position project(Projection projection) {
    return projection.toPosition(latitude, longitude);
  }
}
