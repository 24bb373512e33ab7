package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordBuilder;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.RelayClaim;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.encounter.wire.VisitClaim;
import org.driftpost.core.encounter.wire.WrappedItems;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.policy.RelayCache;
import org.driftpost.core.policy.RelayStream;
import org.driftpost.core.policy.Selection;
import org.jspecify.annotations.Nullable;

/** A blind relay's round with a phone: lists or announces, takes uploads, and streams. */
final class RelayRound implements Round {
  /** The relay's own envelopes that a phone takes in 10 minutes. */
  static final int MAX_PLAIN_COUNT = 4;

  /** A cursor follows this many records of a stream, so that a cut link loses little. */
  private static final int CURSOR_INTERVAL = 16;

  private static final int ANNOUNCEMENT_MARGIN_BITS = 10;
  private static final int INVENTORY_MARGIN_BITS = 11;

  private final CopyStore copies;
  private final CopyReceiver receiver;
  private final RelayCache cache;
  private final RoundLink link;
  private final boolean withInventory;
  private final long linkCursor;
  private final LongConsumer cursorListener;
  private final ArrayDeque<byte[]> urgentRecords = new ArrayDeque<>();
  private @Nullable VisitClaim visit;
  private boolean uploadsAllowed;
  private boolean uploadEnded;
  private int inventoryBits;

  /** The next entry to list; negative if no page is left. */
  private int inventoryPosition = -1;

  private @Nullable Announcer announcer;
  private @Nullable RelayStream stream;
  private @Nullable RecordBuilder streamRecord;
  private int uncursoredRecordCount;

  /**
   * {@code linkCursor} is what this link has been streamed, and {@code cursorListener} gets its
   * next value.
   */
  RelayRound(
      CopyStore copies,
      CopyReceiver receiver,
      RelayCache cache,
      RoundLink link,
      RelayClaim claim,
      long linkCursor,
      LongConsumer cursorListener) {
    this.copies = copies;
    this.receiver = receiver;
    this.cache = cache;
    this.link = link;
    this.linkCursor = linkCursor;
    this.cursorListener = cursorListener;
    withInventory = claim.inventory();
    urgentRecords.add(claim.encode());
  }

  /** Queues the relay's own envelopes, which no phone could unwrap. */
  void addPlainEnvelopes() {
    Selection selection = cache.selectPlain(MAX_PLAIN_COUNT);
    CopyIndex index = copies.getCopies(Label.PRIVATE);
    for (int position = 0; position < selection.getSize(); position++) {
      int slot = selection.findSlot(position);
      byte[] record = new byte[1 + Batch.COPY_PREFIX_BYTES + index.getLength(slot)];
      record[0] = RecordKind.COPIES;
      if (copies.read(index, slot, record, 1 + Batch.COPY_PREFIX_BYTES) > 0) {
        cache.handlePlainSent(slot);
        receiver.markSent(index, slot);
        urgentRecords.add(record);
      }
    }
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    if (kind == RecordKind.VISIT_CLAIM) {
      handleClaim(VisitClaim.decode(body));
    } else if (kind == RecordKind.REQUEST && announcer != null) {
      announcer.handleRequest(Request.decode(body));
    } else if (kind == RecordKind.WRAPPED_ITEMS && uploadsAllowed) {
      cache.startUpload();
      WrappedItems.forEach(
          body,
          offset -> {
            if (cache.store(body.array(), offset)) {
              receiver.handleChange();
            }
          });
    }
  }

  @Override
  public void handlePeerEnd() {
    uploadEnded = true;
  }

  private void handleClaim(VisitClaim claim) {
    if (visit != null) {
      throw new MalformedDataException("second claim in one round");
    }
    visit = claim;
    uploadsAllowed = link.proof().verifySignature(claim.signature());
    if (withInventory) {
      inventoryPosition = uploadsAllowed ? 0 : Integer.MAX_VALUE;
      inventoryBits = Page.getValueBits(cache.getInventorySize(), INVENTORY_MARGIN_BITS);
    }
    if (!claim.download()) {
      return;
    }
    long cursor = linkCursor == RelayCache.NO_CURSOR ? claim.cursor() : linkCursor;
    stream = cache.startStream(cursor, link.properties());
    if (!link.properties().isFast()) {
      announcer =
          new Announcer(
              copies,
              receiver,
              stream.selectAnnounced(cache.getAnnouncedCount(link.properties())),
              link.ownSalt(),
              ANNOUNCEMENT_MARGIN_BITS);
    }

    streamRecord = new RecordBuilder(RecordKind.WRAPPED_ITEMS, link.properties());
  }

  @Override
  public byte @Nullable [] pollUrgent() {
    return urgentRecords.isEmpty() && announcer != null
        ? announcer.pollReply()
        : urgentRecords.poll();
  }

  @Override
  public byte @Nullable [] pollBulk() {
    if (inventoryPosition >= 0) {
      return createInventoryPage();
    }
    if (announcer != null && announcer.hasPage()) {
      return announcer.createNextPage();
    }
    // An upload serves the whole zone and a stream one phone, so on a fast link it goes first.
    if (stream == null || streamRecord == null || (!uploadEnded && link.properties().isFast())) {
      return null;
    }
    RelayStream current = stream;
    if (uncursoredRecordCount++ < CURSOR_INTERVAL) {
      byte[] record = createStreamRecord(current, streamRecord);
      if (record != null) {
        return record;
      }
      stream = null;
      streamRecord = null;
    }
    uncursoredRecordCount = 0;
    cursorListener.accept(current.getCursor());
    return ByteBuffer.allocate(1 + Long.BYTES)
        .put(RecordKind.CURSOR)
        .putLong(current.getCursor())
        .array();
  }

  /**
   * Another link's uploads may move a few entries meanwhile, which costs only a repeated upload.
   */
  private byte[] createInventoryPage() {
    int end = Math.min(cache.getInventorySize(), Page.MAX_PAGE_COUNT * Page.ENTRY_COUNT);
    long[] hashes = new long[Math.max(0, Math.min(Page.ENTRY_COUNT, end - inventoryPosition))];
    int[] values = new int[hashes.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = cache.getInventoryEntry(inventoryPosition++);
      hashes[i] = values[i] & ~1;
    }
    link.ownSalt().apply(hashes, 0, hashes.length, hashes, 0);
    for (int i = 0; i < values.length; i++) {
      values[i] = (Page.getValue(hashes[i], inventoryBits) & ~1) | (values[i] & 1);
    }
    inventoryPosition = inventoryPosition >= end ? -1 : inventoryPosition;
    return new Page(inventoryPosition < 0, inventoryBits, values).encode(RecordKind.INVENTORY);
  }

  private byte @Nullable [] createStreamRecord(RelayStream source, RecordBuilder record) {
    while (!record.isFull()) {
      int slot = source.pollSlot();
      if (slot == CopyIndex.ABSENT) {
        break;
      }
      int length = copies.read(cache.getItems(), slot, record.getBuffer(), record.getSize());
      if (length > 0) {
        CacheItem.setPriority(record.getBuffer(), record.getSize(), source.takePriority(slot));
        record.addBytes(length);
      }
    }
    return record.poll();
  }

  @Override
  public boolean isComplete() {
    return visit != null && stream == null;
  }
}
