package org.driftpost.cli.operator;

import java.text.Normalizer;
import java.util.Locale;
import java.util.Map;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.Projection;

/** One box of the operator's spreadsheet. {@code adjoining} maps box names to trips a day. */
record RelayRow(
    String name, double latitude, double longitude, int workers, Map<String, Integer> adjoining) {

  /** Returns the form in which names are compared: without letter case or repeated spaces. */
  static String toNameKey(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFKC)
        .strip()
        .replaceAll("\\s+", " ")
        .toLowerCase(Locale.ROOT);
  }

  Position project(Projection projection) {
    return projection.toPosition(latitude, longitude);
  }
}
