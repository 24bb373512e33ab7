package org.driftpost.core.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The signed part of a network file after its header: tagged sections, of which a reader skips the
 * unknown ones. See docs/protocol/network-file.md.
 */
record NetworkContent(
    NetworkKeys keys,
    Design design,
    Projection projection,
    ZoneMap zoneMap,
    SortedMap<String, Double> settings,
    SortedSet<Integer> revokedCertificates,
    KeySchedule keySchedule,
    SortedMap<Integer, byte[]> editions,
    boolean relayEdition) {
  private static final int KEYS_TAG = 1;
  private static final int DESIGN_TAG = 2;
  private static final int ORIGIN_TAG = 3;
  private static final int ZONES_TAG = 4;
  private static final int SETTINGS_TAG = 5;
  private static final int REVOCATIONS_TAG = 6;
  private static final int KEY_SCHEDULE_TAG = 7;
  private static final int NAMES_TAG = 8;
  private static final int GATEWAYS_TAG = 9;
  private static final int EDITIONS_TAG = 10;
  private static final int RELAY_EDITION_TAG = 11;

  /** Returns the content of the {@linkplain RelayEditions edition} for {@code generation}. */
  NetworkContent toRelayEdition(KeyGeneration generation) {
    KeySchedule schedule = new KeySchedule(Collections.singletonList(generation.removeRecords()));
    return new NetworkContent(
        keys,
        design,
        projection,
        zoneMap,
        settings,
        new TreeSet<>(),
        schedule,
        new TreeMap<>(),
        true);
  }

  void encode(FieldWriter writer) {
    FieldWriter origin =
        new FieldWriter()
            .writeSigned(projection.latitudeMicrodegrees())
            .writeSigned(projection.longitudeMicrodegrees());
    FieldWriter overrides = new FieldWriter();
    settings.forEach(
        (name, value) ->
            overrides
                .writeLengthPrefixed(name.getBytes(UTF_8))
                .writeBytes(ByteBuffer.allocate(Double.BYTES).putDouble(value).array()));
    FieldWriter revocations = new FieldWriter();
    revokedCertificates.forEach(revocations::writeUnsigned);

    writer.writeUnsigned(KEYS_TAG).writeLengthPrefixed(keys.encode());
    writer
        .writeUnsigned(DESIGN_TAG)
        .writeLengthPrefixed(new byte[] {(byte) (design == Design.ZONED ? 1 : 0)});
    writer.writeUnsigned(ORIGIN_TAG).writeLengthPrefixed(origin.toByteArray());
    writer.writeUnsigned(ZONES_TAG).writeLengthPrefixed(zoneMap.encode());
    writer.writeUnsigned(SETTINGS_TAG).writeLengthPrefixed(overrides.toByteArray());
    writer.writeUnsigned(REVOCATIONS_TAG).writeLengthPrefixed(revocations.toByteArray());
    writeOptionalSection(writer, KEY_SCHEDULE_TAG, keySchedule.encode());
    writeOptionalSection(writer, NAMES_TAG, zoneMap.encodeNames());
    writeOptionalSection(writer, GATEWAYS_TAG, zoneMap.encodeGateways());
    if (!editions.isEmpty()) {
      writeOptionalSection(
          writer, EDITIONS_TAG, new FieldWriter().writeMap(editions).toByteArray());
    }
    writeOptionalSection(writer, RELAY_EDITION_TAG, new byte[relayEdition ? 1 : 0]);
  }

  private static void writeOptionalSection(FieldWriter writer, int tag, byte[] content) {
    if (content.length > 0) {
      writer.writeUnsigned(tag).writeLengthPrefixed(content);
    }
  }

  static NetworkContent decode(FieldReader reader) {
    Map<Integer, byte[]> sections = new HashMap<>();
    while (reader.getRemainingBytes() > 0) {
      int tag = reader.readUnsigned("section tag", Integer.MAX_VALUE);
      if (sections.put(tag, reader.readLengthPrefixed()) != null) {
        throw reader.createError("section " + tag + " is repeated");
      }
    }
    FieldReader origin = openSection(sections, ORIGIN_TAG);
    return new NetworkContent(
        NetworkKeys.decode(openSection(sections, KEYS_TAG)),
        openSection(sections, DESIGN_TAG).readUnsigned("design", 1) == 1
            ? Design.ZONED
            : Design.BASELINE,
        new Projection(
            origin.readSigned("latitude", 0, 90_000_000),
            origin.readSigned("longitude", 0, 180_000_000)),
        ZoneMap.decode(
            openSection(sections, ZONES_TAG),
            openSection(sections, NAMES_TAG),
            openSection(sections, GATEWAYS_TAG)),
        decodeSettings(openSection(sections, SETTINGS_TAG)),
        decodeRevocations(openSection(sections, REVOCATIONS_TAG)),
        KeySchedule.decode(openSection(sections, KEY_SCHEDULE_TAG)),
        sections.containsKey(EDITIONS_TAG)
            ? openSection(sections, EDITIONS_TAG).readMap("generation")
            : new TreeMap<>(),
        sections.containsKey(RELAY_EDITION_TAG));
  }

  /** An absent section reads as an empty one. */
  private static FieldReader openSection(Map<Integer, byte[]> sections, int tag) {
    return new FieldReader("network file section " + tag, sections.getOrDefault(tag, new byte[0]));
  }

  private static SortedMap<String, Double> decodeSettings(FieldReader reader) {
    SortedMap<String, Double> settings = new TreeMap<>();
    while (reader.getRemainingBytes() > 0) {
      String name = new String(reader.readLengthPrefixed(), UTF_8);
      double value = ByteBuffer.wrap(reader.readBytes(Double.BYTES)).getDouble();
      if (Double.isNaN(value)) {
        throw reader.createError("a setting's value is NaN");
      }
      settings.put(name, value);
    }
    return settings;
  }

  private static SortedSet<Integer> decodeRevocations(FieldReader reader) {
    SortedSet<Integer> numbers = new TreeSet<>();
    while (reader.getRemainingBytes() > 0) {
      numbers.add(reader.readUnsigned("certificate number", Integer.MAX_VALUE));
    }
    return numbers;
  }
}
