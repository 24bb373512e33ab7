package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongFloatHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.carry.BatchReader;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.Share;
import org.driftpost.core.carry.SlotSet;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.CompactCopies;
import org.driftpost.core.encounter.wire.HintLevels;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.OfferFormat;
import org.driftpost.core.encounter.wire.RecordBuilder;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Revision;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.policy.Forwarding;
import org.driftpost.core.policy.OfferQueue;
import org.driftpost.core.policy.Selection;
import org.jspecify.annotations.Nullable;

/** The giver's side of a round: offers copies, and sends those that are wanted. */
final class OfferSender {
  /** The next offer goes out while the wanted copies last this long, to keep the link busy. */
  private static final float PIPELINE_SECONDS = 1;

  private static final int MEAN_COPY_BYTES = 150;

  /** The entry of a candidate that is not offered, because it is gone, queried or the peer's. */
  private static final int SKIPPED = -1;

  /**
   * An unanswered offer. The arrays have an element for each candidate.
   *
   * @param entries each candidate's entry of {@link OfferedEntries}, or {@link #SKIPPED}
   * @param addresses those of the listed entries
   * @param hints the record of the listed entries' hint levels, if any is above 0
   * @param weights the offered weight, which is negative unless this offer lists the candidate
   */
  private record OpenOffer(
      OfferFormat format,
      Offer.Encoded encoded,
      byte @Nullable [] hints,
      long[] addresses,
      IntArrayList positions,
      int[] entries,
      float[] weights) {}

  private final AddressPrf salt;
  private final OfferedEntries entries = new OfferedEntries();
  private final NodeParts node;
  private final HandoffGiver giver;
  private final Forwarding forwarding;
  private final RecordBuilder cached;
  private final RecordBuilder counted;
  private final BatchReader reader;
  private final int pipelineCount;
  private final LinkHistory history;

  /** The weights that have left in this round, by label and address. */
  private final LongFloatHashMap[] sentWeights = {new LongFloatHashMap(), new LongFloatHashMap()};

  /** By label, the copies that the peer has offered in this round, and so holds. */
  private final SlotSet[] peerCopies = new SlotSet[Label.VALUES.size()];

  private final Revision revision;
  private final OfferQueue queue;
  private @Nullable OpenOffer openOffer;

  /** The record of the open offer, while only its hint levels have left. */
  private byte @Nullable [] unsentOffer;

  private HintLevels answerHints = HintLevels.NONE;
  private long[] queriedAddresses = {};
  private boolean padding;
  private int sentOfferCount;
  private int nextOfferCount;
  private long remainingBytes;

  OfferSender(LinkSession session, int roundNumber, Forwarding forwarding, Revision revision) {
    this.revision = revision;
    salt = session.createSalt(roundNumber, true);
    this.forwarding = forwarding;
    node = session.node();
    Arrays.setAll(peerCopies, i -> new SlotSet(node.copies().getCopies(Label.VALUES.get(i))));
    giver = session.giver();
    history = session.history();
    history.startRound(roundNumber, node.platform().clock().getMonotonicMillis());
    queue = forwarding.selectOffered();
    remainingBytes = forwarding.getPayloadBudgetBytes();
    LinkProperties link = session.link();
    cached = new RecordBuilder(RecordKind.COPIES, link);
    counted = new RecordBuilder(RecordKind.BATCH, link);
    reader = new BatchReader(node.copies(), Batch.COPY_PREFIX_BYTES);
    pipelineCount = 1 + (int) (link.bytesPerSecond() * PIPELINE_SECONDS / MEAN_COPY_BYTES);
    nextOfferCount = forwarding.getListing().firstOfferCount();
    padding = roundNumber == 0 && forwarding.getListing().isPadded();
  }

  /**
   * Keeps the {@code addresses} of an extended query, with its {@code values}, out of the offers.
   */
  void excludeQueried(long[] addresses, int[] values) {
    queriedAddresses = addresses;
    entries.addQueried(values);
  }

  SlotSet getPeerCopies(Label label) {
    return peerCopies[label.ordinal()];
  }

  boolean isComplete() {
    return openOffer == null && !hasWantedCopy() && !needsOffer();
  }

  private boolean needsOffer() {
    return padding
        || (remainingBytes > 0
            && sentOfferCount < Offer.MAX_COUNT_PER_ROUND
            && queue.needsOffer(pipelineCount));
  }

  private boolean hasWantedCopy() {
    return remainingBytes > 0 && queue.peekWanted() != OfferQueue.NONE;
  }

  byte @Nullable [] pollOffer() {
    if (openOffer != null || !needsOffer()) {
      byte[] record = unsentOffer;
      unsentOffer = null;
      return record;
    }
    // An unsent envelope is offered in every stay, so its share and the number of entries would
    // identify its author to a peer without the zone key.
    boolean padded = padding || !forwarding.disclosure().carriedCopies();
    // The first offer has the most valuable copies, for which a false match costs most.
    boolean compact = revision == Revision.EXTENDED && sentOfferCount > 0;
    // An observer who knew the number of entries would see how well the shares compress.
    int maxCount = nextOfferCount - (compact ? node.random().nextInt(nextOfferCount / 8 + 1) : 0);
    openOffer =
        createOffer(
            compact ? OfferFormat.COMPACT : OfferFormat.FIXED,
            queue.pollOffered(maxCount, padded),
            padded ? maxCount : 0);
    padding = false;
    sentOfferCount++;
    nextOfferCount = Math.min(Offer.MAX_ENTRY_COUNT, 2 * nextOfferCount);
    byte[] record = openOffer.encoded().record();
    unsentOffer = openOffer.hints() == null ? null : record;
    return openOffer.hints() == null ? record : openOffer.hints();
  }

  private OpenOffer createOffer(OfferFormat format, IntArrayList positions, int minEntryCount) {
    Selection selection = queue.getSelection();
    int[] slots = selection.findSlots(positions);
    long[] candidateAddresses = selection.getAddresses(positions);
    int[] candidateValues = Offer.computeValues(salt, candidateAddresses);
    int[] candidateEntries = new int[slots.length];
    float[] weights = new float[slots.length];
    int[] values = new int[Math.max(minEntryCount, slots.length)];
    // Each random byte rounds the share that replaces it.
    byte[] shares = node.random().nextBytes(values.length);
    byte[] levels = new byte[values.length];
    long[] addresses = new long[values.length];
    boolean disclosed = forwarding.disclosure().carriedCopies();
    entries.reserve(candidateValues);
    Arrays.stream(peerCopies).forEach(SlotSet::update);
    int count = 0;
    for (int i = 0; i < slots.length; i++) {
      int position = positions.buffer[i];
      int entry = entries.findEntry(candidateValues[i]);
      boolean skipped =
          slots[i] == CopyIndex.ABSENT
              || getPeerCopies(selection.getLabel(position)).contains(slots[i])
              || (entries.isQueried(entry)
                  && org.bouncycastle.util.Arrays.contains(
                      queriedAddresses, candidateAddresses[i]));
      candidateEntries[i] = skipped ? SKIPPED : entry;
      weights[i] = -1;
      if (!skipped && entries.tryAdd(entry, candidateValues[i])) {
        Share share =
            disclosed ? forwarding.getShare(selection.getIndex(position), slots[i]) : Share.NONE;
        weights[i] = share.weight();
        values[count] = format.truncateValue(candidateValues[i]);
        shares[count] = format.encodeShare(share, shares[count]);
        addresses[count] = candidateAddresses[i];
        levels[count] = (byte) forwarding.getHintLevel(selection.getIndex(position), slots[i]);
        count++;
      }
    }
    int entryCount = Math.max(minEntryCount, count);
    Offer offer = new Offer(Arrays.copyOf(values, entryCount), Arrays.copyOf(shares, entryCount));
    if (count < entryCount) {
      addPadding(offer.values(), offer.shares(), count);
    }
    Offer.Encoded encoded = format.encodeOffer(offer);
    // What precedes a fixed offer has one length too.
    byte[] hints = format == OfferFormat.COMPACT ? HintLevels.encodeOffered(encoded, levels) : null;
    return new OpenOffer(format, encoded, hints, addresses, positions, candidateEntries, weights);
  }

  /** As in an announcement, a padding entry is the value of its position in the round. */
  private void addPadding(int[] values, byte[] shares, int start) {
    long[] positions = new long[values.length - start];
    Arrays.setAll(positions, i -> (long) sentOfferCount * Offer.MAX_ENTRY_COUNT + start + i);
    System.arraycopy(Offer.computeValues(salt, positions), 0, values, start, positions.length);
    Arrays.fill(shares, start, shares.length, Share.NONE.encode(node.random()));
  }

  /** Keeps {@code hints} for the answer that follows. */
  void handleAnswerHints(HintLevels hints) {
    answerHints = hints;
  }

  void handleAnswer(OfferFormat format, ByteBuffer body) {
    OpenOffer offer = openOffer;
    if (offer == null || offer.format() != format) {
      throw new MalformedDataException("answer without an open offer of format " + format);
    }
    openOffer = null;
    byte[] answers = format.decodeAnswers(offer.encoded(), body);
    byte[] levels =
        answerHints.expandAnswered(offer.encoded(), entry -> salt.apply(offer.addresses()[entry]));
    answerHints = HintLevels.NONE;
    Selection selection = queue.getSelection();
    int[] slots = selection.findSlots(offer.positions());
    int listedCount = 0;
    for (int i = 0; i < slots.length; i++) {
      int position = offer.positions().buffer[i];
      int entry = offer.entries()[i];
      boolean listed = offer.weights()[i] >= 0;
      if (listed) {
        entries.setAnswer(entry, answers[listedCount++]);
      }
      int answer = entry == SKIPPED ? Offer.HELD : entries.getAnswer(entry);
      if (answer == Offer.WANTED) {
        if (!history.isWithheld(selection.getAddresses()[position])) {
          queue.handleWanted(position);
          selection.getIndex(position).prefetchPayload(Math.max(0, slots[i]));
        }
      } else if (answer == Offer.VACCINATED) {
        queue.handleVaccinated(position);
      } else if (listed && slots[i] != CopyIndex.ABSENT) {
        boolean atRelay =
            answer == Offer.HELD_AT_RELAY
                && answers[listedCount - 1]
                    == format.createRelayAnswer(salt, offer.addresses()[listedCount - 1]);
        forwarding.handlePeerHolds(
            selection.getIndex(position), slots[i], offer.weights()[i], atRelay);
        if (levels[listedCount - 1] > 0) {
          forwarding.mergeHintLevel(
              selection.getIndex(position), slots[i], levels[listedCount - 1]);
        }
      }
    }
  }

  /** Takes back the weight of each sent copy that the peer has not stored. */
  void handleDeclined(ByteBuffer body) {
    for (long address : RecordKind.readLongs(body)) {
      if (restoreWeight(address)) {
        history.markDeclined(address);
      }
    }
  }

  /** Takes back the weight of each copy of a record that may not have reached the peer. */
  void handleLostCopies(Batch batch) {
    for (int offset : batch.offsets()) {
      restoreWeight(Envelope.getAddress(batch.buffer(), offset));
    }
  }

  /** Returns whether this round has sent weight of {@code address}, which the copy now regains. */
  private boolean restoreWeight(long address) {
    boolean restored = false;
    for (Label label : Label.VALUES) {
      float weight = sentWeights[label.ordinal()].remove(address);
      CopyIndex index = node.copies().getCopies(label);
      int slot = index.find(address);
      if (weight > 0 && slot != CopyIndex.ABSENT) {
        forwarding.handleDeclined(index, slot, weight);
        restored = true;
      }
    }
    return restored;
  }

  /** Returns the next record of handoffs or of cache copies. */
  byte @Nullable [] pollCopies() {
    boolean progressing = true;
    do {
      while (progressing && !cached.isFull() && !counted.isFull()) {
        progressing = hasWantedCopy() && addCopy(queue.peekWanted());
      }
    } while (!cached.tryFinishReads(reader));
    byte[] batch = counted.poll();
    if (batch != null) {
      giver.handleBatchSent();
      return batch;
    }
    byte[] copies = cached.poll();
    return copies == null || revision == Revision.BASE ? copies : CompactCopies.encode(copies);
  }

  /** Returns false if the copy must wait for an open handoff to end. */
  private boolean addCopy(int position) {
    Selection selection = queue.getSelection();
    CopyIndex index = selection.getIndex(position);
    int slot = selection.findSlot(position);
    int availableCount =
        slot == CopyIndex.ABSENT ? 0 : node.copies().getAvailableCount(index, slot);
    // Binary spray: the peer gets half of the count, and otherwise a cache copy.
    int givenCount = Math.min(HandoffLedger.MAX_GIVEN_COUNT, availableCount / 2);
    if (givenCount > 0 && !giver.canReserve()) {
      return false;
    }
    RecordBuilder record = givenCount > 0 ? counted : cached;
    int prefixBytes = givenCount > 0 ? Batch.HANDOFF_PREFIX_BYTES : Batch.COPY_PREFIX_BYTES;
    byte[] buffer = record.getBuffer();
    int offset = record.getSize() + prefixBytes;
    int length = slot == CopyIndex.ABSENT ? 0 : reader.scheduleRead(index, slot, buffer, offset);
    queue.handleSent(position, length);
    if (length == 0) {
      return true;
    }
    Share share = forwarding.getShare(index, slot);
    forwarding.handleSent(index, slot, share);
    history.markSent(index.getAddress(slot));
    sentWeights[selection.getLabel(position).ordinal()].addTo(
        index.getAddress(slot), share.weight());
    Batch.writeAttributes(buffer, offset, share.encode(node.random()), index.getHint(slot));
    record.addBytes(prefixBytes + length);
    remainingBytes -= length;
    if (givenCount > 0) {
      buffer[offset - 3] = (byte) givenCount;
      giver.reserve(selection.getLabel(position), index.getAddress(slot), givenCount);
    }
    node.receiver().markSent(index, slot);
    return true;
  }
}
