package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.replay.adversary.ProbeChannel.ProbeLink;
import org.driftpost.replay.adversary.ProbeChannel.Received;
import org.driftpost.replay.adversary.Site.Listed;

/**
 * Announces envelopes and never replies. A recipient requests on every link, and a decoy does not.
 */
final class FalseAnnouncement {
  private static final int MARGIN_BITS = 12;

  private final List<Listed> envelopes;
  private final LongIntHashMap positionsByEntry = new LongIntHashMap();

  /** Adds the pages to {@code link}. */
  FalseAnnouncement(List<Listed> envelopes, ProbeLink link) {
    this.envelopes = envelopes;
    long[] hashes = envelopes.stream().mapToLong(Listed::name).toArray();
    new AddressPrf(link.deriveSalt(true)).apply(hashes, 0, hashes.length, hashes, 0);
    int valueBits = Page.getValueBits(hashes.length, MARGIN_BITS);
    int[] values = new int[hashes.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = Page.getValue(hashes[i], valueBits);
      positionsByEntry.put(Request.toEntry(i / Page.ENTRY_COUNT, values[i]), i);
    }
    addPages(link, RecordKind.PAGE, values, valueBits);
  }

  static void addPages(ProbeLink link, byte kind, int[] values, int valueBits) {
    int start = 0;
    do {
      int end = Math.min(values.length, start + Page.ENTRY_COUNT);
      link.addRecord(
          new Page(end == values.length, valueBits, Arrays.copyOfRange(values, start, end))
              .encode(kind));
      start = end;
    } while (start < values.length);
  }

  /** Returns the positions of the envelopes that {@code records} request. */
  BitSet findRequested(List<Received> records) {
    BitSet positions = new BitSet(envelopes.size());
    records.stream()
        .filter(record -> record.kind() == RecordKind.REQUEST)
        .flatMapToLong(record -> Arrays.stream(Request.decode(record.getBody()).entries()))
        .filter(positionsByEntry::containsKey)
        .forEach(entry -> positions.set(positionsByEntry.get(entry)));
    return positions;
  }

  static void addEvidence(
      Visit visit, Visit.Evidence kind, List<Listed> envelopes, BitSet positions) {
    positions.stream()
        .mapToObj(envelopes::get)
        .forEach(envelope -> visit.addEvidence(kind, envelope.envelopeId(), envelope.headerKey()));
  }
}
