package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongHashSet;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.policy.RelayVisit;
import org.jspecify.annotations.Nullable;

/** Unwraps what a relay sends, and keeps what the phone chooses. The relay learns nothing of it. */
final class Downloader {
  /** After this many items, knowing the held tags saves more than computing them costs. */
  private static final int TAG_SET_THRESHOLD = 256;

  private final CopyStore copies;
  private final CopyReceiver receiver;
  private final RelayVisit visit;
  private final SiteCipher cipher;
  private final ZoneMap zones;
  private int itemCount;

  /** The tags of the local copies and vaccines, which make a streamed envelope redundant. */
  private @Nullable LongHashSet localTags;

  /** The tags of all copies, which make a streamed vaccine useful. */
  private @Nullable LongHashSet copyTags;

  Downloader(
      CopyStore copies, CopyReceiver receiver, RelayVisit visit, SiteCipher cipher, ZoneMap zones) {
    this.copies = copies;
    this.receiver = receiver;
    this.visit = visit;
    this.cipher = cipher;
    this.zones = zones;
  }

  void handleReply(byte[] buffer, int offset) {
    byte[] item = cipher.unwrap(buffer, offset);
    if (item != null && CacheItem.isEnvelope(item[0])) {
      receiver.deliverIfOwn(item, 0);
    }
  }

  void handleStreamed(byte[] buffer, int offset) {
    if (++itemCount == TAG_SET_THRESHOLD) {
      localTags = computeTags(copies.getCopies(Label.LOCAL), copies.getVaccines(Label.LOCAL));
      copyTags = computeTags(copies.getCopies(Label.LOCAL), copies.getCopies(Label.PRIVATE));
    }
    long tag = CacheItem.getTag(buffer, offset);
    boolean redundant =
        CacheItem.isVaccine(buffer[offset])
            ? copyTags != null && !copyTags.contains(tag)
            : localTags != null && localTags.contains(tag);
    byte[] item = redundant ? null : cipher.unwrap(buffer, offset);
    if (item != null && CacheItem.isEnvelope(item[0])) {
      handleEnvelope(item, CacheItem.getPriority(buffer, offset));
    } else if (item != null && item.length == CacheItem.VACCINE_BYTES) {
      receiver.applyVaccine(item, 1);
    }
  }

  private void handleEnvelope(byte[] envelope, float priority) {
    receiver.deliverIfOwn(envelope, 0);
    CopyIndex index = copies.getCopies(Label.LOCAL);
    long address = Envelope.getAddress(envelope, 0);
    if (!receiver.isAdmissible(envelope, 0) || index.contains(address)) {
      return;
    }
    float weight =
        visit.getKeptWeight(
            priority,
            zones.resolveZone(Envelope.getZone(envelope, 0)),
            (int) (Envelope.getExpirySeconds(envelope, 0) / 3600));
    if (weight == 0) {
      return;
    }
    CopyIndex privateCopies = copies.getCopies(Label.PRIVATE);
    int privateSlot = privateCopies.find(address);
    boolean uploadable =
        privateSlot != CopyIndex.ABSENT
            && !privateCopies.hasFlag(privateSlot, CopyIndex.FROM_RELAY);
    int slot = receiver.storeCached(envelope, 0, weight);
    if (slot != CopyIndex.ABSENT) {
      // If it replaced a private copy and were withheld, the next relay would see the gap.
      visit.handleKept(index, slot, weight, uploadable && !privateCopies.contains(address));
    }
  }

  private LongHashSet computeTags(CopyIndex first, CopyIndex second) {
    long[] tags = new long[first.getSize() + second.getSize()];
    cipher.getTags().apply(first.getAddresses(), 0, first.getSize(), tags, 0);
    cipher.getTags().apply(second.getAddresses(), 0, second.getSize(), tags, first.getSize());
    return LongHashSet.from(tags);
  }
}
