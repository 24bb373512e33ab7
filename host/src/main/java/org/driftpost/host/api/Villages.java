package org.driftpost.host.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Village;
import org.jspecify.annotations.Nullable;

/** Converts between zones and the village names by which workers know them. */
final class Villages {
  private static final int MAX_SUGGESTION_COUNT = 5;
  // Only Latin-style accents: the vowel signs of other scripts distinguish names.
  private static final Pattern IGNORED = Pattern.compile("[\\u0300-\\u036f\\s\\p{Z}\\p{P}]");

  private Villages() {}

  /** Returns the names of the zone's villages, or null if it has none. */
  static @Nullable String formatZone(NetworkFile network, int zone) {
    String names =
        joinNames(network.getVillages().stream().filter(village -> village.zone() == zone));
    return names.isEmpty() ? null : names;
  }

  /** Finds a village by its name. Letter case, accents and spaces matter only to break a tie. */
  static Village findVillage(NetworkFile network, String name) {
    String key = foldName(name);
    List<Village> matches = new ArrayList<>(network.getVillages());
    matches.removeIf(village -> !foldName(village.name()).equals(key));
    if (matches.stream().anyMatch(village -> village.name().equals(name))) {
      matches.removeIf(village -> !village.name().equals(name));
    }
    if (matches.stream().map(Village::zone).distinct().count() == 1) {
      return matches.get(0);
    }
    throw new RefusedException("unknown_village", describeMismatch(network, name, matches));
  }

  static ObjectNode toJson(NetworkFile network, Village village) {
    return Json.createObject()
        .put("name", village.name())
        .put("zone", village.zone())
        .put("latitude", network.getProjection().toLatitude(village.position()))
        .put("longitude", network.getProjection().toLongitude(village.position()));
  }

  private static String describeMismatch(NetworkFile network, String name, List<Village> matches) {
    if (network.getVillages().isEmpty()) {
      return "the network file has no village names; give a zone number";
    }
    if (!matches.isEmpty()) {
      return matches.stream()
          .map(village -> village.name() + " (zone " + village.zone() + ")")
          .collect(Collectors.joining(", ", "'" + name + "' can mean ", "; give the zone number"));
    }
    String key = foldName(name);
    String prefix = key.substring(0, Math.min(3, key.length()));
    String similar =
        joinNames(
            network.getVillages().stream()
                .filter(village -> foldName(village.name()).contains(prefix))
                .limit(MAX_SUGGESTION_COUNT));
    String hint = similar.isEmpty() ? "" : "; similar names: " + similar;
    return "there is no village named '" + name + "'" + hint;
  }

  private static String joinNames(Stream<Village> villages) {
    return villages.map(Village::name).collect(Collectors.joining(", "));
  }

  private static String foldName(String name) {
    String decomposed = Normalizer.normalize(name, Normalizer.Form.NFKD);
    return IGNORED.matcher(decomposed).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
