package org.driftpost.core.encounter;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.carry.EnvelopeIndex;
import org.driftpost.core.carry.EnvelopeState;
import org.driftpost.core.carry.EnvelopeStore;
import org.driftpost.core.carry.EvictionPolicy;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.channel.Carrier;
import org.driftpost.core.channel.Endpoint;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.routing.CountScaler;
import org.driftpost.core.routing.Router;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;

/** The components of an open node, which its encounters share. Replaced when the node reloads. */
public final class NodeContext implements Carrier {
  public final Platform platform;
  public final RandomSource random;
  public final Role role;
  public final NetworkFile network;
  public final RecordStore records;
  public final NodeClock clock;
  public final Counters counters;
  public final Router router;
  public final EnvelopeStore envelopes;
  public final Endpoint endpoint;

  /** In wire order: the index is the extension's number. */
  public final List<Extension.Factory> extensions = new ArrayList<>();

  final EnvelopeIndex index;
  final HandoffLedger ledger;
  final EvictionPolicy eviction;
  final PeerHistory history;
  final CarriedDelivery carriedDelivery;
  final SiteSeeder siteSeeder;
  final RequestLimiter requestLimiter = new RequestLimiter();
  final boolean baseline;

  /** Whether the privacy delays, decoys and request limits apply. */
  final boolean privacyEnabled;

  /** Whether {@link Setting#HIDE_IMPORTS} applies to this node. */
  final boolean hidesImports;

  /** Counts the changes that are worth a new round in the open encounters. */
  int changeCount;

  /** Loads the components; stages a new identity if {@code create} is set. */
  public NodeContext(
      Platform platform,
      RecordStore records,
      Role role,
      NetworkFile network,
      Counters counters,
      boolean create) {
    this.platform = platform;
    this.records = records;
    this.role = role;
    this.network = network;
    this.counters = counters;
    random = platform.random();
    baseline = network.getDesign() == Design.BASELINE;
    privacyEnabled = network.getInt(Setting.PRIVACY_DELAY_SECONDS) > 0;
    hidesImports =
        privacyEnabled
            && !baseline
            && role == Role.PHONE
            && network.getInt(Setting.HIDE_IMPORTS) == 1;
    clock = new NodeClock(platform.clock(), records);
    clock.update();
    router = new Router(network, role, records, clock, random);
    envelopes = new EnvelopeStore(records, clock, network.getZoneMap(), platform, counters);
    index = envelopes.getIndex();
    ledger = new HandoffLedger(envelopes, platform, network);
    eviction = new EvictionPolicy(records, envelopes, clock, router, network, role);
    siteSeeder = new SiteSeeder(this);
    history = new PeerHistory(records, clock, network.getInt(Setting.PRIVACY_DELAY_SECONDS));
    endpoint =
        new Endpoint(create, network, records, clock, random, platform.listener(), counters, this);
    carriedDelivery = new CarriedDelivery(envelopes, endpoint);
    if (records.isRollbackPossible()) {
      // A lost deduplication entry or address index has the same effect as an old disk.
      endpoint.handleRestore();
      records.commit();
    }
  }

  /** Applies what time has made due. New own envelopes are durable before they can leave. */
  public void runDueTasks() {
    int previousChangeCount = changeCount;
    envelopes.removeExpired();
    CountScaler scaler = router.pollCountScaler();
    if (scaler != null) {
      ledger.rescaleCounts(scaler);
    }
    siteSeeder.runDueTasks();
    boolean delivered = carriedDelivery.deliverIfDue(clock.getNowSeconds());
    endpoint.runDueTasks();
    if (delivered || changeCount != previousChangeCount) {
      records.commit();
    }
  }

  public boolean doPeersDisagreeOnTime() {
    return history.doPeersDisagreeOnTime();
  }

  @Override
  public boolean reserveSpace(int recordBytes) {
    return records.hasDiskSpace()
        && eviction.reserveForOwner(recordBytes)
        && records.canStage(recordBytes);
  }

  @Override
  public void addOwnEnvelope(byte[] envelope, boolean control) {
    int count = router.getInitialCopies(Envelope.getZone(envelope, 0), control);
    if (!baseline) {
      // A fixed first count would mark the author.
      count = Math.min(ledger.getCountCap(), count + ledger.sampleAdjustment(count / 2));
    }
    envelopes.add(envelope, 0, count, EnvelopeState.OWN | EnvelopeState.UNSENT);
    changeCount++;
  }

  @Override
  public void removeOwnEnvelope(long address) {
    envelopes.removeOwn(address);
  }

  /** This router spreads no vaccines, and applies only its own. */
  @Override
  public void addOwnVaccine(byte[] vaccine, long expirySeconds) {
    envelopes.removeOwn(Vaccine.computeAddress(vaccine, 0));
  }

  @Override
  public int getHomeZone() {
    return router.getHomeZone();
  }

  @Override
  public int getTripZone() {
    return router.getTripZone();
  }

  /** Returns whether the node may request its own messages here without disclosing a journey. */
  boolean isInReceivingZone() {
    int zone = router.getCurrentZone();
    return baseline
        || !privacyEnabled
        || zone == router.getHomeZone()
        || zone == router.getTripZone();
  }

  /**
   * Returns whether the envelope can be announced here only after it has moved to another phone.
   */
  boolean isHiddenImport(long state) {
    return hidesImports
        && EnvelopeState.hasFlag(state, EnvelopeState.TAKEN_IN_TRANSIT)
        && EnvelopeState.getZone(state) == router.getCurrentZone();
  }

  /** Stages the delivery of an envelope if it is for this node, and returns whether it was. */
  boolean deliverIfOwn(byte[] buffer, int offset) {
    boolean accepted = endpoint.acceptEnvelope(buffer, offset);
    // With privacy on, a new round would tell the holder that a request was no decoy.
    if (accepted && !privacyEnabled) {
      changeCount++;
    }
    return accepted;
  }

  /** Records that another device has taken or fetched the envelope. */
  void markSent(int slot) {
    if (EnvelopeState.hasFlag(index.getState(slot), EnvelopeState.UNSENT)) {
      envelopes.clearFlags(slot, EnvelopeState.UNSENT);
      endpoint.handleEnvelopeSent(index.getAddress(slot));
    }
  }
}
