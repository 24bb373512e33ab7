package org.driftpost.core.encounter;

import static org.driftpost.core.routing.MovementTracker.NO_ZONE;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.driftpost.core.carry.CopyStore;
import org.driftpost.core.carry.HandoffLedger;
import org.driftpost.core.channel.Endpoint;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.Salt;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Platform;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.Claim;
import org.driftpost.core.policy.Forwarding;
import org.driftpost.core.policy.LinkClass;
import org.driftpost.core.policy.RoutingPolicy;
import org.driftpost.core.routing.MovementTracker;
import org.driftpost.core.time.NodeClock;

/**
 * Builds the round that fits what a peer has proved, and hands each step the parts that it uses.
 */
public final class RoundFactory {
  private final NetworkFile network;
  private final Keyring keyring;
  private final MovementTracker movement;
  private final RoutingPolicy policy;
  private final CopyStore copies;
  private final HandoffLedger ledger;
  private final Endpoint endpoint;
  private final CopyReceiver receiver;
  private final NodeClock clock;
  private final Platform platform;
  private final Counters counters;

  public RoundFactory(
      NetworkFile network,
      Keyring keyring,
      MovementTracker movement,
      RoutingPolicy policy,
      CopyStore copies,
      HandoffLedger ledger,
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
    this.ledger = ledger;
    this.endpoint = endpoint;
    this.receiver = receiver;
    this.clock = clock;
    this.platform = platform;
    this.counters = counters;
  }

  /** Starts the rounds of one established link. {@code answers} gets the handoffs' records. */
  Session startSession(
      LinkProperties link, byte[] handshakeHash, boolean initiator, Consumer<byte[]> answers) {
    return new Session(link, handshakeHash, initiator, answers);
  }

  private int getZone() {
    return movement.isZoneCertain() ? movement.getCurrentZone() : NO_ZONE;
  }

  /** What the rounds of one link share. */
  final class Session {
    final Handoffs handoffs;
    private final LinkProperties link;
    private final byte[] handshakeHash;
    private final boolean initiator;

    private Session(
        LinkProperties link, byte[] handshakeHash, boolean initiator, Consumer<byte[]> answers) {
      this.link = link;
      this.handshakeHash = handshakeHash;
      this.initiator = initiator;
      // Both sides derive the same ID for each handoff, and report it to their listeners.
      ByteBuffer hash = ByteBuffer.wrap(handshakeHash);
      long firstGivenId = hash.getLong(initiator ? 0 : Long.BYTES);
      long firstReceivedId = hash.getLong(initiator ? Long.BYTES : 0);
      handoffs =
          new Handoffs(
              new HandoffGiver(ledger, receiver, firstGivenId),
              new HandoffReceiver(copies, ledger, policy, receiver, counters, firstReceivedId),
              answers);
    }

    LinkProof createProof() {
      return new LinkProof(keyring, clock.getNowSeconds(), getZone(), handshakeHash, initiator);
    }

    byte[] createCodes(LinkProof proof) {
      return policy.hasLinkClasses()
          ? proof.createCodes(platform.random())
          : new byte[Hello.PROOF_BYTES];
    }

    Round createRound(int number, LinkProof proof, Hello hello) {
      RoundLink roundLink =
          new RoundLink(
              link,
              number,
              proof,
              new AddressPrf(Salt.deriveAnnouncementSalt(handshakeHash, initiator, number)),
              new AddressPrf(Salt.deriveAnnouncementSalt(handshakeHash, !initiator, number)),
              handoffs);
      LinkClass peerClass =
          policy.hasLinkClasses()
              ? proof.verifyCodes(hello.proof(), link.isGateway())
              : LinkClass.RESIDENT;
      return peerClass == LinkClass.RELAY
          ? Round.EMPTY
          : createPhoneRound(peerClass, hello.role(), roundLink);
    }

    private Round createPhoneRound(LinkClass provedClass, Role peerRole, RoundLink roundLink) {
      RandomSource random = platform.random();
      DirectExchange direct =
          endpoint.startDirectExchange(
              Salt.deriveDirectSalt(handshakeHash, initiator, roundLink.number()),
              Salt.deriveDirectSalt(handshakeHash, !initiator, roundLink.number()),
              link.bytesPerSecond());
      PhoneRound.Parts parts =
          new PhoneRound.Parts() {
            @Override
            public Claim createClaim(LinkClass peerClass, boolean enrolled) {
              return policy.createClaim(link, peerClass, enrolled);
            }

            @Override
            public Round createExchange(LinkClass peerClass, Claim own, Claim peer) {
              Forwarding forwarding = policy.createForwarding(link, peerClass, own, peer);
              return new PhoneExchange(
                  copies,
                  receiver,
                  roundLink,
                  forwarding,
                  new AddressSearch(endpoint, counters, random, peerRole),
                  new OfferSender(copies, receiver, forwarding, random, roundLink));
            }
          };
      int zoneCount = network.getZoneMap().getZoneCount();
      return new PhoneRound(roundLink.proof(), provedClass, zoneCount, direct, parts, random);
    }
  }
}
