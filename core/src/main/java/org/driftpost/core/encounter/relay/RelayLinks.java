package org.driftpost.core.encounter.relay;

import com.carrotsearch.hppc.LongIntHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.encounter.NodeParts;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Durations;
import org.driftpost.core.model.Role;
import org.driftpost.core.policy.Policies;
import org.jspecify.annotations.Nullable;

/** Wires the links that have a blind relay at one end, and keeps what outlives one of them. */
public final class RelayLinks {
  /** A relay can withhold a block to see who asks again. */
  private static final int DAILY_REQUEST_LIMIT = 2;

  private final NodeParts node;

  /** Null unless this node is a blind relay. */
  private final @Nullable BlockLog log;

  private final LongIntHashMap requestCounts = new LongIntHashMap();
  private final List<RelayEnd.Changes> pendingChanges = new ArrayList<>();
  private long requestDay;
  private long reportEndMillis = Long.MIN_VALUE;
  private int reportCount;
  private long linkCount;
  private long streamNumber;
  private boolean logFrozen;

  public RelayLinks(NodeParts node, SharedStorage storage) {
    this.node = node;
    log = Policies.isBlindRelay(node.network(), node.role()) ? new BlockLog(node, storage) : null;
    if (log == null) {
      BlockLog.deleteFiles(storage);
    }
  }

  /** On a full disk, drops some of a blind relay's blocks for the sake of its own records. */
  public void freeDiskSpace() {
    if (log != null && !logFrozen) {
      log.freeDiskSpace();
    }
  }

  /** Returns how many envelopes a blind relay's blocks have space for; it cannot count them. */
  public int getEnvelopeCapacity() {
    return log == null ? 0 : log.getBlockCount() * BlockFormat.ENTRY_COUNT;
  }

  public long getLogBytes() {
    return log == null ? 0 : log.getBytes();
  }

  /** Returns whether this node or a peer that claims {@code peerRole} is a blind relay. */
  public boolean isRelayLink(Role peerRole) {
    return log != null || Policies.isBlindRelay(node.network(), peerRole);
  }

  /** Returns this node's end of a link for which {@link #isRelayLink} holds. */
  public RelaySession startSession(LinkProperties link) {
    return log == null
        ? new PhoneEnd(node, this, link)
        : new RelayEnd(node, log, this::commitChanges, link, ++linkCount);
  }

  /**
   * Changes wait while the log is frozen, and then apply in an order that their content decides.
   */
  public void setLogFrozen(boolean frozen) {
    logFrozen = frozen;
    applyPendingChanges();
  }

  private void commitChanges(RelayEnd.Changes changes) {
    pendingChanges.add(changes);
    applyPendingChanges();
  }

  private void applyPendingChanges() {
    if (logFrozen || log == null) {
      return;
    }
    log.removeExpired();
    pendingChanges.sort(Comparator.comparingLong(RelayEnd.Changes::getNonce));
    // Changes without an upload have no order, so all share one number.
    streamNumber++;
    for (RelayEnd.Changes changes : pendingChanges) {
      for (BlockLog.Entry entry : changes.sentEntries()) {
        entry.streamCount++;
        entry.lastStreamNumber = streamNumber;
      }
      if (!changes.uploads().isEmpty()) {
        RelayEnd source = changes.source();
        source.handleAppended(log.append(changes.uploads(), source.linkNumber));
        node.receiver().handleChange();
      }
    }
    pendingChanges.clear();
  }

  public void runDueTasks() {
    if (log != null && !logFrozen) {
      log.removeExpired();
    }
  }

  /** Forgets what a relay could use to recognize the phone in its next stay. */
  public void handleStayEnded() {
    requestCounts.release();
    reportEndMillis = Long.MIN_VALUE;
  }

  /**
   * Counts an envelope that a relay wrote. All links share the limit, since anyone can open one.
   */
  boolean tryTakeReport() {
    long nowMillis = node.platform().clock().getMonotonicMillis();
    if (nowMillis >= reportEndMillis) {
      reportEndMillis = nowMillis + BlockFormat.REPORT_PERIOD_MILLIS;
      reportCount = 0;
    }
    return ++reportCount <= BlockFormat.MAX_REPORT_COUNT;
  }

  /** Counts a request for {@code address}, and returns whether it is allowed. */
  boolean tryTakeRequest(long address) {
    long day = node.clock().getNowSeconds() / Durations.DAY_SECONDS;
    if (day != requestDay) {
      requestDay = day;
      requestCounts.release();
    }
    return requestCounts.addTo(address, 1) <= DAILY_REQUEST_LIMIT;
  }
}
