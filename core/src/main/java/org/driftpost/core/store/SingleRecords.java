package org.driftpost.core.store;

/** Access by type to the records of which a store has at most one. */
public final class SingleRecords {
  private SingleRecords() {}

  /** Returns the ID of the record of {@code type}, or -1. */
  public static int findId(RecordStore records, RecordType type) {
    int[] recordId = {-1};
    records.forEach(type, (id, buffer, offset, length) -> recordId[0] = id);
    return recordId[0];
  }

  /** Stages {@code body} as the record of {@code type}. A full store refuses it. */
  public static void put(RecordStore records, RecordType type, byte[] body) {
    int id = findId(records, type);
    if (id < 0) {
      records.insert(type, body, 0, body.length, 0);
    } else {
      records.replace(id, body);
    }
  }

  /** Stages the removal of the record of {@code type}, if there is one. */
  public static void remove(RecordStore records, RecordType type) {
    int id = findId(records, type);
    if (id >= 0) {
      records.remove(id);
    }
  }
}
