package org.driftpost.core.keys;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.keys.EnrollmentStatus.CodeState;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.link.Link;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.GatewayKeys;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeyGrant;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.KeySchedule;
import org.driftpost.core.network.KeySet;
import org.driftpost.core.network.MissedNetwork;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.network.Village;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a node's enrollment and network file give it. Load a new one when either changes,
 * except by a key grant. The caller must not change a returned array.
 */
public final class Keyring {
  private final NetworkFile network;
  private final @Nullable NetworkFile missedNetwork;
  private final Role role;
  private final byte @Nullable [] instanceKey;

  /** By generation: those of the file, and the replaced ones that the node has kept. */
  private final SortedMap<Integer, HeldKeys> heldKeys = new TreeMap<>();

  private final KeySchedule heldSchedule;

  /** Every worker key that the node knows, valid or not, by generation. */
  private final SortedMap<Integer, byte[]> workerKeys = new TreeMap<>();

  /** The worker secret of generation 0, under which phones offer the network file. */
  private byte @Nullable [] catchUpSecret;

  private @Nullable Enrollment enrollment;
  private @Nullable Position home;
  @Nullable HeldTicket heldTicket;

  /** {@code random} is null for a simulated peer, which does not recognize a link to itself. */
  public Keyring(
      RecordStore records, NetworkFile network, Role role, @Nullable RandomSource random) {
    instanceKey = random == null ? null : random.nextBytes(KeySet.SECRET_BYTES);
    this.network = network;
    missedNetwork = MissedNetwork.read(records);
    this.role = role;
    heldTicket = records.readSingle(RecordType.HELD_TICKET, HeldTicket::decode).orElse(null);
    records.readAll(RecordType.REPLACED_KEYS, HeldKeys::decode).forEach(this::addHeldKeys);
    setEnrollment(records.readSingle(RecordType.ENROLLMENT, Enrollment::decode).orElse(null));
    // The generations of another copy of the operator's directory precede those of the file.
    int firstNumber = network.getKeySchedule().addFirstGeneration().generations().get(0).number();
    heldSchedule =
        new KeySchedule(
            heldKeys.values().stream()
                .map(HeldKeys::generation)
                .sorted(
                    comparingDouble(each -> isAbandoned(each) ? firstNumber - 0.5 : each.number()))
                .collect(toList()));
  }

  /** Returns whether the file has a generation with a lower number that starts no earlier. */
  private boolean isAbandoned(KeyGeneration generation) {
    List<KeyGeneration> listed = network.getKeySchedule().generations();
    return listed.stream().noneMatch(generation::hasSameKeys)
        && listed.stream()
            .anyMatch(
                each ->
                    each.number() < generation.number()
                        && each.startSeconds() >= generation.startSeconds());
  }

  void setEnrollment(@Nullable Enrollment newEnrollment) {
    enrollment = newEnrollment;
    home = enrollment == null ? null : enrollment.findHome(network);
    // A relay's code of release 0.2.0 has secrets that are no longer used.
    Enrollment worker = role == Role.PHONE ? enrollment : null;
    if (worker != null) {
      worker.keySets().forEach(this::addWorkerKey);
    }
    for (KeyGeneration generation : network.getKeySchedule().generations()) {
      addHeldKeys(new HeldKeys(generation, worker == null ? null : worker.findKeySet(generation)));
    }
  }

  private void addHeldKeys(HeldKeys held) {
    heldKeys.put(held.generation().number(), held);
    KeySet secrets = held.secrets();
    if (secrets != null) {
      addWorkerKey(secrets);
      held.generation().openCatchUpRecord(secrets.workerSecret()).forEach(this::addWorkerKey);
    }
  }

  private void addWorkerKey(KeySet secrets) {
    catchUpSecret = secrets.generation() == 0 ? secrets.workerSecret() : catchUpSecret;
    workerKeys.put(secrets.generation(), Kdf.derive(secrets.workerSecret(), "worker key"));
  }

  public NetworkFile getNetwork() {
    return network;
  }

  /** Returns the phone's {@link MissedNetwork}, or null. */
  public @Nullable NetworkFile getMissedNetwork() {
    return missedNetwork;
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

  /** Returns the keys that hide frames, and prove nothing. The first starts handshakes. */
  public List<byte[]> getNetworkKeys(long nowSeconds) {
    HeldTicket pending = network.isPlaceholder() ? getPendingTicket(nowSeconds) : null;
    return pending == null
        ? network.getNetworkKeys(nowSeconds)
        : Collections.singletonList(pending.ticket().networkKey());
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

  private List<byte[]> getEnrolledWorkerKeys(long nowSeconds) {
    return collectKeys(
        network.getKeySchedule().getValidNumbers(nowSeconds, KeySchedule.GRACE_SECONDS),
        secrets -> workerKeys.get(secrets.generation()));
  }

  /**
   * Returns the worker keys of any age, whose holders get the network file and nothing else. The
   * first is the one that every peer knows: that of generation 0, or without it the current one.
   */
  public List<byte[]> getCatchUpKeys(long nowSeconds) {
    Set<byte[]> keys = new LinkedHashSet<>();
    if (!workerKeys.containsKey(0)) {
      keys.addAll(getEnrolledWorkerKeys(nowSeconds));
    }
    keys.addAll(workerKeys.values());
    return new ArrayList<>(keys);
  }

  /** The first key wraps and signs, and the others only unwrap. Empty without the current key. */
  public List<ZoneKey> getZoneKeys(int zone, long nowSeconds) {
    if (isDerivedFromNetworkKey() && role == Role.PHONE) {
      return deriveZoneKeys(zone, nowSeconds);
    }
    // The current generation is the file's, also if the clock is before its start.
    Set<Integer> generations = network.getKeySchedule().getValidNumbers(nowSeconds, 0);
    generations.addAll(heldSchedule.getValidNumbers(nowSeconds, KeySchedule.UNWRAP_SECONDS));
    return collectKeys(
        generations,
        secrets -> {
          byte[] secret = secrets.zoneSecrets().get(zone);
          return secret == null ? null : new ZoneKey(secrets.generation(), secret);
        });
  }

  /** Returns whether a valid key of {@code zone} made {@code signature}. Needs no enrollment. */
  public boolean verifyZoneSignature(int zone, byte[] message, byte[] signature, long nowSeconds) {
    if (isDerivedFromNetworkKey()) {
      return deriveZoneKeys(zone, nowSeconds).stream()
          .anyMatch(key -> Ed25519.verify(key.generatePublicKey(), message, signature));
    }
    // A kept generation expires none of the file's: a restored operator may have abandoned it.
    return Stream.of(heldSchedule, network.getKeySchedule())
        .flatMap(each -> each.getValidGenerations(nowSeconds, KeySchedule.GRACE_SECONDS).stream())
        .distinct()
        .anyMatch(generation -> generation.verifySignature(zone, message, signature));
  }

  /** Returns whether the node is enrolled with a code of the same holder as {@code other}. */
  boolean hasSameHolder(Enrollment other) {
    return enrollment != null && Arrays.equals(enrollment.holderKey(), other.holderKey());
  }

  /** Returns the holder number of a village's code, also of a revoked one; or -1. */
  public int getVillageHolder() {
    return enrollment != null && enrollment.kind() == KeyHolder.Kind.VILLAGE
        ? enrollment.holderNumber()
        : -1;
  }

  /** Returns the enrollment that a sealed {@link KeyGrant} gives this phone, or null. */
  @Nullable Enrollment openGrant(byte[] sealed, byte[] staticPrivateKey) {
    KeyGrant grant =
        enrollment == null
            ? null
            : KeyGrant.open(
                sealed, network.getSignerKey(), enrollment.holderKey(), staticPrivateKey);
    return enrollment == null || grant == null ? null : enrollment.applyGrant(grant, network);
  }

  /** Returns the X25519 private key of a courier's or a hub's code; null for any other node. */
  public byte @Nullable [] deriveGatewayKey() {
    return enrollment == null || enrollment.kind() == KeyHolder.Kind.VILLAGE
        ? null
        : GatewayKeys.derivePrivateKey(enrollment.holderKey());
  }

  /** Returns the zone for which the network file lists this node as a gateway, or -1. */
  public int findGatewayZone() {
    byte[] privateKey =
        isCourier() && !network.getGatewayKeys().isEmpty() ? deriveGatewayKey() : null;
    byte[] publicKey = privateKey == null ? null : X25519.generatePublicKey(privateKey);
    return network.getGatewayKeys().gateways().stream()
        .filter(gateway -> Arrays.equals(gateway.publicKey(), publicKey))
        .mapToInt(GatewayKeys.GatewayEntry::zone)
        .findFirst()
        .orElse(-1);
  }

  /** Returns whether the network file lists this node as a hub. */
  public boolean isHub() {
    return enrollment != null && enrollment.isHubIn(network);
  }

  public boolean isCourier() {
    return enrollment != null && enrollment.kind() == KeyHolder.Kind.COURIER;
  }

  /** Returns whether private travel could protect the owner. A courier agreed to be followed. */
  public boolean offersPrivateTravel() {
    return role == Role.PHONE && !isCourier() && !isDerivedFromNetworkKey();
  }

  /** Returns the zone of the home position, or -1 on a relay or an unenrolled phone. */
  public int getEnrolledZone() {
    return home == null || role == Role.RELAY ? -1 : network.getZoneMap().findZone(home);
  }

  /** Returns whether {@code update} puts a phone's village into another zone. */
  public boolean changesEnrolledZone(NetworkFile update) {
    return enrollment != null
        && role == Role.PHONE
        && update.getZoneMap().findZone(enrollment.findHome(update)) != getEnrolledZone();
  }

  /** Returns the site of the enrollment code's village, or null without an enrollment. */
  public @Nullable Position getHomePosition() {
    return home;
  }

  EnrollmentStatus getStatus(long nowSeconds, Map<Long, CodeState> issuedCodes) {
    KeySchedule schedule = role == Role.RELAY ? heldSchedule : network.getKeySchedule();
    int generation = schedule.isEmpty() ? 0 : schedule.getCurrentGeneration(nowSeconds).number();
    Village village = home == null || isHub() ? null : network.getZoneMap().findVillage(home);
    return new EnrollmentStatus(
        getState(nowSeconds),
        isCourier(),
        getEnrolledZone(),
        generation,
        village == null ? null : village.name(),
        heldTicket == null ? null : heldTicket.getState(nowSeconds),
        issuedCodes,
        network.getInt(Setting.PROTOCOL_VERSION) > Link.PROTOCOL_VERSION);
  }

  public State getState(long nowSeconds) {
    if (getPendingTicket(nowSeconds) != null) {
      return State.PENDING;
    }
    if (isDerivedFromNetworkKey()) {
      return State.NOT_REQUIRED;
    }
    if (enrollment == null) {
      return State.MISSING;
    }
    return enrollment.isRevokedIn(network) ? State.REVOKED : State.ENROLLED;
  }

  /** Returns the held ticket until it is redeemed, is refused or expires. */
  @Nullable HeldTicket getPendingTicket(long nowSeconds) {
    return heldTicket != null && heldTicket.getState(nowSeconds) == CodeState.WAITING
        ? heldTicket
        : null;
  }

  /** Returns whether this is a relay without the generation {@code number} or a later one. */
  public boolean lacksRelayGeneration(int number) {
    return role == Role.RELAY && !isHub() && number > heldSchedule.getNewestNumber();
  }

  /**
   * Returns the generation that a relay needs of {@code file}, which is an earlier one; or null.
   */
  public @Nullable KeyGeneration findLackingGeneration(NetworkFile file) {
    return file.getKeySchedule().generations().stream()
        .filter(each -> lacksRelayGeneration(each.number()))
        .filter(network.getKeySchedule()::isFollowedBy)
        .findFirst()
        .orElse(null);
  }

  /**
   * Encodes the generations that {@code update} lacks: those that have been in use and still
   * decrypt, and the pending one, which an edition of the current generation omits. The secret of
   * generation 0 always stays, since a file of another copy may have no record for this phone.
   */
  List<byte[]> encodeReplacedKeys(NetworkFile update, long nowSeconds) {
    List<KeyGeneration> kept = update.getKeySchedule().generations();
    SortedMap<Integer, HeldKeys> replaced = new TreeMap<>();
    if (catchUpSecret != null) {
      KeySet secrets = new KeySet(0, catchUpSecret, new TreeMap<>());
      replaced.put(0, new HeldKeys(new KeyGeneration(0, 0), secrets));
    }
    heldSchedule.getValidGenerations(nowSeconds, KeySchedule.UNWRAP_SECONDS).stream()
        .filter(
            old ->
                old.startSeconds() <= nowSeconds
                    || (update.isRelayEdition() && update.getKeySchedule().isFollowedBy(old)))
        .filter(old -> kept.stream().noneMatch(generation -> generation.number() == old.number()))
        .map(old -> Objects.requireNonNull(heldKeys.get(old.number())))
        .filter(held -> held.secrets() != null || !replaced.containsKey(held.generation().number()))
        .forEach(held -> replaced.put(held.generation().number(), held));
    return replaced.values().stream().map(HeldKeys::encode).collect(toList());
  }

  /** Returns the code with which this phone was enrolled, with the current network file. */
  EnrollmentCode exportCode() {
    return new EnrollmentCode(Objects.requireNonNull(enrollment), network);
  }

  /** Returns the selected key of each generation, or none if the first lacks it. */
  private <T> List<T> collectKeys(Set<Integer> numbers, Function<KeySet, @Nullable T> selector) {
    List<T> keys = new ArrayList<>(2);
    for (int number : numbers) {
      KeySet secrets = Objects.requireNonNull(heldKeys.get(number)).secrets();
      T key = secrets == null ? null : selector.apply(secrets);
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
}
