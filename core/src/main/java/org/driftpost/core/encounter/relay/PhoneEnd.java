package org.driftpost.core.encounter.relay;

import static org.driftpost.core.encounter.relay.BlockFormat.BLOCK_BYTES;
import static org.driftpost.core.encounter.relay.BlockFormat.PAGE_ITEM_BYTES;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * A phone's end of a link with a blind relay. It alone decides which records leave and when, from
 * the link, the relay's records and whether it has the site's key. The store, through {@link
 * RelayLinks.Visit}, decides only what is inside blocks, and which ones a slow link requests.
 */
final class PhoneEnd implements RelaySession {
  /** Requests name positions in 16 bits. */
  private static final int MAX_POSITION = 0xffff;

  private final RelayLinks links;
  private final LinkProperties link;
  private final RandomSource random;
  private final LinkAllowance allowance;
  private final IndexTable indexes = new IndexTable();
  private final ArrayDeque<byte[]> urgentRecords = new ArrayDeque<>();

  /** Null until a round starts in which the phone has a fix and the zone's key. */
  private @Nullable BlockCipher cipher;

  private RelayLinks.@Nullable Visit visit;
  private int nextPosition;
  private int uploadCount;

  PhoneEnd(RelayLinks links, LinkProperties link, Platform platform) {
    this.links = links;
    this.link = link;
    random = platform.random();
    allowance = new LinkAllowance(link, platform.clock());
  }

  @Override
  public void startRound(LinkProof proof) {
    visit = null;
    nextPosition = 0;
    if (cipher == null) {
      BlockCipher siteCipher = links.createCipher();
      byte[] signature = siteCipher == null ? null : proof.createSignature();
      if (signature != null) {
        cipher = siteCipher;
        urgentRecords.add(RecordKind.createRecord(RecordKind.VISIT, signature));
      }
    }
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    if (kind == RecordKind.REPORT) {
      byte[] envelope = RecordKind.readBytes(body, body.remaining());
      if (envelope.length > 0
          && CacheItem.isEnvelope(envelope[0])
          && CacheItem.getLength(envelope[0]) == envelope.length
          && links.tryTakeReport()) {
        getVisit().downloader.handleReport(envelope, 0);
      }
    } else if (cipher == null) {
      return;
    } else if (kind == RecordKind.INDEXES) {
      handlePage(cipher, body);
    } else if (kind == RecordKind.UPLOAD_REQUEST) {
      uploadCount += allowance.takeUploads(body.get() & 0xff);
    } else if (kind == RecordKind.BLOCK) {
      if (body.remaining() != 1 + BLOCK_BYTES) {
        throw new MalformedDataException("block of " + body.remaining() + " bytes");
      }
      int streamCount = body.get() & 0xff;
      byte[] content = cipher.openBlock(body.array(), body.position());
      if (content == null && body.getLong() == 0) {
        content = links.unwrapMigratedBlock(body);
      }
      if (content != null) {
        getVisit().downloader.handleBlock(content, streamCount);
      }
    }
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
      urgentRecords.add(getVisit().getRequester().createRequest(indexes, heldPositions));
    }
  }

  @Override
  public byte @Nullable [] pollUrgent() {
    return urgentRecords.poll();
  }

  @Override
  public byte @Nullable [] pollBulk() {
    if (cipher == null || uploadCount == 0) {
      return null;
    }
    uploadCount--;
    BlockContent block = getVisit().getUploader(indexes, allowance.getVisitCount()).createBlock();
    return cipher.seal(block, random.nextLong());
  }

  private RelayLinks.Visit getVisit() {
    if (visit == null) {
      visit = links.new Visit(link);
    }
    return visit;
  }
}
