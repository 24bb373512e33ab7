package org.driftpost.core.encounter;

import java.util.Arrays;
import java.util.BitSet;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.Fetcher.Reply;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.policy.Selection;
import org.jspecify.annotations.Nullable;

/** The holder's side of one announcement: sends its pages, and finds the requested entries. */
final class Announcer {
  private static final int MAX_REPLIES_PER_ENTRY = 4;

  private final Selection selection;
  private final AddressPrf salt;
  private final int valueBits;
  private final int[] values;

  /** The positions that were requested, and whose replies have not left. */
  private final BitSet requestedPositions = new BitSet();

  private int sentCount;
  private boolean complete;

  /** One address test in 2^{@code marginBits} matches by chance. */
  Announcer(Selection selection, AddressPrf salt, int paddedCount, int marginBits) {
    this.selection = selection;
    this.salt = salt;
    int count = Math.max(paddedCount, selection.getSize());
    values = new int[Math.min(count, Page.MAX_PAGE_COUNT * Page.ENTRY_COUNT)];
    valueBits = Page.getValueBits(values.length, marginBits);
  }

  byte @Nullable [] pollPage() {
    if (complete) {
      return null;
    }
    long[] hashes = new long[Math.min(Page.ENTRY_COUNT, values.length - sentCount)];
    long[] addresses = selection.getAddresses();
    for (int i = 0, position = sentCount; i < hashes.length; i++, position++) {
      // A padding entry is the value of its position. The peer can compute that, but no observer.
      hashes[i] = position < addresses.length ? addresses[position] : position;
    }
    salt.apply(hashes, 0, hashes.length, hashes, 0);
    for (long hash : hashes) {
      values[sentCount++] = Page.getValue(hash, valueBits);
    }
    complete = sentCount == values.length;
    int[] pageValues = Arrays.copyOfRange(values, sentCount - hashes.length, sentCount);
    return new Page(complete, valueBits, pageValues).encode();
  }

  void handleRequest(Request request) {
    for (long entry : request.entries()) {
      int start = Request.getPageIndex(entry) * Page.ENTRY_COUNT;
      int end = Math.min(Math.min(sentCount, selection.getSize()), start + Page.ENTRY_COUNT);
      int replyCount = 0;
      for (int position = start; position < end && replyCount < MAX_REPLIES_PER_ENTRY; position++) {
        if (values[position] == Request.getValue(entry)) {
          requestedPositions.set(position);
          replyCount++;
        }
      }
    }
  }

  /** Returns the next requested copy, the best first, or null. */
  @Nullable Reply pollReply() {
    int position = requestedPositions.nextSetBit(0);
    if (position < 0) {
      return null;
    }
    requestedPositions.clear(position);
    return new Reply(selection.getIndex(position), selection.getAddresses()[position]);
  }
}
