package org.driftpost.core.encounter;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.policy.Selection;
import org.jspecify.annotations.Nullable;

/** The holder's side of one announcement: sends its pages, and answers requests for entries. */
final class Announcer {
  private static final int MAX_PENDING_REPLIES = 1024;
  private static final int MAX_REPLIES_PER_ENTRY = 4;

  private final CopyStore copies;
  private final CopyReceiver receiver;
  private final Selection selection;
  private final AddressPrf salt;
  private final int valueBits;
  private final int[] values;

  /** Positions in {@link #selection}. */
  private final ArrayDeque<Integer> pendingReplies = new ArrayDeque<>();

  private int sentCount;
  private boolean complete;

  /** One address test in 2^{@code marginBits} matches by chance. */
  Announcer(
      CopyStore copies,
      CopyReceiver receiver,
      Selection selection,
      AddressPrf salt,
      int marginBits) {
    this.copies = copies;
    this.receiver = receiver;
    this.selection = selection;
    this.salt = salt;
    values = new int[Math.min(selection.getSize(), Page.MAX_PAGE_COUNT * Page.ENTRY_COUNT)];
    valueBits = Page.getValueBits(values.length, marginBits);
  }

  boolean hasPage() {
    return !complete;
  }

  byte[] createNextPage() {
    long[] hashes = new long[Math.min(Page.ENTRY_COUNT, values.length - sentCount)];
    salt.apply(selection.getAddresses(), sentCount, hashes.length, hashes, 0);
    for (long hash : hashes) {
      values[sentCount++] = Page.getValue(hash, valueBits);
    }
    complete = sentCount == values.length;
    int[] pageValues = Arrays.copyOfRange(values, sentCount - hashes.length, sentCount);
    return new Page(complete, valueBits, pageValues).encode(RecordKind.PAGE);
  }

  void handleRequest(Request request) {
    for (long entry : request.entries()) {
      int start = Request.getPageIndex(entry) * Page.ENTRY_COUNT;
      int end = Math.min(sentCount, start + Page.ENTRY_COUNT);
      int limit = Math.min(MAX_PENDING_REPLIES, pendingReplies.size() + MAX_REPLIES_PER_ENTRY);
      int value = Request.getValue(entry);
      for (int position = start; position < end; position++) {
        if (values[position] == value && pendingReplies.size() < limit) {
          pendingReplies.add(position);
        }
      }
    }
  }

  /** Returns the next requested item. The holder keeps its copy. */
  byte @Nullable [] pollReply() {
    while (!pendingReplies.isEmpty()) {
      int position = pendingReplies.remove();
      CopyIndex index = selection.getIndex(position);
      int slot = selection.findSlot(position);
      byte[] record = new byte[1 + CacheItem.MAX_BYTES];
      int length = slot == CopyIndex.ABSENT ? 0 : copies.read(index, slot, record, 1);
      if (length > 0) {
        record[0] = RecordKind.REPLY;
        receiver.markSent(index, slot);
        return Arrays.copyOf(record, 1 + length);
      }
    }
    return null;
  }
}
