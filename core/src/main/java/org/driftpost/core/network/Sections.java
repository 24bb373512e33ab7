package org.driftpost.core.network;

import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The signed part of a network file after its header: tagged sections, of which a reader skips the
 * unknown ones, and an update keeps them. See docs/protocol/network-file.md.
 */
final class Sections {
  static final int KEYS = 1;
  static final int DESIGN = 2;
  static final int ORIGIN = 3;
  static final int ZONES = 4;
  static final int SETTINGS = 5;
  static final int REVOCATIONS = 6;
  static final int KEY_SCHEDULE = 7;
  static final int NAMES = 8;
  static final int GATEWAYS = 9;
  static final int EDITIONS = 10;
  static final int RELAY_EDITION = 11;
  static final int SITE_IDS = 12;
  static final int MOVED_HOMES = 13;
  static final int OPERATOR_RECORD = 14;
  static final int TEXT_TABLES = 15;
  static final int OFFICES = 16;
  static final int HUBS = 17;
  static final int GATEWAY_KEYS = 18;
  static final int APP_RELEASE = 19;
  static final int OFFICE_THEFTS = 21;
  static final int OFFICE_ZONE = 32;

  /** A phone rebuilds a relay's edition, so the tag alone says whether that has a section. */
  private static final int FIRST_RELAY_TAG = 32;

  private static final int RELAY_TAG_LIMIT = 64;

  private final SortedMap<Integer, byte[]> contents = new TreeMap<>();

  static Sections decode(FieldReader reader) {
    Sections sections = new Sections();
    while (reader.hasRemaining()) {
      int tag = reader.readUnsigned("section tag", Integer.MAX_VALUE);
      if (sections.contents.put(tag, reader.readLengthPrefixed()) != null) {
        throw reader.createError("section " + tag + " is repeated");
      }
    }
    return sections;
  }

  FieldWriter encode(FieldWriter writer) {
    contents.forEach((tag, content) -> writer.writeUnsigned(tag).writeLengthPrefixed(content));
    return writer;
  }

  /** An absent section reads as an empty one. */
  FieldReader open(int tag) {
    return new FieldReader("network file section " + tag, contents.getOrDefault(tag, new byte[0]));
  }

  /** Omits an empty section, except one that the files of release 0.1.0 have. */
  void put(int tag, FieldWriter writer) {
    byte[] content = writer.toByteArray();
    if (content.length > 0 || tag <= REVOCATIONS) {
      contents.put(tag, content);
    }
  }

  /** Returns the sections that this release does not write. */
  Sections copyUnknown() {
    Sections unknown = new Sections();
    unknown.contents.putAll(contents.tailMap(OPERATOR_RECORD + 1));
    unknown.contents.remove(OFFICES);
    unknown.contents.remove(OFFICE_THEFTS);
    unknown.contents.remove(HUBS);
    unknown.contents.remove(GATEWAY_KEYS);
    unknown.contents.remove(OFFICE_ZONE);
    return unknown;
  }

  /** Returns the sections of the {@linkplain RelayEditions edition} for {@code generation}. */
  Sections toRelayEdition(KeyGeneration generation) {
    Sections edition = new Sections();
    edition.contents.putAll(contents.headMap(EDITIONS));
    edition.contents.putAll(contents.subMap(FIRST_RELAY_TAG, RELAY_TAG_LIMIT));
    edition.put(REVOCATIONS, new FieldWriter());
    edition.put(KEY_SCHEDULE, generation.removeRecords().encode(new FieldWriter()));
    edition.put(RELAY_EDITION, new FieldWriter().writeUnsigned(0));
    return edition;
  }
}
