package org.driftpost.core.encounter.relay;

import static org.driftpost.core.encounter.relay.BlockFormat.BLOCK_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.PAGE_ITEM_BYTES;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.encounter.DeliveryQueue;
import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.policy.RelayVisit;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * A phone's end of a link with a blind relay. It alone decides which records leave and when, from
 * the link, the relay's records and whether it has the site's key. The store, through {@link
 * RelayVisit}, decides only what is inside blocks, and which ones a slow link requests.
 */
final class PhoneEnd implements RelaySession {
  /** Requests name positions in 16 bits. */
  private static final int MAX_POSITION = 0xffff;

  /** One fsync covers at most this many uploaded blocks. */
  private static final int MAX_UPLOAD_BATCH_COUNT = 32;

  private final RelayLinks links;
  private final LinkProperties link;
  private final NodeParts node;
  private final LinkAllowance allowance;
  private final IndexTable indexes = new IndexTable();
  private final ArrayDeque<byte[]> urgentRecords = new ArrayDeque<>();

  /** The received blocks and reports that are not yet applied. */
  private final DeliveryQueue downloads;

  /** The sealed blocks that have not yet left. */
  private final ArrayDeque<byte[]> uploads = new ArrayDeque<>();

  /** Null unless the phone had a fix and the zone's key at the start of the round. */
  private @Nullable BlockCipher cipher;

  /** The site of the phone's fix when it signed. */
  private @Nullable Position site;

  private boolean signed;

  /** Set by the relay's first page. Until then, a wrong date may have made it reject the key. */
  private boolean accepted;

  // The parts of one round that use the store. Each is created when first needed.
  private @Nullable RelayVisit visit;
  private @Nullable Downloader downloader;
  private @Nullable Uploader uploader;
  private @Nullable BlockRequester requester;

  /** The latest Unix time at which a record arrived. */
  private long latestRecordSeconds;

  private int nextPosition;
  private int uploadCount;
  private int sealedCount;

  PhoneEnd(NodeParts node, RelayLinks links, LinkProperties link) {
    this.node = node;
    this.links = links;
    this.link = link;
    allowance = new LinkAllowance(link, node.platform().clock());
    downloads = new DeliveryQueue(node, link);
  }

  @Override
  public void startRound(LinkProof proof) {
    commit();
    visit = null;
    downloader = null;
    uploader = null;
    requester = null;
    nextPosition = 0;
    indexes.startRound();
    site = signed ? site : node.movement().getSite();
    List<ZoneKey> keys = node.movement().hasOneZone() || site != null ? getZoneKeys() : List.of();
    if (!accepted && !keys.isEmpty()) {
      byte[] signature = proof.createSignature();
      if (signature != null) {
        signed = true;
        urgentRecords.add(RecordKind.createRecord(RecordKind.VISIT, signature));
      }
    }
    // A link can outlast a key generation.
    cipher = signed && !keys.isEmpty() ? new BlockCipher(keys, listSiteIds()) : null;
  }

  /**
   * Returns the site ID that encrypts, and then those of phones with another network file. A
   * network with one zone needs no fix, so its phones all use the ID 0.
   */
  private int[] listSiteIds() {
    ZoneMap zones = node.network().getZoneMap();
    Position position = site == null ? node.keyring().getHomePosition() : site;
    int stableId = position == null ? 0 : zones.findStableSiteId(position);
    int positionId = position == null ? 0 : zones.findSite(position);
    int firstId = node.movement().hasOneZone() ? 0 : stableId;
    return IntStream.of(firstId, stableId, positionId, 0).distinct().toArray();
  }

  @Override
  public boolean hasLapsed() {
    Position currentSite = node.movement().getSite();
    return hasClockSteppedBack()
        || (cipher != null
            && !node.movement().hasOneZone()
            && currentSite != null
            && !currentSite.equals(site));
  }

  /** A link gets each block once, and a date that was too late has dropped unexpired envelopes. */
  private boolean hasClockSteppedBack() {
    return latestRecordSeconds - node.clock().getNowSeconds()
        > NodeClock.BACKWARD_TOLERANCE_SECONDS;
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    latestRecordSeconds = Math.max(latestRecordSeconds, node.clock().getNowSeconds());
    if (kind == RecordKind.REPORT) {
      byte[] envelope = RecordKind.readBytes(body, body.remaining());
      if (envelope.length > 0
          && CacheItem.isEnvelope(envelope[0])
          && CacheItem.getLength(envelope[0]) == envelope.length
          && links.tryTakeReport()) {
        downloads.addRecord(BLOCK_BYTES, () -> getDownloader().handleReport(envelope, 0));
      }
    } else if (cipher == null) {
      return;
    } else if (kind == RecordKind.INDEXES) {
      accepted = true;
      handlePage(cipher, body);
    } else if (kind == RecordKind.UPLOAD_REQUEST) {
      uploadCount += allowance.takeUploads(body.get() & 0xff);
    } else if (kind == RecordKind.BLOCK) {
      if (body.remaining() != 1 + BLOCK_BYTES) {
        throw new MalformedDataException("block of " + body.remaining() + " bytes");
      }
      BlockCipher siteCipher = cipher;
      ByteBuffer block = ByteBuffer.wrap(RecordKind.readBytes(body, body.remaining()));
      downloads.addRecord(BLOCK_BYTES, () -> handleBlock(siteCipher, block));
    }
  }

  private void handleBlock(BlockCipher siteCipher, ByteBuffer body) {
    int streamCount = body.get() & 0xff;
    byte[] content = siteCipher.openBlock(body.array(), body.position());
    if (content != null) {
      getDownloader().handleBlock(content, streamCount);
    }
  }

  @Override
  public void handlePeerEnd() {
    commit();
  }

  @Override
  public void commit() {
    downloads.flush();
  }

  private void handlePage(BlockCipher siteCipher, ByteBuffer body) {
    if (body.remaining() % PAGE_ITEM_BYTES != 0
        || nextPosition > MAX_POSITION - BlockFormat.MAX_PAGE_ITEM_COUNT
        || urgentRecords.size() > MAX_POSITION / BlockFormat.MAX_PAGE_ITEM_COUNT) {
      throw new MalformedDataException(
          "page of " + body.remaining() + " bytes after " + nextPosition + " indexes");
    }
    IntArrayList heldPositions = new IntArrayList();
    for (int offset = body.position(); offset < body.limit(); offset += PAGE_ITEM_BYTES) {
      int position = body.get(offset) == 0 ? nextPosition : IndexTable.DROPPED;
      nextPosition++;
      byte[] index = siteCipher.openIndex(body.array(), offset + 1);
      if (index != null) {
        BlockContent.forEachEntry(index, entry -> indexes.add(entry, position));
      }
      if (position != IndexTable.DROPPED) {
        heldPositions.add(position);
      }
    }
    if (!link.isFast() && !heldPositions.isEmpty()) {
      if (requester == null) {
        requester = new BlockRequester(node, links::tryTakeRequest, getVisit().isolated);
      }
      urgentRecords.add(requester.createRequest(indexes, heldPositions));
    }
  }

  @Override
  public byte @Nullable [] pollUrgent() {
    return urgentRecords.poll();
  }

  @Override
  public byte @Nullable [] pollBulk() {
    if (uploads.isEmpty() && cipher != null && uploadCount > 0) {
      sealUploads(cipher);
    }
    return uploads.poll();
  }

  /**
   * Seals the next blocks, and syncs whether or not one has a new own envelope, which is marked as
   * sent on disk before it leaves. The batches double, so a link that breaks wastes at most half.
   */
  private void sealUploads(BlockCipher siteCipher) {
    if (uploader == null) {
      node.receiver().sealDueEnvelopes();
      uploader = new Uploader(node, getVisit(), indexes, allowance.getVisitCount());
    }
    int count = Math.min(uploadCount, Math.max(1, Math.min(MAX_UPLOAD_BATCH_COUNT, sealedCount)));
    uploadCount -= count;
    sealedCount += count;
    for (int i = 0; i < count; i++) {
      uploads.add(siteCipher.seal(uploader.createBlock(), node.random().nextLong()));
    }
    node.committer().requestSync();
  }

  private RelayVisit getVisit() {
    if (visit == null) {
      visit = node.policy().createRelayVisit(link);
    }
    return visit;
  }

  private Downloader getDownloader() {
    if (downloader == null) {
      downloader = new Downloader(node, getVisit());
    }
    return downloader;
  }

  private List<ZoneKey> getZoneKeys() {
    return node.keyring()
        .getZoneKeys(node.movement().getCurrentZone(), node.clock().getNowSeconds());
  }
}
