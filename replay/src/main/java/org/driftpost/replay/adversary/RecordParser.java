package org.driftpost.replay.adversary;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.BatchAnswer;
import org.driftpost.core.encounter.wire.Claim;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.encounter.wire.Salt;
import org.driftpost.replay.adversary.Observation.Trait;

/** Builds an {@link Observation} from the plaintext records on the box's side of an encounter. */
final class RecordParser {
  /** Later rounds mostly repeat the earlier announcements. */
  private static final int MAX_ANNOUNCEMENT_COUNT = 3;

  private final boolean baseline;
  private final boolean phoneInitiator;
  private final long nowSeconds;
  private final EnvelopeList.Builder shown = new EnvelopeList.Builder();
  private final EnvelopeList.Builder received = new EnvelopeList.Builder();
  private final EnvelopeList.Builder fetched = new EnvelopeList.Builder();
  private final List<Announcement> announcements = new ArrayList<>();
  private final List<byte[]> pages = new ArrayList<>();
  private final float[] traits = new float[Trait.values().length];
  private byte[] salt = new byte[0];
  private int round = -1;
  private int valueBits;
  private int requestedCount;
  private int highestRequestedPage;

  /** {@code nowSeconds} is the box's Unix time. */
  RecordParser(boolean baseline, boolean phoneInitiator, long nowSeconds) {
    this.baseline = baseline;
    this.phoneInitiator = phoneInitiator;
    this.nowSeconds = nowSeconds;
    set(Trait.CLAIM_LEVEL, -1);
    set(Trait.CLAIM_ZONE, -1);
  }

  void handleRecord(
      byte[] handshakeHash, boolean sentByBox, byte[] buffer, int offset, int length) {
    ByteBuffer body = ByteBuffer.wrap(buffer, offset, length);
    byte kind = body.get();
    if (kind == RecordKind.BATCH) {
      (sentByBox ? received : shown).addAll(Batch.decode(body), nowSeconds);
    } else if (kind == RecordKind.REPLY) {
      (sentByBox ? fetched : shown).add(buffer, offset + 1, 0, nowSeconds);
    } else if (!sentByBox) {
      handlePhoneRecord(handshakeHash, kind, body);
    }
  }

  private void handlePhoneRecord(byte[] handshakeHash, byte kind, ByteBuffer body) {
    switch (kind) {
      case RecordKind.HELLO -> {
        endAnnouncement(false);
        salt = Salt.deriveAnnouncementSalt(handshakeHash, phoneInitiator, ++round);
      }
      case RecordKind.CLAIM -> handleClaim(Claim.decode(body));
      case RecordKind.PAGE -> handlePage(Page.decode(body));
      case RecordKind.REQUEST -> handleRequest(Request.decode(body));
      case RecordKind.ACKNOWLEDGMENT ->
          add(Trait.ACCEPTED_COUNT, Integer.bitCount(BatchAnswer.decode(body).itemBits()));
      case RecordKind.CONFIRMATION ->
          add(Trait.KEPT_SHARE, Integer.bitCount(BatchAnswer.decode(body).itemBits()));
      case RecordKind.DIRECT -> add(Trait.DIRECT_BYTES, round == 0 ? body.remaining() : 0);
      default -> add(Trait.EXTENSION_BYTES, body.remaining());
    }
  }

  /** Keeps the most confident routing claim of all rounds. */
  private void handleClaim(Claim claim) {
    if (round == 0) {
      set(Trait.AGE_BAND, claim.ageBand());
    }
    byte[] routing = claim.routing();
    if (routing.length >= PosingEncounter.CLAIM_BYTES
        && (routing[0] & 0x0f) > get(Trait.CLAIM_LEVEL)) {
      int level = routing[0] & 0x0f;
      set(Trait.CLAIM_LEVEL, level);
      set(Trait.CLAIM_ZONE, level == 0 ? -1 : ByteBuffer.wrap(routing).getChar(1));
    }
  }

  private void handlePage(Page page) {
    add(Trait.ANNOUNCEMENT_BYTES, round == 0 ? page.content().length : 0);
    pages.add(page.content());
    valueBits = page.valueBits();
    if (page.last()) {
      endAnnouncement(true);
    }
  }

  /** A part of a fuse filter is of no use, but each Golomb-Rice page is. */
  private void endAnnouncement(boolean complete) {
    if (!pages.isEmpty()
        && (complete || !baseline)
        && announcements.size() < (baseline ? 1 : MAX_ANNOUNCEMENT_COUNT)) {
      announcements.add(new Announcement(salt, baseline, valueBits, pages.toArray(byte[][]::new)));
    }
    pages.clear();
  }

  private void handleRequest(Request request) {
    int previousHighestPage = highestRequestedPage;
    for (long entry : request.entries()) {
      int page = Request.getPageIndex(entry);
      add(Trait.FIRST_PAGE_SHARE, page == 0 ? 1 : 0);
      add(Trait.LATE_REQUEST_SHARE, page <= previousHighestPage && requestedCount > 0 ? 1 : 0);
      highestRequestedPage = Math.max(highestRequestedPage, page);
    }
    requestedCount += request.entries().length;
    add(Trait.REQUEST_COUNT, 1);
    set(Trait.MAX_REQUEST_SIZE, Math.max(get(Trait.MAX_REQUEST_SIZE), request.entries().length));
  }

  /** {@code airtimeBytes} is what the link could carry in the encounter's duration. */
  Observation finish(int box, int timeSeconds, float airtimeBytes) {
    endAnnouncement(false);
    EnvelopeList shownList = shown.build();
    set(Trait.AIRTIME_BYTES, airtimeBytes);
    set(Trait.MEAN_REQUEST_SIZE, requestedCount / Math.max(1, get(Trait.REQUEST_COUNT)));
    set(Trait.FIRST_PAGE_SHARE, get(Trait.FIRST_PAGE_SHARE) / Math.max(1, requestedCount));
    set(Trait.LATE_REQUEST_SHARE, get(Trait.LATE_REQUEST_SHARE) / Math.max(1, requestedCount));
    set(Trait.KEPT_SHARE, get(Trait.KEPT_SHARE) / Math.max(1, shownList.size()));
    return new Observation(
        box,
        timeSeconds,
        shownList,
        received.build(),
        fetched.build(),
        List.copyOf(announcements),
        traits);
  }

  float get(Trait trait) {
    return traits[trait.ordinal()];
  }

  private void set(Trait trait, float value) {
    traits[trait.ordinal()] = value;
  }

  private void add(Trait trait, int amount) {
    traits[trait.ordinal()] += (float) amount;
  }
}
