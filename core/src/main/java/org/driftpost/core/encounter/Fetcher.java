package org.driftpost.core.encounter;

import com.carrotsearch.hppc.LongHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.driftpost.core.carry.CopyIndex;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.SaltedLookup;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;
import org.driftpost.core.encounter.wire.Query;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.Request;
import org.driftpost.core.encounter.wire.Revision;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Role;
import org.driftpost.core.policy.Forwarding;
import org.jspecify.annotations.Nullable;

/** Both sides of how recipients find their envelopes in a round: by queries, or announcements. */
final class Fetcher {
  private static final int MAX_QUERY_REPLY_COUNT = 1024;

  /** A copy that the peer's request or query has matched. The holder keeps it. */
  record Reply(CopyIndex index, long address) {}

  private final NodeParts node;
  private final boolean firstRound;
  private final boolean fastLink;
  private final AddressPrf ownSalt;
  private final AddressPrf peerSalt;
  private final Forwarding forwarding;
  private final AddressSearch search;
  private final VaccineSender vaccines;
  private final SaltedLookup lookup;
  private final Revision revision;
  private final ArrayDeque<Reply> replies = new ArrayDeque<>();

  /** The matches of the peer's query, which its requests may name again. */
  private final LongHashSet queriedAddresses = new LongHashSet();

  private final ArrayDeque<byte[]> requests = new ArrayDeque<>();
  private @Nullable Announcer announcer;
  private @Nullable Query unsentQuery;
  private boolean queryReceived;
  private @Nullable ValueTable announcedValues;
  private boolean lastPageReceived;
  private boolean wholeRequested;
  private boolean awaitsRequests;

  Fetcher(
      LinkSession session,
      int roundNumber,
      Role peerRole,
      Forwarding forwarding,
      VaccineSender vaccines,
      SaltedLookup lookup,
      Revision revision) {
    this.revision = revision;
    this.lookup = lookup;
    this.forwarding = forwarding;
    this.vaccines = vaccines;
    node = session.node();
    firstRound = roundNumber == 0;
    fastLink = session.link().isFast();
    ownSalt = session.createSalt(roundNumber, true);
    peerSalt = session.createSalt(roundNumber, false);
    search = new AddressSearch(session, peerRole);
    int queryCount = forwarding.getListing().queryCount();
    if (queryCount > 0) {
      unsentQuery = search.createQuery(forwarding.disclosure(), queryCount, ownSalt, revision);
      wholeRequested = unsentQuery.announcement() == Query.Announcement.WHOLE;
    } else {
      startAnnouncement(false);
    }
  }

  private void startAnnouncement(boolean whole) {
    Forwarding.Listing listing = forwarding.getListing();
    int paddedCount = firstRound && listing.isPadded() ? listing.announcedCount() : 0;
    announcer =
        new Announcer(
            forwarding.selectAnnounced(whole), ownSalt, paddedCount, listing.marginBits());
  }

  void handleRecord(byte kind, ByteBuffer body) {
    if (kind == RecordKind.QUERY) {
      handleQuery(Query.decode(body));
    } else if (kind == RecordKind.EXTENDED_QUERY && revision == Revision.EXTENDED) {
      handleQuery(Query.decode(body, revision));
    } else if (kind == RecordKind.PAGE) {
      handlePage(Page.decode(body));
    } else if (kind == RecordKind.REQUEST && announcer != null) {
      Request request = Request.decode(body);
      announcer.handleRequest(request);
      awaitsRequests &= request.entries().length > 0;
    }
  }

  private void handleQuery(Query query) {
    if (queryReceived) {
      throw new MalformedDataException("second query in one round");
    }
    queryReceived = true;
    if (query.announcement() != Query.Announcement.NONE && announcer == null) {
      awaitsRequests = query.announcement() == Query.Announcement.WHOLE && fastLink;
      startAnnouncement(awaitsRequests);
    }
    if (query.values().length > 0 && forwarding.disclosure().carriedCopies()) {
      if (query.revision() == Revision.EXTENDED) {
        findQueried(query);
      } else {
        scanForQueried(query);
      }
    }
  }

  private void findQueried(Query query) {
    SaltedLookup.Matches matches = lookup.findMatches(query.values(), Query.VALUE_BITS);
    for (Label label : Label.VALUES) {
      CopyIndex index = node.copies().getCopies(label);
      for (int slot : matches.getSlots(index)) {
        if (slot != CopyIndex.ABSENT) {
          addReply(index, index.getAddress(slot));
        }
      }
    }
  }

  /** Shares the round's one pass over the store with the offers, which follow the query. */
  private void scanForQueried(Query query) {
    ValueTable table = new ValueTable(Query.VALUE_BITS);
    table.addPage(query.values());
    CopyIndex localCopies = node.copies().getCopies(Label.LOCAL);
    CopyIndex privateCopies = node.copies().getCopies(Label.PRIVATE);
    lookup.scanStore(
        (index, firstSlot, hashes, count) -> {
          if (index == localCopies || index == privateCopies) {
            table.forEachMatch(
                hashes, count, i -> addReply(index, index.getAddress(firstSlot + i)));
          }
        });
  }

  private void handlePage(Page page) {
    ValueTable table = announcedValues == null ? new ValueTable(page.valueBits()) : announcedValues;
    if (lastPageReceived
        || page.valueBits() != table.valueBits
        || table.getSize() == Page.MAX_PAGE_COUNT * Page.ENTRY_COUNT) {
      throw new MalformedDataException(
          "a page after " + table.getSize() + " values does not continue the announcement");
    }
    announcedValues = table;
    lastPageReceived = page.last();
    table.addPage(page.values());
    if (forwarding.disclosure().resident()) {
      boolean withDecoy = forwarding.getListing().isPadded();
      search
          .createRequests(table, page, peerSalt, withDecoy)
          .forEach(request -> requests.add(request.encode()));
    }
    if (page.last() && wholeRequested) {
      requests.add(Request.LAST.encode());
    }
    if (page.last()) {
      vaccines.addAnnounced(table, peerSalt, forwarding);
    }
  }

  private void addReply(CopyIndex index, long address) {
    if (replies.size() < MAX_QUERY_REPLY_COUNT) {
      replies.add(new Reply(index, address));
      queriedAddresses.add(address);
    }
  }

  /** Passes the addresses and the values of the unsent query, if there is one. */
  void passQueried(BiConsumer<long[], int[]> consumer) {
    if (unsentQuery != null) {
      consumer.accept(search.getQueriedAddresses(), unsentQuery.values());
    }
  }

  byte @Nullable [] pollQuery() {
    Query query = unsentQuery;
    unsentQuery = null;
    return query == null ? null : query.encode();
  }

  /** Returns the next request or reply. */
  byte @Nullable [] pollUrgent() {
    byte[] record = requests.poll();
    for (Reply reply; record == null && (reply = pollReply()) != null; ) {
      int slot = reply.index.find(reply.address);
      if (slot != CopyIndex.ABSENT) {
        record = node.createCopyRecord(RecordKind.REPLY, reply.index, slot);
      }
    }
    return record;
  }

  private @Nullable Reply pollReply() {
    if (!replies.isEmpty() || announcer == null) {
      return replies.poll();
    }
    Reply reply;
    do {
      reply = announcer.pollReply();
    } while (reply != null && queriedAddresses.contains(reply.address));
    return reply;
  }

  /** The next round does not repeat a whole announcement, so it must wait for the last request. */
  boolean isComplete() {
    return !awaitsRequests;
  }

  byte @Nullable [] pollPage() {
    return announcer == null ? null : announcer.pollPage();
  }
}
