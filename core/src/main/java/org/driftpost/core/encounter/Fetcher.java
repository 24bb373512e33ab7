package org.driftpost.core.encounter;

import com.carrotsearch.hppc.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.Query;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.policy.Forwarding;
import org.jspecify.annotations.Nullable;

/** Both sides of how recipients find their envelopes in a round: by queries, or announcements. */
final class Fetcher {
  private final CopyStore copies;
  private final CopyReceiver receiver;
  private final RoundLink link;
  private final Forwarding forwarding;
  private final AddressSearch search;
  private final VaccineSender vaccines;
  private final ReplySender replies;
  private final PeerAnnouncement peerAnnouncement = new PeerAnnouncement();
  private final ArrayDeque<byte[]> requests = new ArrayDeque<>();
  private @Nullable Announcer announcer;
  private byte @Nullable [] query;
  private boolean queryReceived;

  Fetcher(
      CopyStore copies,
      CopyReceiver receiver,
      RoundLink link,
      Forwarding forwarding,
      AddressSearch search,
      VaccineSender vaccines) {
    this.copies = copies;
    this.receiver = receiver;
    this.link = link;
    this.forwarding = forwarding;
    this.search = search;
    this.vaccines = vaccines;
    replies = new ReplySender(copies, receiver);
    int queryCount = forwarding.getListing().queryCount();
    if (queryCount > 0) {
      query = search.createQuery(forwarding.getDisclosure(), queryCount, link.ownSalt()).encode();
    } else {
      startAnnouncement();
    }
  }

  private void startAnnouncement() {
    Forwarding.Listing listing = forwarding.getListing();
    announcer =
        new Announcer(
            forwarding.selectAnnounced(),
            link.ownSalt(),
            link.number() == 0 && listing.isPadded() ? listing.announcedCount() : 0,
            listing.marginBits());
  }

  void handleRecord(byte kind, ByteBuffer body) {
    if (kind == RecordKind.QUERY) {
      handleQuery(Query.decode(body));
    } else if (kind == RecordKind.PAGE) {
      handlePage(Page.decode(body));
    } else if (kind == RecordKind.REQUEST && announcer != null) {
      announcer.handleRequest(Request.decode(body), replies);
    } else if (kind == RecordKind.REPLY) {
      handleReply(body);
    }
  }

  private void handleQuery(Query query) {
    if (queryReceived) {
      throw new MalformedDataException("second query in one round");
    }
    queryReceived = true;
    if (query.announcementWanted() && announcer == null) {
      startAnnouncement();
    } else if (query.zones().length > 0) {
      ValueTable table = new ValueTable(Query.VALUE_BITS);
      table.addAll(query.values());
      for (Label label : forwarding.getDisclosure().labels()) {
        CopyIndex index = copies.getCopies(label);
        IntArrayList slots = forwarding.findTested(index, query.zones());
        table.scan(
            index, slots, link.peerSalt(), slot -> replies.add(index, index.getAddress(slot)));
      }
    }
  }

  private void handlePage(Page page) {
    ValueTable table = peerAnnouncement.addPage(page);
    if (forwarding.getDisclosure().resident()) {
      boolean withDecoy = forwarding.getListing().isPadded();
      Request request = search.createRequest(table, page, link.peerSalt(), withDecoy);
      if (request.entries().length > 0) {
        requests.add(request.encode());
      }
    }
    if (page.last()) {
      vaccines.addAnnounced(table, link.peerSalt());
    }
  }

  private void handleReply(ByteBuffer body) {
    if (!body.hasRemaining() || Envelope.getLength(body.get(body.position())) != body.remaining()) {
      throw new MalformedDataException(
          "reply of " + body.remaining() + " bytes is not one envelope");
    }
    receiver.deliverIfOwn(body.array(), body.position());
  }

  byte @Nullable [] pollQuery() {
    byte[] record = query;
    query = null;
    return record;
  }

  /** Returns the next request or reply. */
  byte @Nullable [] pollUrgent() {
    return requests.isEmpty() ? replies.pollRecord() : requests.remove();
  }

  byte @Nullable [] pollPage() {
    return announcer != null && announcer.hasPage() ? announcer.createNextPage() : null;
  }
}
