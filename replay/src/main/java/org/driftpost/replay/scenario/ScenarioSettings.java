package org.driftpost.replay.scenario;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.operator.table.TableReader;

/** The content of scenario.toml. Only messages created in [from, to) are measured. */
public record ScenarioSettings(
    String name,
    int durationSeconds,
    int messageTtlSeconds,
    int measureFromSeconds,
    int measureToSeconds,
    Map<LinkType, LinkSettings> links) {
  public static final String FILE_NAME = "scenario.toml";

  /** The largest time in a scenario, about 31 years: a time plus a lifetime still fits an int. */
  public static final int MAX_SECONDS = 1_000_000_000;

  /** Returns the settings of {@code type}, which every encounter that a reader returns has. */
  public LinkSettings getLink(LinkType type) {
    return Objects.requireNonNull(links.get(type));
  }

  public boolean isMeasured(int createdSeconds) {
    return createdSeconds >= measureFromSeconds && createdSeconds < measureToSeconds;
  }

  ScenarioSettings withLink(LinkType type, LinkSettings link) {
    Map<LinkType, LinkSettings> changed = new EnumMap<>(LinkType.class);
    changed.putAll(links);
    changed.put(type, link);
    return new ScenarioSettings(
        name,
        durationSeconds,
        messageTtlSeconds,
        measureFromSeconds,
        measureToSeconds,
        Collections.unmodifiableMap(changed));
  }

  static ScenarioSettings load(Path file) {
    JsonNode root;
    try (Reader reader = TableReader.openText(file)) {
      root = new TomlMapper().readTree(reader);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " line " + e.getLocation().getLineNr();
      throw new MalformedDataException(file + line + ": " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<LinkType, LinkSettings> links = new EnumMap<>(LinkType.class);
    for (LinkType type : LinkType.LOCAL_TYPES) {
      String table = "links." + type.name().toLowerCase(Locale.ROOT);
      if (!find(root, table).isMissingNode()) {
        links.put(type, readLink(file, root, table, LinkKind.valueOf(type.name())));
      }
    }
    int measureFromSeconds = getInt(file, root, "measure_from_s", 0, MAX_SECONDS);
    return new ScenarioSettings(
        root.path("name").asText("unnamed"),
        getInt(file, root, "duration_s", 1, MAX_SECONDS),
        getInt(file, root, "message_ttl_s", 1, Envelope.MAX_TTL_SECONDS),
        measureFromSeconds,
        getInt(file, root, "measure_to_s", measureFromSeconds, MAX_SECONDS),
        Collections.unmodifiableMap(links));
  }

  private static LinkSettings readLink(Path file, JsonNode root, String table, LinkKind kind) {
    double setupMinSeconds = getOptionalNumber(file, root, table + ".setup_min_s", 3_600, 0);
    LinkSettings link =
        new LinkSettings(
            kind,
            getInt(file, root, table + ".bytes_per_s", 1, Integer.MAX_VALUE),
            getInt(file, root, table + ".mtu_bytes", 64, 65_535),
            getInt(file, root, table + ".packet_overhead_bytes", 0, 65_535),
            getNumber(file, root, table + ".loss", 0, 1),
            setupMinSeconds,
            getOptionalNumber(file, root, table + ".setup_max_s", 3_600, setupMinSeconds),
            1,
            getOptionalNumber(file, root, table + ".duty_cycle", 1, 1),
            getOptionalNumber(file, root, table + ".beacon_interval_s", 3_600, 0),
            (int) getOptionalNumber(file, root, table + ".beacon_bytes", 65_535, 0));
    if (link.setupMaxSeconds() < setupMinSeconds) {
      throw new MalformedDataException(
          file + ": " + table + ".setup_max_s is below setup_min_s, " + setupMinSeconds);
    }
    if (link.dutyCycle() <= link.computeBeaconShare()) {
      throw new MalformedDataException(
          "%s: %s.duty_cycle must be above the beacons' share of the time, %s, but is %s"
              .formatted(file, table, link.computeBeaconShare(), link.dutyCycle()));
    }
    return link;
  }

  private static double getOptionalNumber(
      Path file, JsonNode root, String key, int maximum, double defaultValue) {
    return find(root, key).isMissingNode() ? defaultValue : getNumber(file, root, key, 0, maximum);
  }

  private static JsonNode find(JsonNode root, String key) {
    return root.at("/" + key.replace('.', '/'));
  }

  private static int getInt(Path file, JsonNode root, String key, int minimum, int maximum) {
    double value = getNumber(file, root, key, minimum, maximum);
    if (value != Math.rint(value)) {
      throw new MalformedDataException(file + ": " + key + " must be an integer, but is " + value);
    }
    return (int) value;
  }

  private static double getNumber(Path file, JsonNode root, String key, int minimum, int maximum) {
    JsonNode value = find(root, key);
    if (value.isNumber() && value.asDouble() >= minimum && value.asDouble() <= maximum) {
      return value.asDouble();
    }
    throw new MalformedDataException(
        "%s: %s must be a number from %s to %s, but is %s"
            .formatted(file, key, minimum, maximum, value.isMissingNode() ? "missing" : value));
  }
}
