package org.driftpost.core.keys;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.core.network.KeySet;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Village;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a node's enrollment and network file give it. Load a new one when either changes.
 * The caller must not change a returned array.
 */
public final class Keyring {
  /** The keys of one generation. {@code workerKey} is null on a relay. */
  private record HeldKeys(KeySet secrets, byte[] networkKey, byte @Nullable [] workerKey) {}

  private final NetworkFile network;
  private final Role role;
  private final byte @Nullable [] instanceKey;
  private final List<HeldKeys> heldKeys = new ArrayList<>(1);
  private @Nullable Enrollment enrollment;
  private @Nullable Ticket heldTicket;

  /** For a simulated peer, which does not recognize a link to itself. */
  public Keyring(RecordStore records, NetworkFile network, Role role) {
    this(records, network, role, null);
  }

  public Keyring(
      RecordStore records, NetworkFile network, Role role, @Nullable RandomSource random) {
    instanceKey = random == null ? null : random.nextBytes(KeySet.SECRET_BYTES);
    this.network = network;
    this.role = role;
    records.forEach(
        RecordType.ENROLLMENT,
        (id, buffer, offset, length) -> enrollment = Enrollment.decode(buffer, offset, length));
    records.forEach(
        RecordType.HELD_TICKET,
        (id, buffer, offset, length) ->
            heldTicket = Ticket.decode(new FieldReader("ticket", buffer, offset, length)));
    for (KeyGeneration generation : network.getKeySchedule().getGenerations()) {
      KeySet secrets = enrollment == null ? null : enrollment.findKeySet(generation);
      if (secrets != null) {
        heldKeys.add(expandSecrets(secrets, role));
      }
    }
  }

  private static HeldKeys expandSecrets(KeySet secrets, Role role) {
    byte[] shared = secrets.sharedSecret();
    boolean relay = role == Role.RELAY;
    return new HeldKeys(
        secrets,
        Kdf.derive(relay ? shared : KeySet.deriveNetworkSecret(shared), "network key"),
        relay ? null : Kdf.derive(shared, "worker key"));
  }

  public NetworkFile getNetwork() {
    return network;
  }

  /** Returns a random key that only this object has. It is never stored. */
  public byte @Nullable [] getInstanceKey() {
    return instanceKey;
  }

  public Role getRole() {
    return role;
  }

  /** Returns whether every phone has every key: an ad hoc or baseline network, or no delays. */
  public boolean isDerivedFromNetworkKey() {
    return network.areKeysDerived();
  }

  /**
   * Returns the keys that hide frames; the first starts handshakes. Never empty: a node that lacks
   * every valid generation gets the key of generation 0, which no peer accepts.
   */
  public List<byte[]> getNetworkKeys(long nowSeconds) {
    List<byte[]> keys = new ArrayList<>(2);
    for (KeyGeneration generation : getValidGenerations(nowSeconds, KeySchedule.GRACE_SECONDS)) {
      HeldKeys held = findHeldKeys(generation);
      // A relay has the next key too, and could probe with it which phones have the update.
      boolean premature =
          role == Role.PHONE
              && !keys.isEmpty()
              && generation.getStartSeconds() - nowSeconds > KeySchedule.GRACE_SECONDS;
      if (generation.getNumber() == 0) {
        keys.addAll(network.getNetworkKeys(nowSeconds));
      } else if (held != null && !premature) {
        keys.add(held.networkKey());
      }
    }
    if (keys.isEmpty()) {
      keys.addAll(network.getNetworkKeys(nowSeconds));
    }
    Ticket ticket = getPendingTicket(nowSeconds);
    if (ticket != null) {
      // The phone is new, or may have missed a rotation.
      keys.add(0, ticket.networkKey());
    }
    return keys;
  }

  /** The first key proves, and all are accepted. Empty on a relay or an unenrolled phone. */
  public List<byte[]> getWorkerKeys(long nowSeconds) {
    if (!isDerivedFromNetworkKey() || role == Role.RELAY) {
      return getEnrolledWorkerKeys(nowSeconds);
    }
    List<byte[]> keys = new ArrayList<>(2);
    getNetworkKeys(nowSeconds).forEach(key -> keys.add(Kdf.derive(key, "derived worker key")));
    return keys;
  }

  /** Returns the worker keys of the enrollment, even if the network has since derived its keys. */
  public List<byte[]> getEnrolledWorkerKeys(long nowSeconds) {
    return collectKeys(nowSeconds, KeySchedule.GRACE_SECONDS, HeldKeys::workerKey);
  }

  /** The first key wraps and signs, and the others only unwrap. Empty without the current key. */
  public List<ZoneKey> getZoneKeys(int zone, long nowSeconds) {
    if (isDerivedFromNetworkKey() && role == Role.PHONE) {
      return deriveZoneKeys(zone, nowSeconds);
    }
    return collectKeys(
        nowSeconds,
        KeySchedule.UNWRAP_SECONDS,
        held -> {
          byte[] secret = held.secrets().zoneSecrets().get(zone);
          return secret == null ? null : new ZoneKey(held.secrets().generation(), secret);
        });
  }

  /** Returns whether a valid key of {@code zone} made {@code signature}. Needs no enrollment. */
  public boolean verifyZoneSignature(int zone, byte[] message, byte[] signature, long nowSeconds) {
    if (isDerivedFromNetworkKey()) {
      return deriveZoneKeys(zone, nowSeconds).stream()
          .anyMatch(key -> Ed25519.verify(key.generatePublicKey(), message, signature));
    }
    return getValidGenerations(nowSeconds, KeySchedule.GRACE_SECONDS).stream()
        .anyMatch(generation -> generation.verifySignature(zone, message, signature));
  }

  public boolean isCourier() {
    return enrollment != null && enrollment.kind() == KeyHolder.Kind.COURIER;
  }

  /** Returns the zone of the home position, or -1 on a relay or an unenrolled phone. */
  public int getEnrolledZone() {
    return enrollment == null || role == Role.RELAY
        ? -1
        : network.getZoneMap().findZone(enrollment.home());
  }

  /** Returns the site of the enrollment code's village, or null without an enrollment. */
  public @Nullable Position getHomePosition() {
    return enrollment == null ? null : enrollment.home();
  }

  public EnrollmentStatus getStatus(long nowSeconds) {
    List<KeyGeneration> valid = getValidGenerations(nowSeconds, 0);
    int generation = valid.isEmpty() ? 0 : valid.get(0).getNumber();
    Village village =
        enrollment == null ? null : network.getZoneMap().findVillage(enrollment.home());
    return new EnrollmentStatus(
        getState(nowSeconds),
        isCourier(),
        getEnrolledZone(),
        generation,
        village == null ? null : village.name());
  }

  private State getState(long nowSeconds) {
    if (getPendingTicket(nowSeconds) != null) {
      return State.PENDING;
    }
    if (isDerivedFromNetworkKey()) {
      return State.NOT_REQUIRED;
    }
    if (enrollment == null) {
      return State.MISSING;
    }
    return enrollment.hasNewestKeys(network) ? State.ENROLLED : State.REVOKED;
  }

  /** Returns the one-time code that this phone has accepted, until it is redeemed or expires. */
  @Nullable Ticket getPendingTicket(long nowSeconds) {
    return heldTicket != null && nowSeconds < heldTicket.expirySeconds() ? heldTicket : null;
  }

  /** Returns the code with which this phone was enrolled, with the current network file. */
  EnrollmentCode exportCode() {
    return new EnrollmentCode(Objects.requireNonNull(enrollment), network);
  }

  /** Returns the selected key of each valid generation, or none if the current one lacks it. */
  private <T> List<T> collectKeys(
      long nowSeconds, int retentionSeconds, Function<HeldKeys, @Nullable T> selector) {
    List<T> keys = new ArrayList<>(2);
    for (KeyGeneration generation : getValidGenerations(nowSeconds, retentionSeconds)) {
      HeldKeys held = findHeldKeys(generation);
      T key = held == null ? null : selector.apply(held);
      if (key != null) {
        keys.add(key);
      } else if (keys.isEmpty()) {
        break;
      }
    }
    return keys;
  }

  private List<ZoneKey> deriveZoneKeys(int zone, long nowSeconds) {
    List<ZoneKey> keys = new ArrayList<>(2);
    for (byte[] networkKey : getNetworkKeys(nowSeconds)) {
      keys.add(
          new ZoneKey(0, Kdf.derive(networkKey, "derived zone secret", Pack.intToBigEndian(zone))));
    }
    return keys;
  }

  private List<KeyGeneration> getValidGenerations(long nowSeconds, int retentionSeconds) {
    return network.getKeySchedule().getValidGenerations(nowSeconds, retentionSeconds);
  }

  private @Nullable HeldKeys findHeldKeys(KeyGeneration generation) {
    for (HeldKeys held : heldKeys) {
      if (held.secrets().generation() == generation.getNumber()) {
        return held;
      }
    }
    return null;
  }
}
