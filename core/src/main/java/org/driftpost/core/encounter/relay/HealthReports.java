package org.driftpost.core.encounter.relay;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.CopyReceiver;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.policy.RelayReports;
import org.driftpost.core.policy.Selection;

/** Hands out a blind relay's own envelopes, which it has no key to put in a block. */
final class HealthReports {
  private final CopyStore copies;
  private final CopyReceiver receiver;

  HealthReports(CopyStore copies, CopyReceiver receiver) {
    this.copies = copies;
    this.receiver = receiver;
  }

  /** Returns a record for each envelope that the next phone gets. */
  List<byte[]> createRecords() {
    List<byte[]> records = new ArrayList<>();
    Selection selection = RelayReports.take(copies, BlockFormat.MAX_REPORT_COUNT);
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    for (int position = 0; position < selection.getSize(); position++) {
      int slot = selection.findSlot(position);
      byte[] record = new byte[1 + index.getLength(slot)];
      record[0] = RecordKind.REPORT;
      if (copies.read(index, slot, record, 1) > 0) {
        receiver.markSent(index, slot);
        records.add(record);
      }
    }
    return records;
  }
}
