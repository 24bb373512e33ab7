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
import org.driftpost.operator.table.TextFiles;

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

  public ScenarioSettings {
    links = Collections.unmodifiableMap(links);
  }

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
        name, durationSeconds, messageTtlSeconds, measureFromSeconds, measureToSeconds, changed);
  }

  static ScenarioSettings load(Path file) {
    JsonNode root;
    try (Reader reader = TextFiles.openText(file)) {
      root = new TomlMapper().readTree(reader);
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : " line " + e.getLocation().getLineNr();
      throw new MalformedDataException(file + line + ": " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<LinkType, LinkSettings> links = new EnumMap<>(LinkType.class);
    for (LinkType type : LinkType.LOCAL_TYPES) {
      String name = type.name().toLowerCase(Locale.ROOT);
      if (root.path("links").has(name)) {
        TomlTable table = new TomlTable(file + ": links." + name + ".", root.at("/links/" + name));
        links.put(type, table.readLink(LinkKind.valueOf(type.name())));
      }
    }
    TomlTable table = new TomlTable(file + ": ", root);
    int measureFromSeconds = table.getInt("measure_from_s", 0, MAX_SECONDS);
    return new ScenarioSettings(
        root.path("name").asText("unnamed"),
        table.getInt("duration_s", 1, MAX_SECONDS),
        table.getInt("message_ttl_s", 1, Envelope.MAX_TTL_SECONDS),
        measureFromSeconds,
        table.getInt("measure_to_s", measureFromSeconds, MAX_SECONDS),
        links);
  }

  /** {@code location} precedes a key of the table in an error message. */
  private record TomlTable(String location, JsonNode values) {
    LinkSettings readLink(LinkKind kind) {
      double setupMinSeconds = getOptionalNumber("setup_min_s", 3_600, 0);
      LinkSettings link =
          new LinkSettings(
              kind,
              getInt("bytes_per_s", 1, Integer.MAX_VALUE),
              getInt("mtu_bytes", 64, 65_535),
              getInt("packet_overhead_bytes", 0, 65_535),
              getNumber("loss", 0, 1),
              setupMinSeconds,
              getOptionalNumber("setup_max_s", 3_600, setupMinSeconds),
              1,
              getOptionalNumber("duty_cycle", 1, 1),
              getOptionalNumber("beacon_interval_s", 3_600, 0),
              (int) getOptionalNumber("beacon_bytes", 65_535, 0));
      if (link.setupMaxSeconds() < setupMinSeconds) {
        throw new MalformedDataException(
            location + "setup_max_s is below setup_min_s, " + setupMinSeconds);
      }
      if (link.dutyCycle() <= link.computeBeaconShare()) {
        String expected = "above the beacons' share of the time, " + link.computeBeaconShare();
        throw createError("duty_cycle", expected, link.dutyCycle());
      }
      return link;
    }

    double getOptionalNumber(String key, int maximum, double defaultValue) {
      return values.has(key) ? getNumber(key, 0, maximum) : defaultValue;
    }

    int getInt(String key, int minimum, int maximum) {
      double value = getNumber(key, minimum, maximum);
      if (value != Math.rint(value)) {
        throw createError(key, "an integer", value);
      }
      return (int) value;
    }

    double getNumber(String key, int minimum, int maximum) {
      JsonNode value = values.path(key);
      if (value.isNumber() && value.asDouble() >= minimum && value.asDouble() <= maximum) {
        return value.asDouble();
      }
      String expected = "a number from " + minimum + " to " + maximum;
      throw createError(key, expected, value.isMissingNode() ? "missing" : value);
    }

    MalformedDataException createError(String key, String expected, Object actual) {
      return new MalformedDataException(
          location + key + " must be " + expected + ", but is " + actual);
    }
  }
}
