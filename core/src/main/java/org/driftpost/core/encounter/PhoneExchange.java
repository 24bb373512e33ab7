package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.Offer;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.policy.Forwarding;
import org.jspecify.annotations.Nullable;

/** What follows the claims between two carriers: announcements, offers, copies and vaccines. */
final class PhoneExchange implements Round {
  /** Bounds the scans of all holdings that a peer can cause in one round. */
  private static final int MAX_OFFER_COUNT = 64;

  private final CopyStore copies;
  private final CopyReceiver receiver;
  private final RoundLink link;
  private final Forwarding forwarding;
  private final Requester requester;
  private final boolean withDecoys;
  private final Announcer announcer;
  private final PeerAnnouncement peerAnnouncement = new PeerAnnouncement();
  private final OfferSender offers;
  private final VaccineSender vaccines;
  private final ArrayDeque<byte[]> answers = new ArrayDeque<>();
  private int peerOfferCount;

  /** Announcement bytes minus all other bulk bytes; the kind that is behind goes next. */
  private long announcementLeadBytes;

  PhoneExchange(
      CopyStore copies,
      CopyReceiver receiver,
      RoundLink link,
      Forwarding forwarding,
      Requester requester,
      OfferSender offers,
      boolean withDecoys) {
    this.copies = copies;
    this.receiver = receiver;
    this.link = link;
    this.forwarding = forwarding;
    this.requester = requester;
    this.offers = offers;
    this.withDecoys = withDecoys;
    announcer =
        new Announcer(
            copies,
            receiver,
            forwarding.selectAnnounced(),
            link.ownSalt(),
            forwarding.getAnnouncementMarginBits());
    vaccines = new VaccineSender(copies, forwarding, link.properties());
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    switch (kind) {
      case RecordKind.PAGE -> handlePage(Page.decode(body));
      case RecordKind.REQUEST -> announcer.handleRequest(Request.decode(body));
      case RecordKind.REPLY -> handleReply(body);
      case RecordKind.OFFER -> handleOffer(Offer.decode(body));
      case RecordKind.OFFER_ANSWER -> offers.handleAnswer(body);
      case RecordKind.COPIES -> handleCopies(Batch.decodeCopies(body));
      case RecordKind.BATCH -> link.handoffs().handleBatch(Batch.decodeHandoffs(body), forwarding);
      case RecordKind.VACCINES -> handleVaccines(body);
      default -> {}
    }
  }

  private void handlePage(Page page) {
    ValueTable table = peerAnnouncement.addPage(page);
    if (forwarding.getDisclosure().requests()) {
      byte[] request = requester.requestAll(table, page, withDecoys);
      if (request != null) {
        answers.add(request);
      }
    }
    if (page.last()) {
      vaccines.addMatches(table, link.peerSalt(), true, (slot, position) -> {});
    }
  }

  private void handleReply(ByteBuffer body) {
    if (!body.hasRemaining() || Envelope.getLength(body.get(body.position())) != body.remaining()) {
      throw new MalformedDataException(
          "reply of " + body.remaining() + " bytes is not one envelope");
    }
    receiver.deliverIfOwn(body.array(), body.position());
  }

  /** Answers from the labels that the link can see, and takes the weight of held envelopes. */
  private void handleOffer(Offer offer) {
    if (++peerOfferCount > MAX_OFFER_COUNT) {
      throw new MalformedDataException("more than " + MAX_OFFER_COUNT + " offers in one round");
    }
    int[] entries = offer.entries();
    int[] values = new int[entries.length];
    Arrays.setAll(values, i -> Offer.getValue(entries[i]));
    ValueTable table = new ValueTable(Offer.VALUE_BITS);
    table.addAll(values);
    byte[] codes = new byte[entries.length];
    vaccines.addMatches(
        table, link.peerSalt(), false, (slot, position) -> codes[position] = Offer.VACCINATED);
    for (Label label : forwarding.getDisclosure().labels()) {
      CopyIndex index = copies.getCopies(label);
      table.scan(
          index,
          null,
          link.peerSalt(),
          (slot, position) -> {
            if (codes[position] == Offer.WANTED) {
              int entry = entries[position];
              codes[position] =
                  (byte) (forwarding.isAtRelay(index, slot) ? Offer.HELD_AT_RELAY : Offer.HELD);
              forwarding.mergeOffer(index, slot, Offer.getShare(entry), Offer.isAtRelay(entry));
            }
          });
    }
    answers.add(Offer.encodeAnswers(codes));
  }

  private void handleCopies(Batch batch) {
    for (int item = 0; item < batch.offsets().length; item++) {
      receiver.deliverIfOwn(batch.buffer(), batch.offsets()[item]);
      int slot = receiver.storeCached(batch.buffer(), batch.offsets()[item], batch.getShare(item));
      if (slot != CopyIndex.ABSENT) {
        forwarding.handleReceived(
            copies.getCopies(Label.LOCAL),
            slot,
            batch.getShare(item),
            batch.getHint(item),
            batch.isAtRelay(item));
      }
    }
  }

  private void handleVaccines(ByteBuffer body) {
    if (body.remaining() % Vaccine.BYTES != 0) {
      throw new MalformedDataException(body.remaining() + " bytes are not whole vaccines");
    }
    for (int offset = body.position(); offset < body.limit(); offset += Vaccine.BYTES) {
      receiver.applyVaccine(body.array(), offset);
    }
  }

  @Override
  public byte @Nullable [] pollUrgent() {
    return answers.isEmpty() ? announcer.pollReply() : answers.remove();
  }

  /** Pages share the airtime evenly with offers, copies and vaccines. */
  @Override
  public byte @Nullable [] pollBulk() {
    if (!announcer.hasPage() || announcementLeadBytes >= 0) {
      byte[] record = pollReplication();
      if (record != null) {
        announcementLeadBytes -= record.length;
        return record;
      }
    }
    if (!announcer.hasPage()) {
      return null;
    }
    byte[] page = announcer.createNextPage();
    announcementLeadBytes += page.length;
    return page;
  }

  private byte @Nullable [] pollReplication() {
    byte[] record = offers.pollOffer();
    record = record != null ? record : offers.pollCopies();
    return record != null ? record : vaccines.pollRecord();
  }

  @Override
  public boolean isComplete() {
    return offers.isComplete();
  }
}
