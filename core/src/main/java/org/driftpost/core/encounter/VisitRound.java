package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.RelayClaim;
import org.driftpost.core.encounter.wire.VisitClaim;
import org.driftpost.core.encounter.wire.WrappedItems;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.policy.RelayVisit;
import org.jspecify.annotations.Nullable;

/** A phone's round with a blind relay: uploads, downloads, and on a slow link requests. */
final class VisitRound implements Round {
  /**
   * What the phone's keys and position allow at this relay.
   *
   * @param cipherFactory returns the cipher for the relay's claim, or null without the zone key
   * @param uploading whether the phone is sure of the site, and has the zone key
   * @param receiving whether it requests its own messages
   */
  record Access(
      Function<RelayClaim, @Nullable SiteCipher> cipherFactory,
      boolean uploading,
      boolean receiving,
      VisitClaim claim,
      LongConsumer cursorListener,
      RequestLimiter limiter,
      PeriodicQuota quota) {}

  private final CopyStore copies;
  private final CopyReceiver receiver;
  private final RelayVisit visit;
  private final RoundLink link;
  private final Access access;
  private final Requester requester;
  private final BooleanSupplier plainLimiter;
  private final ZoneMap zones;
  private final PeerAnnouncement announcement = new PeerAnnouncement();
  private final PeerAnnouncement inventory = new PeerAnnouncement();
  private final ArrayDeque<byte[]> urgentRecords = new ArrayDeque<>();
  private @Nullable RelayClaim relayClaim;
  private @Nullable SiteCipher cipher;
  private @Nullable Downloader downloader;
  private @Nullable Uploader uploader;
  private boolean awaitingInventory;

  VisitRound(
      CopyStore copies,
      CopyReceiver receiver,
      RelayVisit visit,
      RoundLink link,
      Access access,
      Requester requester,
      BooleanSupplier plainLimiter,
      ZoneMap zones) {
    this.copies = copies;
    this.receiver = receiver;
    this.visit = visit;
    this.link = link;
    this.access = access;
    this.requester = requester;
    this.plainLimiter = plainLimiter;
    this.zones = zones;
    urgentRecords.add(access.claim().encode());
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    Downloader current = downloader;
    if (kind == RecordKind.RELAY_CLAIM) {
      handleClaim(RelayClaim.decode(body));
    } else if (kind == RecordKind.INVENTORY && awaitingInventory) {
      handleInventory(Page.decode(body));
    } else if (kind == RecordKind.PAGE && !link.properties().isFast()) {
      handlePage(Page.decode(body));
    } else if (kind == RecordKind.COPIES) {
      handlePlainEnvelopes(Batch.decodeCopies(body));
    } else if (kind == RecordKind.CURSOR) {
      access.cursorListener().accept(body.getLong());
    } else if (kind == RecordKind.REPLY || kind == RecordKind.WRAPPED_ITEMS) {
      // A phone without the key checks the format too, or an error would show that it has one.
      WrappedItems.forEach(
          body,
          offset -> {
            if (current != null && kind == RecordKind.REPLY) {
              current.handleReply(body.array(), offset);
            } else if (current != null) {
              current.handleStreamed(body.array(), offset);
            }
          });
    }
  }

  private void handleClaim(RelayClaim claim) {
    if (relayClaim != null) {
      throw new MalformedDataException("second claim in one round");
    }
    relayClaim = claim;
    awaitingInventory = claim.inventory();
    cipher = access.cipherFactory().apply(claim);
    if (cipher == null) {
      return;
    }
    downloader = new Downloader(copies, receiver, visit, cipher, zones);
    if (access.receiving() && !link.properties().isFast()) {
      requester.expectMessages(Role.RELAY, cipher.getTags());
    }
    if (!awaitingInventory) {
      startUpload(null);
    }
  }

  private void handleInventory(Page page) {
    ValueTable table = inventory.addPage(page);
    if (page.last()) {
      awaitingInventory = false;
      startUpload(table);
    }
  }

  private void startUpload(@Nullable ValueTable listed) {
    if (cipher != null && access.uploading()) {
      uploader = new Uploader(copies, receiver, visit, cipher, link, access.quota(), listed);
    }
  }

  private void handlePage(Page page) {
    byte[] request =
        requester.requestFixed(
            announcement.addPage(page), page, access.limiter(), visit.isIsolated());
    if (request != null) {
      urgentRecords.add(request);
    }
  }

  private void handlePlainEnvelopes(Batch batch) {
    CopyIndex index = copies.getCopies(Label.LOCAL);
    for (int i = 0; i < batch.offsets().length && plainLimiter.getAsBoolean(); i++) {
      int offset = batch.offsets()[i];
      receiver.deliverIfOwn(batch.buffer(), offset);
      int slot =
          index.contains(Envelope.getAddress(batch.buffer(), offset))
              ? CopyIndex.ABSENT
              : receiver.storeCached(batch.buffer(), offset, 0);
      if (slot != CopyIndex.ABSENT) {
        visit.handlePlainReceived(index, slot);
      }
    }
  }

  @Override
  public byte @Nullable [] pollUrgent() {
    return urgentRecords.poll();
  }

  @Override
  public byte @Nullable [] pollBulk() {
    return uploader == null ? null : uploader.pollRecord();
  }

  @Override
  public boolean isComplete() {
    return relayClaim != null && !awaitingInventory;
  }
}
