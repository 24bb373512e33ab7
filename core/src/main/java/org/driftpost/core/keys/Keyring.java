package org.driftpost.core.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.core.network.KeySet;
import org.driftpost.core.network.NetworkFile;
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

  private final RecordStore records;
  private final NetworkFile network;
  private final Role role;
  private final List<HeldKeys> heldKeys = new ArrayList<>(1);
  private @Nullable Enrollment enrollment;
  private int recordId = -1;

  public Keyring(RecordStore records, NetworkFile network, Role role) {
    this.records = records;
    this.network = network;
    this.role = role;
    records.forEach(
        RecordType.ENROLLMENT,
        (id, buffer, offset, length) -> {
          recordId = id;
          enrollment = Enrollment.decode(buffer, offset, length);
        });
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
      if (generation.getNumber() == 0) {
        keys.addAll(network.getNetworkKeys(nowSeconds));
      } else if (held != null) {
        keys.add(held.networkKey());
      }
    }
    return keys.isEmpty() ? network.getNetworkKeys(nowSeconds) : keys;
  }

  /** The first key proves, and all are accepted. Empty on a relay or an unenrolled phone. */
  public List<byte[]> getWorkerKeys(long nowSeconds) {
    if (!isDerivedFromNetworkKey() || role == Role.RELAY) {
      return collectKeys(nowSeconds, KeySchedule.GRACE_SECONDS, HeldKeys::workerKey);
    }
    List<byte[]> keys = new ArrayList<>(2);
    getNetworkKeys(nowSeconds).forEach(key -> keys.add(Kdf.derive(key, "derived worker key")));
    return keys;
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

  /** Returns the zone of the home position, or -1 without an enrollment. */
  public int getEnrolledZone() {
    return enrollment == null ? -1 : network.getZoneMap().findZone(enrollment.home());
  }

  /** Returns the site of the enrollment code's village, or null without an enrollment. */
  public @Nullable Position getHomePosition() {
    return enrollment == null ? null : enrollment.home();
  }

  public EnrollmentStatus getStatus(long nowSeconds) {
    List<KeyGeneration> valid = getValidGenerations(nowSeconds, 0);
    int generation = valid.isEmpty() ? 0 : valid.get(0).getNumber();
    return new EnrollmentStatus(getState(), isCourier(), getEnrolledZone(), generation);
  }

  private State getState() {
    if (isDerivedFromNetworkKey()) {
      return State.NOT_REQUIRED;
    }
    if (enrollment == null) {
      return State.MISSING;
    }
    return hasNewestKeys(enrollment, network) ? State.ENROLLED : State.REVOKED;
  }

  private static boolean hasNewestKeys(Enrollment candidate, NetworkFile file) {
    List<KeyGeneration> generations = file.getKeySchedule().getGenerations();
    return generations.isEmpty()
        || candidate.findKeySet(generations.get(generations.size() - 1)) != null;
  }

  /** Throws {@link RefusedException} unless this node can use {@code code}. */
  public void checkCode(EnrollmentCode code) {
    if (!Arrays.equals(code.getNetwork().getSignerKey(), network.getSignerKey())) {
      throw new RefusedException("the enrollment code is for another network than this node's");
    }
    if (code.getRole() != role) {
      throw new RefusedException(
          role == Role.RELAY
              ? "the enrollment code is for a phone; a relay must never hold its keys"
              : "the enrollment code is for a relay, and this node is a phone");
    }
    if (!needsNetworkOf(code) && !hasNewestKeys(code.enrollment, network)) {
      throw new RefusedException("the enrollment code is revoked; ask the operator for a new one");
    }
  }

  /** Returns whether enrolling with {@code code} must also install its network file. */
  public boolean needsNetworkOf(EnrollmentCode code) {
    return network.isSupersededBy(code.getNetwork());
  }

  /** Returns the store space that enrolling with {@code code} needs. */
  public int getRequiredBytes(EnrollmentCode code) {
    int networkBytes = needsNetworkOf(code) ? code.getNetwork().getEncodedLength() : 0;
    return RecordStore.getRecordBytes(code.enrollment.encode().length)
        + RecordStore.getRecordBytes(networkBytes);
  }

  /** Stages the keys of {@code code}. This keyring is then out of date. */
  public void stageEnrollment(EnrollmentCode code) {
    byte[] body = code.enrollment.encode();
    if (recordId < 0) {
      recordId = records.insert(RecordType.ENROLLMENT, body, 0, body.length, 0);
    } else {
      records.replace(recordId, body);
    }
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
