package org.driftpost.core.extension;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.encounter.Extension;

/** Carries records between the two sides of an extension. */
final class ExtensionPump {
  private ExtensionPump() {}

  /**
   * Runs until both are silent or {@code server} has sent its limit; returns the client's records.
   */
  static List<byte[]> exchangeRecords(Extension client, Extension server, int serverRecordLimit) {
    List<byte[]> clientRecords = new ArrayList<>();
    for (int sentCount = 0; sentCount < serverRecordLimit; sentCount++) {
      for (byte[] record = client.pollRecord(); record != null; record = client.pollRecord()) {
        clientRecords.add(record);
        server.handleRecord(record, 0, record.length);
      }
      byte[] record = server.pollRecord();
      if (record == null) {
        break;
      }
      client.handleRecord(record, 0, record.length);
    }
    return clientRecords;
  }
}
