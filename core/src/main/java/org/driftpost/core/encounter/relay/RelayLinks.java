package org.driftpost.core.encounter.relay;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.channel.Endpoint;
import org.driftpost.core.encounter.CopyReceiver;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.policy.Policies;
import org.driftpost.core.policy.RelayVisit;
import org.driftpost.core.policy.RoutingPolicy;
import org.driftpost.core.routing.MovementTracker;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Wires the links that have a blind relay at one end, and keeps what outlives one of them. */
public final class RelayLinks {
  /** A relay can withhold a block to see who asks again. */
  private static final int DAILY_REQUEST_LIMIT = 2;

  private static final long DAY_SECONDS = 24 * 3600;

  private final NetworkFile network;
  private final Keyring keyring;
  private final MovementTracker movement;
  private final RoutingPolicy policy;
  private final CopyStore copies;
  private final Endpoint endpoint;
  private final CopyReceiver receiver;
  private final NodeClock clock;
  private final Platform platform;
  private final Counters counters;

  /** Null unless this node is a blind relay. */
  private final @Nullable BlockLog log;

  private final LongIntHashMap requestCounts = new LongIntHashMap();
  private final List<RelayEnd.Changes> pendingChanges = new ArrayList<>();
  private long requestDay;
  private long reportEndMillis = Long.MIN_VALUE;
  private int reportCount;
  private long linkCount;
  private boolean logFrozen;

  public RelayLinks(
      Role role,
      SharedStorage storage,
      NetworkFile network,
      Keyring keyring,
      MovementTracker movement,
      RoutingPolicy policy,
      CopyStore copies,
      Endpoint endpoint,
      CopyReceiver receiver,
      NodeClock clock,
      Platform platform,
      Counters counters) {
    this.network = network;
    this.keyring = keyring;
    this.movement = movement;
    this.policy = policy;
    this.copies = copies;
    this.endpoint = endpoint;
    this.receiver = receiver;
    this.clock = clock;
    this.platform = platform;
    this.counters = counters;
    log =
        Policies.isBlindRelay(network, role)
            ? new BlockLog(
                storage,
                clock,
                counters,
                () -> copies.getCacheBudgetBytes() - copies.getCacheBytes(Label.PRIVATE))
            : null;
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
    return log != null || Policies.isBlindRelay(network, peerRole);
  }

  /** Returns this node's end of a link for which {@link #isRelayLink} holds. */
  public RelaySession startSession(LinkProperties link) {
    return log == null
        ? new PhoneEnd(this, link, platform)
        : new RelayEnd(
            log,
            new HealthReports(copies, receiver),
            this::commitChanges,
            network,
            link,
            platform.clock(),
            ++linkCount);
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
    for (RelayEnd.Changes changes : pendingChanges) {
      changes.sentEntries().forEach(entry -> entry.streamCount++);
      for (int position = 0; position < changes.uploads().size(); position++) {
        log.append(changes.uploads().get(position), position, changes.linkNumber());
        receiver.handleChange();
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

  /** Returns the cipher for the phone's own fix, or null without one or without the zone's key. */
  @Nullable BlockCipher createCipher() {
    Position position = movement.getSite();
    if (position == null && !movement.hasOneZone()) {
      return null;
    }
    List<ZoneKey> keys = keyring.getZoneKeys(movement.getCurrentZone(), clock.getNowSeconds());
    // A network with one zone needs no fix, so its phones cannot agree on a site.
    int site =
        position == null || movement.hasOneZone() ? 0 : network.getZoneMap().findSite(position);
    return keys.isEmpty() ? null : new BlockCipher(keys, site);
  }

  byte[] unwrapMigratedBlock(ByteBuffer block) {
    Position position = movement.getSite();
    return WrappedItemMigration.unwrap(
        block,
        keyring.getZoneKeys(movement.getCurrentZone(), clock.getNowSeconds()),
        position == null ? 0 : network.getZoneMap().findSite(position));
  }

  /**
   * Counts an envelope that a relay wrote. All links share the limit, since anyone can open one.
   */
  boolean tryTakeReport() {
    long nowMillis = platform.clock().getMonotonicMillis();
    if (nowMillis >= reportEndMillis) {
      reportEndMillis = nowMillis + BlockFormat.REPORT_PERIOD_MILLIS;
      reportCount = 0;
    }
    return ++reportCount <= BlockFormat.MAX_REPORT_COUNT;
  }

  private boolean tryTakeRequest(long address) {
    if (clock.getNowSeconds() / DAY_SECONDS != requestDay) {
      requestDay = clock.getNowSeconds() / DAY_SECONDS;
      requestCounts.release();
    }
    return requestCounts.addTo(address, 1) <= DAILY_REQUEST_LIMIT;
  }

  /** The parts of one round that use the phone's store. Each is created when first needed. */
  final class Visit {
    final Downloader downloader;
    private final RelayVisit decisions;
    private @Nullable Uploader uploader;
    private @Nullable BlockRequester requester;

    Visit(LinkProperties link) {
      decisions = Objects.requireNonNull(policy.createRelayVisit(link));
      downloader = new Downloader(copies, receiver, decisions, network.getZoneMap());
    }

    Uploader getUploader(IndexTable indexes, int blockCount) {
      if (uploader == null) {
        uploader = new Uploader(copies, receiver, counters, decisions, indexes, blockCount);
      }
      return uploader;
    }

    BlockRequester getRequester() {
      if (requester == null) {
        LongArrayList addresses = new LongArrayList();
        if (movement.isInReceivingZone()) {
          endpoint.collectExpectedAddresses(Role.RELAY, addresses);
          counters.add(Counter.ANNOUNCEMENTS_TESTED, 1);
          counters.add(Counter.ADDRESS_TESTS, addresses.size());
        }
        requester =
            new BlockRequester(
                endpoint,
                platform.random(),
                RelayLinks.this::tryTakeRequest,
                addresses,
                decisions.isIsolated());
      }
      return requester;
    }
  }
}
