package org.driftpost.core.encounter.relay;

import static org.driftpost.core.encounter.relay.BlockFormat.BLOCK_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.INDEX_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.MAX_PAGE_ITEM_COUNT;
import static org.driftpost.core.encounter.relay.BlockFormat.PAGE_ITEM_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.bouncycastle.util.Pack;
import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.encounter.relay.BlockLog.Entry;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.Setting;
import org.driftpost.core.policy.RelayReports;
import org.driftpost.core.policy.Selection;
import org.jspecify.annotations.Nullable;

/** A blind relay's end of a link: sends indexes, appends the phone's upload, and streams. */
final class RelayEnd implements RelaySession {
  private static final double FAST_INDEX_SECONDS = 0.7;
  private static final double FAST_STREAM_SECONDS = 30;
  private static final double SLOW_STREAM_SECONDS = 5;

  /** A page is useless until it is whole. */
  private static final double PAGE_SECONDS = 3;

  /** What {@code source} has changed for the relay's other links. */
  record Changes(List<Entry> sentEntries, List<byte[]> uploads, RelayEnd source) {
    /** Returns the random nonce of the first upload, or 0. */
    long getNonce() {
      return uploads.isEmpty() ? 0 : Pack.bigEndianToLong(uploads.get(0), 0);
    }
  }

  final long linkNumber;

  private final BlockLog log;
  private final NodeParts node;
  private final Consumer<Changes> committer;
  private final LinkAllowance allowance;
  private final boolean fast;
  private final int maxIndexCount;
  private final int maxStreamCount;

  /**
   * The last blocks of a stream that are the least recently streamed, not the newest, so that
   * visits of one round reach the whole log: half of those that the pages do not list.
   */
  private final int rotatedCount;

  private final ArrayDeque<byte[]> urgentRecords = new ArrayDeque<>();
  private final ArrayDeque<Entry> requestedEntries = new ArrayDeque<>();
  private final Backlog backlog = new Backlog();

  /** The entries whose blocks this round has sent. */
  private final Set<Entry> sentEntries = new HashSet<>();

  private final List<Entry> uncommittedEntries = new ArrayList<>();
  private final List<byte[]> uploads = new ArrayList<>();

  /** The entries that the phone takes for held: it uploaded them, or a page listed them so. */
  private final List<Entry> heldEntries = new ArrayList<>();

  /** Those of them that have since been dropped. They lead the pages. */
  private final ArrayDeque<Entry> droppedEntries = new ArrayDeque<>();

  /** On a slow link, the entries of this round's pages, which requests name by position. */
  private final List<Entry> listedEntries = new ArrayList<>();

  private @Nullable LinkProof proof;
  private @Nullable Selection uncountedReports;
  private boolean signed;
  private boolean peerEnded;
  private long reportMillis = Long.MIN_VALUE;
  private long knownSequence;
  private @Nullable BlockOrder indexOrder;
  private @Nullable BlockOrder streamOrder;
  private int remainingIndexCount;
  private int remainingStreamCount;
  private int remainingRequestCount;
  private int remainingUploadCount;
  private int remainingHeldCount;
  private int backlogPageCount;
  private boolean firstStream;
  private boolean streamFinished;
  private boolean uploadFinished;

  RelayEnd(
      NodeParts node,
      BlockLog log,
      Consumer<Changes> committer,
      LinkProperties link,
      long linkNumber) {
    this.node = node;
    this.log = log;
    this.committer = committer;
    this.linkNumber = linkNumber;
    allowance = new LinkAllowance(link, node.platform().clock());
    fast = link.isFast();
    double indexSeconds =
        fast ? FAST_INDEX_SECONDS : node.network().get(Setting.RELAY_ANNOUNCEMENT_SECONDS);
    maxIndexCount = allowance.countItems(indexSeconds, PAGE_ITEM_BYTES);
    maxStreamCount =
        Math.min(
            node.network().getInt(Setting.RELAY_STREAM_BYTES) / BLOCK_BYTES,
            allowance.countItems(fast ? FAST_STREAM_SECONDS : SLOW_STREAM_SECONDS, BLOCK_BYTES));
    rotatedCount =
        fast && maxStreamCount > maxIndexCount ? (maxStreamCount - maxIndexCount) / 2 : 0;
  }

  @Override
  public void startRound(LinkProof roundProof) {
    commit();
    node.receiver().sealDueEnvelopes();
    proof = roundProof;
    peerEnded = false;
    if (signed) {
      startStream();
    }
    long nowMillis = node.platform().clock().getMonotonicMillis();
    if (nowMillis >= reportMillis) {
      reportMillis = nowMillis + BlockFormat.REPORT_PERIOD_MILLIS;
      addReports();
    }
  }

  /** Queues the relay's own envelopes, which it has no key to put in a block. */
  private void addReports() {
    Selection reports = RelayReports.selectReports(node.copies(), BlockFormat.MAX_REPORT_COUNT);
    for (int i = 0; i < reports.getSize(); i++) {
      byte[] record =
          node.createCopyRecord(RecordKind.REPORT, reports.getIndex(i), reports.findSlot(i));
      if (record != null) {
        urgentRecords.add(record);
      }
    }
    uncountedReports = reports;
    countReportsIfSigned();
  }

  private void countReportsIfSigned() {
    if (signed && uncountedReports != null) {
      RelayReports.lowerWeights(uncountedReports);
      uncountedReports = null;
    }
  }

  @Override
  public void commit() {
    committer.accept(
        new Changes(new ArrayList<>(uncommittedEntries), new ArrayList<>(uploads), this));
    uncommittedEntries.clear();
    uploads.clear();
  }

  /** In a full log, the upload would displace blocks that the stream has yet to send. */
  private void commitIfUploadFinished() {
    if (indexOrder == null
        && remainingUploadCount == 0
        && !uploads.isEmpty()
        && (streamFinished || log.hasSpace(uploads.size()))) {
      uploadFinished = true;
      commit();
    }
  }

  /** Records the entries of an upload of this link. Those that were not stored count as dropped. */
  void handleAppended(List<Entry> entries) {
    heldEntries.addAll(entries);
  }

  @Override
  public boolean hasUpload() {
    return uploadFinished;
  }

  private void startStream() {
    firstStream = streamOrder == null;
    streamFinished = false;
    backlog.startRound(streamOrder, sentEntries);
    sentEntries.clear();
    heldEntries.stream().filter(Entry::isDropped).forEach(droppedEntries::add);
    heldEntries.removeIf(Entry::isDropped);
    indexOrder = new BlockOrder(log, knownSequence, linkNumber);
    streamOrder = new BlockOrder(log, knownSequence, linkNumber);
    knownSequence = log.getLastSequence();
    listedEntries.clear();
    remainingIndexCount = maxIndexCount;
    remainingStreamCount = maxStreamCount;
    // Without requests, a short visit gets only the stream. Holders upload the rest again.
    remainingHeldCount = fast ? maxStreamCount : Integer.MAX_VALUE;
    backlogPageCount = 0;
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    if (kind == RecordKind.VISIT && !signed && proof != null) {
      signed = proof.verifySignature(RecordKind.readBytes(body, ZoneKey.SIGNATURE_BYTES));
      // One verification a round bounds the work that an outsider can cause.
      proof = null;
      countReportsIfSigned();
      if (signed) {
        startStream();
      }
    } else if (kind == RecordKind.UPLOAD && remainingUploadCount > 0) {
      if (body.remaining() != INDEX_BYTES + BLOCK_BYTES) {
        throw new MalformedDataException("upload of " + body.remaining() + " bytes");
      }
      remainingUploadCount--;
      uploads.add(RecordKind.readBytes(body, body.remaining()));
      commitIfUploadFinished();
    } else if (kind == RecordKind.BLOCK_REQUEST) {
      for (; body.hasRemaining() && remainingRequestCount > 0; remainingRequestCount--) {
        int position = body.getShort() & 0xffff;
        if (position < listedEntries.size()) {
          requestedEntries.add(listedEntries.get(position));
        }
      }
    }
  }

  @Override
  public void handlePeerEnd() {
    peerEnded = true;
  }

  @Override
  public byte @Nullable [] pollUrgent() {
    byte[] record = urgentRecords.poll();
    while (record == null && !requestedEntries.isEmpty()) {
      record = createBlockRecord(requestedEntries.remove());
    }
    return record;
  }

  @Override
  public byte @Nullable [] pollBulk() {
    if (indexOrder != null) {
      return createPage(indexOrder);
    }
    byte[] record = null;
    for (Entry entry; record == null && (entry = pollStreamedEntry()) != null; ) {
      if (!entry.isDropped() && !sentEntries.contains(entry)) {
        remainingStreamCount--;
        if (streamOrder != null && rotatedCount > 0 && remainingStreamCount == rotatedCount) {
          streamOrder.sortByLastStream();
        }
        allowance.chargeBacklog(firstStream ? 1 : 0);
        record = createBlockRecord(entry);
      }
    }
    if (record == null && !streamFinished) {
      streamFinished = true;
      commitIfUploadFinished();
    }
    return record != null || fast ? record : createBacklogPage();
  }

  /** Returns the next entry that is new in this round, and then one of the backlog. */
  private @Nullable Entry pollStreamedEntry() {
    if (streamOrder == null || remainingStreamCount == 0) {
      return null;
    }
    Entry entry = streamOrder.poll();
    if (entry == null && allowance.canSendBacklog()) {
      List<Entry> entries = backlog.takeNext(1);
      allowance.chargeBacklog(entries.size());
      return entries.isEmpty() ? null : entries.get(0);
    }
    return entry;
  }

  /** Returns the next page, and queues the request for the uploads that follow it. */
  private byte[] createPage(BlockOrder order) {
    List<Entry> entries = new ArrayList<>();
    int itemCount = getPageItemCount();
    while (entries.size() < itemCount && indexOrder != null) {
      Entry entry = null;
      if (remainingIndexCount-- > 0) {
        entry = droppedEntries.isEmpty() ? order.poll() : droppedEntries.remove();
      }
      if (entry == null) {
        indexOrder = null;
      } else {
        entries.add(entry);
      }
    }
    // The pages may outlast an encounter on a slow link, so there the upload starts among them.
    int uploadCount = allowance.takeUploads(indexOrder == null ? Byte.MAX_VALUE : fast ? 0 : 1);
    if (uploadCount > 0) {
      remainingUploadCount += uploadCount;
      urgentRecords.add(new byte[] {RecordKind.UPLOAD_REQUEST, (byte) uploadCount});
    }
    commitIfUploadFinished();
    return encodePage(entries);
  }

  /**
   * Returns a page that lets a slow link request more blocks, or null. A round has two: the head of
   * the backlog, where one recipient may have more blocks than a request names, and a later part.
   */
  private byte @Nullable [] createBacklogPage() {
    if (backlogPageCount == 2 || !allowance.canSendBacklog()) {
      return null;
    }
    int itemCount = getPageItemCount();
    List<Entry> entries =
        backlogPageCount++ == 0 ? backlog.takeNext(itemCount) : backlog.takeRotating(itemCount);
    if (entries.isEmpty()) {
      return null;
    }
    heldEntries.removeAll(entries);
    byte[] page = encodePage(entries);
    allowance.chargeBacklog(BlockFormat.REQUEST_COUNT + (double) page.length / BLOCK_BYTES);
    return page;
  }

  private int getPageItemCount() {
    return Math.min(MAX_PAGE_ITEM_COUNT, allowance.countItems(PAGE_SECONDS, PAGE_ITEM_BYTES));
  }

  private byte[] encodePage(List<Entry> entries) {
    ByteBuffer page = ByteBuffer.allocate(1 + entries.size() * PAGE_ITEM_BYTES);
    page.put(RecordKind.INDEXES);
    for (Entry entry : entries) {
      boolean held = !entry.isDropped() && remainingHeldCount-- > 0;
      page.put((byte) (held ? 0 : 1)).put(entry.index);
      if (held) {
        heldEntries.add(entry);
      }
    }
    if (!fast) {
      listedEntries.addAll(entries);
    }
    remainingRequestCount += BlockFormat.REQUEST_COUNT;
    return page.array();
  }

  private byte @Nullable [] createBlockRecord(Entry entry) {
    byte[] record = new byte[2 + BLOCK_BYTES];
    record[0] = RecordKind.BLOCK;
    record[1] = (byte) Math.min(0xff, entry.streamCount);
    if (sentEntries.add(entry)) {
      uncommittedEntries.add(entry);
    }
    return log.read(entry, record, 2) ? record : null;
  }

  @Override
  public boolean isComplete() {
    return signed || peerEnded;
  }
}
