package org.driftpost.core.encounter;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.driftpost.core.carry.EnvelopeIndex;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.filter.BinaryFuseFilter;
import org.driftpost.core.filter.RicePage;
import org.jspecify.annotations.Nullable;

/** The holder's side of one announcement: sends its pages, and answers requests for entries. */
final class Announcer {
  private static final int FILTER_CHUNK_BYTES = 1024;
  private static final int MAX_PENDING_REPLIES = 1024;
  private static final int MAX_REPLIES_PER_ENTRY = 4;

  private final NodeContext node;
  private final AnnouncementPlan plan;
  private final long[] hashes;

  /** The baseline design's whole filter; empty in the zoned design. */
  private final byte[] filter;

  private final int pageCount;

  /** Indexes into {@link #hashes}. */
  private final ArrayDeque<Integer> pendingReplies = new ArrayDeque<>();

  private int sentPageCount;

  Announcer(NodeContext node, AnnouncementPlan plan, byte[] salt) {
    this.node = node;
    this.plan = plan;
    hashes = new long[plan.addresses().size()];
    new AddressPrf(salt).apply(plan.addresses().buffer, 0, hashes.length, hashes, 0);
    filter = node.baseline ? BinaryFuseFilter.build(hashes, hashes.length) : new byte[0];
    pageCount =
        node.baseline
            ? countPages(filter.length, FILTER_CHUNK_BYTES)
            : countPages(hashes.length, AnnouncementPlan.PAGE_ENTRY_COUNT);
  }

  boolean hasPage() {
    return sentPageCount < pageCount;
  }

  byte[] createNextPage() {
    int pageIndex = sentPageCount++;
    byte[] content;
    if (node.baseline) {
      int start = pageIndex * FILTER_CHUNK_BYTES;
      content =
          Arrays.copyOfRange(filter, start, Math.min(filter.length, start + FILTER_CHUNK_BYTES));
    } else {
      int start = getPageStart(pageIndex);
      int[] values = new int[getPageEnd(pageIndex) - start];
      for (int i = 0; i < values.length; i++) {
        values[i] = Page.getValue(hashes[start + i], plan.valueBits());
      }
      content = RicePage.encode(values, 0, values.length, plan.valueBits());
    }
    return new Page(!hasPage(), plan.valueBits(), content).encode();
  }

  void handleRequest(Request request) {
    for (long entry : request.entries()) {
      int pageIndex = Request.getPageIndex(entry);
      int limit = Math.min(MAX_PENDING_REPLIES, pendingReplies.size() + MAX_REPLIES_PER_ENTRY);
      int end = getPageEnd(pageIndex);
      for (int i = getPageStart(pageIndex); i < end; i++) {
        if (Page.getValue(hashes[i], plan.valueBits()) == Request.getValue(entry)
            && pendingReplies.size() < limit) {
          pendingReplies.add(i);
        }
      }
    }
  }

  /** Returns the next requested envelope. The holder keeps its copy. */
  byte @Nullable [] pollReply() {
    for (Integer entry = pendingReplies.poll(); entry != null; entry = pendingReplies.poll()) {
      if (entry >= plan.handles().size()) {
        return RecordKind.createRecord(
            RecordKind.REPLY, CoverEnvelope.create(node, plan.addresses().get(entry)));
      }
      int slot = node.index.findByHandle(plan.handles().get(entry));
      if (slot != EnvelopeIndex.ABSENT) {
        byte[] record = new byte[1 + node.envelopes.getLength(slot)];
        record[0] = RecordKind.REPLY;
        node.envelopes.read(slot, record, 1);
        return record;
      }
    }
    return null;
  }

  private int getPageStart(int pageIndex) {
    return node.baseline ? 0 : pageIndex * AnnouncementPlan.PAGE_ENTRY_COUNT;
  }

  private int getPageEnd(int pageIndex) {
    return node.baseline
        ? hashes.length
        : Math.min(hashes.length, (pageIndex + 1) * AnnouncementPlan.PAGE_ENTRY_COUNT);
  }

  private static int countPages(int length, int pageLength) {
    return Math.max(1, (length + pageLength - 1) / pageLength);
  }
}
