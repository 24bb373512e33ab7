package org.driftpost.core.encounter;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.util.List;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.channel.Endpoint;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.RelayClaim;
import org.driftpost.core.encounter.wire.Salt;
import org.driftpost.core.encounter.wire.VisitClaim;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.policy.Policies;
import org.driftpost.core.policy.RelayCache;
import org.driftpost.core.policy.RelayVisit;
import org.driftpost.core.policy.RoutingPolicy;
import org.driftpost.core.routing.MovementTracker;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Builds the rounds of a link that has a blind relay at one end. */
public final class RelayRoundFactory {
  /** On a link that stays up, a relay repeats its inventory and its own envelopes this often. */
  private static final long REPEAT_MILLIS = 10 * 60_000;

  private static final long UPLOAD_PERIOD_MILLIS = 24 * 3_600_000L;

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
  private final @Nullable RelayCache cache;
  private final RequestLimiter requestLimiter;

  /** A phone's cursor at the relay of its current site. */
  private final StreamCursor visitCursor = new StreamCursor();

  private final PeriodicQuota uploadQuota = new PeriodicQuota(UPLOAD_PERIOD_MILLIS);
  private final PeriodicQuota plainQuota = new PeriodicQuota(REPEAT_MILLIS);

  public RelayRoundFactory(
      Role role,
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
    requestLimiter = new RequestLimiter(clock);
    cache = Policies.isBlindRelay(network, role) ? new RelayCache(network, copies, platform) : null;
  }

  /** Forgets what a relay could use to recognize the phone in its next stay. */
  public void handleStayEnded() {
    visitCursor.clear();
    uploadQuota.clear();
  }

  Session startSession(LinkProperties link, byte[] handshakeHash, boolean initiator) {
    return new Session(link, handshakeHash, initiator);
  }

  private int getZone() {
    return movement.isZoneCertain() ? movement.getCurrentZone() : NO_ZONE;
  }

  /** One quota serves all sites, because a phone without a fix takes these envelopes too. */
  private boolean tryTakePlainEnvelope() {
    plainQuota.renewIfDue(0, getNowMillis(), RelayRound.MAX_PLAIN_COUNT);
    return plainQuota.tryTake();
  }

  private long getNowMillis() {
    return platform.clock().getMonotonicMillis();
  }

  private @Nullable SiteCipher createCipher(int zone, int site) {
    List<ZoneKey> keys = keyring.getZoneKeys(zone, clock.getNowSeconds());
    return keys.isEmpty() ? null : new SiteCipher(keys, site);
  }

  /** What the rounds of one link share. */
  final class Session {
    private final LinkProperties link;
    private final byte[] handshakeHash;
    private final boolean initiator;

    /** A relay's cursor for this link. */
    private final StreamCursor linkCursor = new StreamCursor();

    private long repeatMillis = Long.MIN_VALUE;

    private Session(LinkProperties link, byte[] handshakeHash, boolean initiator) {
      this.link = link;
      this.handshakeHash = handshakeHash;
      this.initiator = initiator;
    }

    /** Returns null if neither end is a blind relay. */
    @Nullable Round createRound(int number, LinkProof proof, Hello hello, Handoffs handoffs) {
      RoundLink roundLink =
          new RoundLink(
              link,
              proof,
              new AddressPrf(Salt.deriveAnnouncementSalt(handshakeHash, initiator, number)),
              new AddressPrf(Salt.deriveAnnouncementSalt(handshakeHash, !initiator, number)),
              handoffs);
      if (cache != null) {
        return hello.role() == Role.PHONE ? createRelayRound(cache, roundLink) : Round.EMPTY;
      }
      RelayVisit visit = hello.role() == Role.RELAY ? policy.createRelayVisit(link) : null;
      return visit == null ? null : createVisitRound(visit, roundLink);
    }

    private Round createRelayRound(RelayCache cache, RoundLink roundLink) {
      Position position = movement.getFreshPosition();
      int site = position == null ? 0 : network.getZoneMap().findSite(position);
      boolean repeating = tryRepeat();
      RelayRound round =
          new RelayRound(
              copies,
              receiver,
              cache,
              roundLink,
              new RelayClaim(repeating && link.isFast(), getZone(), site),
              linkCursor.get(site, getNowMillis()),
              cursor -> linkCursor.set(site, cursor, getNowMillis()));
      if (repeating) {
        round.addPlainEnvelopes();
      }
      return round;
    }

    private Round createVisitRound(RelayVisit visit, RoundLink roundLink) {
      return new VisitRound(
          copies,
          receiver,
          visit,
          roundLink,
          createAccess(visit, roundLink.proof()),
          createRequester(roundLink),
          RelayRoundFactory.this::tryTakePlainEnvelope,
          network.getZoneMap());
    }

    /**
     * Without a fresh fix the phone only downloads, and its claim is the same whatever keys it has:
     * a signature, a cursor or a ciphertext of the last site would show where it came from.
     */
    private VisitRound.Access createAccess(RelayVisit visit, LinkProof proof) {
      Position position = movement.getFreshPosition();
      boolean located = position != null || movement.hasOneZone();
      byte[] randomSignature = platform.random().nextBytes(ZoneKey.SIGNATURE_BYTES);
      byte[] signature = located ? proof.createSignature() : null;
      int site = position == null ? 0 : network.getZoneMap().findSite(position);
      VisitClaim claim =
          new VisitClaim(
              visit.wantsStream() && (signature != null || !located),
              position == null ? RelayCache.NO_CURSOR : visitCursor.get(site, getNowMillis()),
              signature == null ? randomSignature : signature);
      if (located) {
        uploadQuota.renewIfDue(site, getNowMillis(), network.getInt(Setting.DAILY_UPLOADS));
      }
      return new VisitRound.Access(
          relay ->
              position == null
                  ? createCipher(relay.zone(), relay.site())
                  : createCipher(getZone(), site),
          signature != null,
          located && movement.isInReceivingZone(),
          claim,
          cursor -> {
            if (position != null) {
              visitCursor.set(site, cursor, getNowMillis());
            }
          },
          requestLimiter,
          uploadQuota);
    }

    private Requester createRequester(RoundLink roundLink) {
      return new Requester(endpoint, counters, platform.random(), roundLink.peerSalt());
    }

    private boolean tryRepeat() {
      boolean due = getNowMillis() >= repeatMillis;
      repeatMillis = due ? getNowMillis() + REPEAT_MILLIS : repeatMillis;
      return due;
    }
  }
}
