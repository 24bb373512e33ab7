package org.driftpost.core.policy;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import com.carrotsearch.hppc.LongHashSet;
import java.util.List;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.Label;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.routing.MovementTracker;

/** Weighted replication with vaccines, inside the disclosure rules of the link classes. */
final class ZonedPolicy implements RoutingPolicy {
  /** Each label keeps others' counted copies in at most this fraction of the durable store. */
  private static final int COUNTED_DIVISOR = 8;

  /** Half an hour by default: the recipient has then left the peer that brought the envelope. */
  private static final int VACCINE_DELAY_DIVISOR = 8;

  private final NetworkFile network;
  private final CopyStore copies;
  private final MovementTracker movement;
  private final CountedEviction eviction;
  private final UsageMeter usage;
  private final Platform platform;
  private final boolean linkClasses;
  private final CopyRules rules;
  private final PeerHistory history;
  private final CacheBudget cacheBudget;
  private final GatewayCustody custody;
  private final Quarantine quarantine;
  private final boolean blindRelay;
  private final boolean courier;

  /** The own envelopes that peers without the zone key have taken during this stay. */
  private final LongHashSet disclosedAddresses = new LongHashSet(0);

  private boolean privateTravel;
  private int stayZone;
  private int sweepNumber;

  ZonedPolicy(
      NetworkFile network,
      Keyring keyring,
      CopyStore copies,
      MovementTracker movement,
      CountedEviction eviction,
      UsageMeter usage,
      PeerHistory history,
      Platform platform) {
    this.network = network;
    this.copies = copies;
    this.movement = movement;
    this.eviction = eviction;
    this.usage = usage;
    this.history = history;
    this.platform = platform;
    linkClasses = !network.areKeysDerived();
    int count = network.getInt(Setting.COUNTED_COPIES);
    int delaySeconds = network.getInt(Setting.PRIVACY_DELAY_SECONDS) / VACCINE_DELAY_DIVISOR;
    CopyRules.NewCopy message =
        new CopyRules.NewCopy(
            count,
            /* adjusted= */ true,
            destination ->
                WeightAging.getMessageWeight(
                    movement.getRoutes(), movement.getCurrentZone(), destination));
    CopyRules.NewCopy control =
        new CopyRules.NewCopy(1, /* adjusted= */ true, destination -> WeightAging.CONTROL_WEIGHT);
    rules = new CopyRules(/* caching= */ true, message, control, 2 * count, delaySeconds);
    custody = new GatewayCustody(copies, movement, keyring, platform.clock());
    cacheBudget =
        new CacheBudget(copies, movement, getCountedLimitBytes(), custody, platform.clock());
    quarantine = new Quarantine(copies, network, platform);
    stayZone = movement.getCurrentZone();
    courier = keyring.isCourier();
    blindRelay = Policies.isBlindRelay(network, keyring.getRole());
    sweepNumber = copies.getNowHour() / WeightAging.SWEEP_HOURS;
  }

  @Override
  public CopyRules getCopyRules() {
    return rules;
  }

  @Override
  public void setPrivateTravel(boolean value) {
    privateTravel = value;
  }

  /** Without the zone key, a peer learns nothing but what the proofs have shown. */
  @Override
  public Claim createClaim(LinkProperties link, LinkClass peerClass, boolean enrolled) {
    return Disclosure.isTrusted(peerClass) ? createClaim(link) : Claim.createWithheld(enrolled);
  }

  private Claim createClaim(LinkProperties link) {
    int throttle = usage.getThrottle(link, LinkClass.RESIDENT);
    boolean storing = !usage.isFlashExhausted() && cacheBudget.hasCacheSpace();
    float admissionValue = storing ? cacheBudget.getAdmissionValue() : 1;
    if (getZone() == NO_ZONE) {
      return new Claim(Claim.Kind.PHONE, !linkClasses, List.of(), admissionValue, throttle, 0);
    }
    boolean station = custody.isAttractingCopies() || (courier && movement.isStationary());
    return new Claim(
        station ? Claim.Kind.STATION : Claim.Kind.PHONE,
        movement.isInReceivingZone(),
        // A phone with private travel would erase what its headings attract.
        privateTravel ? List.of() : movement.predictHeadings(),
        admissionValue,
        throttle,
        linkClasses ? movement.getRelayAffinity() : 0);
  }

  @Override
  public Forwarding createForwarding(
      LinkProperties link, LinkClass peerClass, Claim own, Claim peer) {
    Valuation valuation = createValuation();
    Disclosure disclosure = Disclosure.UNRESTRICTED;
    if (linkClasses) {
      disclosure = Disclosure.select(peerClass, history.isWithoutResidents(), privateTravel);
      history.recordLink(peerClass, peer.relayAffinity() > 0);
    }
    // The lengths of a round's lists would show this node's throttle.
    int ownThrottle = disclosure.carriedCopies() ? usage.getThrottle(link, peerClass) : 0;
    int throttle = Math.max(ownThrottle, peer.throttle());
    LinkBudget budget = new LinkBudget(network, link, throttle);
    long seed = platform.random().nextLong();
    return new WeightedForwarding(
        copies,
        disclosure,
        valuation,
        new Utilities(valuation, peer),
        budget,
        own,
        peer,
        // Without a fix, the next link may be in another zone.
        getZone() == NO_ZONE ? new LongHashSet(0) : disclosedAddresses,
        linkClasses,
        seed);
  }

  @Override
  public GatewayCustody getGatewayCustody() {
    return custody;
  }

  @Override
  public boolean isAirtimeExhausted(LinkProperties link, LinkClass peerClass) {
    // Without a fix no stay ends, so a peer that drained the limit would see the pause elsewhere.
    return !movement.needsPosition() && usage.getThrottle(link, peerClass) == Claim.MAX_THROTTLE;
  }

  @Override
  public RelayVisit createRelayVisit(LinkProperties link) {
    boolean isolated = history.isWithoutPhones();
    // Affinities say nothing where phones need no fix, or where the relay is far from its site.
    boolean soleVisitor =
        !movement.hasOneZone() && movement.isNearSite() && history.isWithoutRelayVisitors();
    return new RelayVisit(
        copies,
        createValuation(),
        createClaim(link),
        cacheBudget,
        isolated,
        isolated || soleVisitor,
        platform.random());
  }

  @Override
  public boolean reserveCounted(int chargedBytes) {
    return copies.getCopies(Label.LOCAL).getCountedBytes() + chargedBytes <= getCountedLimitBytes()
        && eviction.hasSpaceForPeer(chargedBytes);
  }

  @Override
  public boolean reserveCached(int zone, int length) {
    return usage.tryRecordWrite(length)
        && cacheBudget.reserveCopy(movement.getRoutes().resolveZone(zone), length);
  }

  @Override
  public boolean reserveVaccine() {
    return usage.tryRecordWrite(CacheItem.VACCINE_BYTES)
        && cacheBudget.reserve(CacheItem.VACCINE_BYTES);
  }

  @Override
  public boolean reserveArrival(long senderId, int length) {
    return usage.tryRecordWrite(length) && cacheBudget.reserveArrival(senderId, length);
  }

  @Override
  public void scheduleRelease() {
    quarantine.scheduleRelease();
  }

  @Override
  public void runDueTasks() {
    if (blindRelay) {
      // A relay that was upgraded holds plain copies, which must not keep the cache small.
      eviction.demotePrivateDownTo(getCountedLimitBytes());
      return;
    }
    quarantine.releaseIfDue();
    int currentSweep = copies.getNowHour() / WeightAging.SWEEP_HOURS;
    // A clock that jumps ahead must not cost more than a day of sweeps.
    for (int i = Math.min(currentSweep - sweepNumber, 24 / WeightAging.SWEEP_HOURS); i > 0; i--) {
      WeightAging.sweep(copies, createValuation());
      cacheBudget.handleSweep();
    }
    if (currentSweep > sweepNumber) {
      cacheBudget.evictLowValueCopies();
    }
    sweepNumber = currentSweep;
  }

  @Override
  public void handleStayEnded() {
    // Otherwise a peer could fill the store, and later recognize the phone by its refusals.
    eviction.demotePrivateDownTo(getCountedLimitBytes());
    int zone = movement.getCurrentZone();
    if (zone != stayZone && zone != NO_ZONE && stayZone != NO_ZONE) {
      float[] costsBefore = movement.getRoutes().getCosts(stayZone);
      WeightAging.renewPrivate(copies, costsBefore, createValuation());
      // No peer chooses the time of a move, and the visit to the new zone may be short.
      quarantine.releaseCopies();
    }
    cacheBudget.handleStayEnded();
    disclosedAddresses.release();
    usage.reset(zone != stayZone || privateTravel);
    stayZone = zone;
  }

  private long getCountedLimitBytes() {
    return eviction.getMaxCountedBytes() / COUNTED_DIVISOR;
  }

  private int getZone() {
    return movement.needsPosition() ? NO_ZONE : movement.getCurrentZone();
  }

  private Valuation createValuation() {
    return new Valuation(movement.getRoutes(), movement.getCurrentZone(), copies.getNowHour());
  }
}
