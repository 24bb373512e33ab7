package org.driftpost.core.release;

import java.nio.ByteBuffer;
import java.util.BitSet;
import org.bouncycastle.util.Pack;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.FieldReader;
import org.jspecify.annotations.Nullable;

/**
 * Passes the app's release over one ordered link, in both directions. A node that lacks segments
 * lists them, the peer sends one of those once it has one, and the node then lists them again. So
 * complete nodes exchange nothing. The link's owner decides whom to trust, and when airtime is
 * spare. See docs/protocol/network-file.md.
 */
public final class ReleaseTransfer {
  private static final byte REQUEST = 0;
  private static final byte START = 1;
  private static final byte DATA = 2;

  /** The most by which a transfer delays another record: 4 s at 2,400 bit/s. */
  private static final int DATA_BYTES = 1024;

  private final ReleaseStore store;

  /** Differs between links, so that a node's peers send it different segments. */
  private final long seed;

  /** The release to which the upload and the download refer. */
  private long releaseId;

  // The peer's unanswered request, which may be for a release that this node gets only later.
  private long requestedReleaseId;
  private BitSet requestedIndexes = new BitSet(0);
  private int uploadIndex = -1;
  private int uploadOffset;

  /** What this node's unanswered request lists, or null. */
  private @Nullable BitSet awaitedIndexes;

  private int downloadIndex;
  private @Nullable ByteBuffer download;

  /** Set once a segment was false or the disk has failed, which ends this link's downloads. */
  private boolean hasFailed;

  public ReleaseTransfer(ReleaseStore store, long seed) {
    this.store = store;
    this.seed = seed;
  }

  /** Returns the next record, or null. Without {@code mayStart}, it only completes a segment. */
  public byte @Nullable [] pollRecord(boolean mayStart) {
    AppRelease release = followRelease();
    if (release == null) {
      return null;
    }
    byte[] record = mayStart ? pollRequest(release) : null;
    if (record == null && uploadIndex >= 0) {
      record = pollData(release);
    }
    return record == null && mayStart ? pollStart() : record;
  }

  /** Ignores an unknown kind. */
  public void handleRecord(FieldReader record) {
    AppRelease release = followRelease();
    byte kind = record.readBytes(1)[0];
    if (kind == REQUEST) {
      requestedReleaseId = readId(record);
      requestedIndexes =
          BitSet.valueOf(record.readRemaining()).get(0, AppRelease.MAX_SEGMENT_COUNT);
    } else if (kind == START) {
      long id = readId(record);
      downloadIndex = record.readBytes(1)[0] & 0xff;
      download =
          release != null
                  && id == releaseId
                  && awaitedIndexes != null
                  && awaitedIndexes.get(downloadIndex)
              ? ByteBuffer.allocate(release.getSegmentLength(downloadIndex))
              : null;
      awaitedIndexes = download == null && id == releaseId ? null : awaitedIndexes;
    } else if (kind == DATA && download != null) {
      handleData(download, record.readRemaining());
    }
  }

  /** Returns the store's release, and drops what refers to an earlier one. */
  private @Nullable AppRelease followRelease() {
    AppRelease release = store.getRelease();
    if (release != null && release.getId() != releaseId) {
      releaseId = release.getId();
      uploadIndex = -1;
      awaitedIndexes = null;
      download = null;
      hasFailed = false;
    }
    return release;
  }

  private byte @Nullable [] pollRequest(AppRelease release) {
    if (hasFailed || download != null || store.isComplete()) {
      return null;
    }
    BitSet missing = (BitSet) store.getHeldIndexes().clone();
    missing.flip(0, release.getSegmentCount());
    if (missing.equals(awaitedIndexes) || !store.hasSpace()) {
      return null;
    }
    awaitedIndexes = missing;
    return createRecord(REQUEST, missing.toByteArray());
  }

  private byte @Nullable [] pollStart() {
    while (requestedReleaseId == releaseId && requestedIndexes.intersects(store.getHeldIndexes())) {
      BitSet candidates = (BitSet) requestedIndexes.clone();
      candidates.and(store.getHeldIndexes());
      int[] indexes = candidates.stream().toArray();
      int index = indexes[(int) Math.floorMod(seed, (long) indexes.length)];
      // This removes a damaged segment, which is then fetched again.
      if (store.readSegment(index) != null) {
        requestedIndexes = new BitSet(0);
        uploadIndex = index;
        uploadOffset = 0;
        return createRecord(START, new byte[] {(byte) index});
      }
    }
    return null;
  }

  /** The peer's hash covers a disk error after the segment's start, so that needs no record. */
  private byte[] pollData(AppRelease release) {
    int remainingBytes = release.getSegmentLength(uploadIndex) - uploadOffset;
    int length = Math.min(DATA_BYTES, remainingBytes);
    byte[] record = new byte[1 + length];
    record[0] = DATA;
    store.tryRead(uploadIndex, uploadOffset, record, 1, length);
    uploadOffset += length;
    uploadIndex = length == remainingBytes ? -1 : uploadIndex;
    return record;
  }

  private void handleData(ByteBuffer segment, byte[] data) {
    segment.put(data, 0, Math.min(data.length, segment.remaining()));
    if (!segment.hasRemaining()) {
      download = null;
      awaitedIndexes = null;
      // A full disk only pauses the requests.
      hasFailed = !store.tryAddSegment(downloadIndex, segment.array()) && store.hasSpace();
    }
  }

  private byte[] createRecord(byte kind, byte[] body) {
    return ByteBuffer.allocate(1 + Long.BYTES + body.length)
        .put(kind)
        .putLong(releaseId)
        .put(body)
        .array();
  }

  private static long readId(FieldReader record) {
    return Pack.bigEndianToLong(record.readBytes(Long.BYTES), 0);
  }
}
