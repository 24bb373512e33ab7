package org.driftpost.core.network;

import com.carrotsearch.hppc.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/**
 * Plans the zones of a network and signs its file. The same calls give the same bytes. A value out
 * of range is a {@link RefusedException}.
 */
public final class NetworkBuilder {
  public static final int NETWORK_KEY_BYTES = NetworkKeys.KEY_BYTES;
  public static final int MAX_RELAY_COUNT = 10_000;
  public static final int MAX_POPULATION = 1_000_000_000;

  private final byte[] signingKey;
  private final List<RelaySite> relays = new ArrayList<>();
  private final IntArrayList previousZones = new IntArrayList();
  private final List<Route> routes = new ArrayList<>();
  private final BitSet gatewaySites = new BitSet();
  private final SortedMap<String, Double> settings = new TreeMap<>();
  private final SortedSet<Integer> revokedCertificates = new TreeSet<>();
  private @Nullable NetworkFile previous;
  private NetworkKeys keys;
  private Design design = Design.ZONED;
  private Projection projection = new Projection(0, 0);
  private long population;
  private KeySchedule keySchedule = KeySchedule.EMPTY;
  private final List<KeyHolder> keyHolders = new ArrayList<>();

  /** Starts a new network. {@code signingKey} is an Ed25519 seed; both keys have 32 bytes. */
  public NetworkBuilder(byte[] signingKey, byte[] networkKey) {
    this.signingKey = signingKey.clone();
    keys = new NetworkKeys(networkKey);
  }

  /**
   * Starts the file that follows {@code previous}, with its keys, design, origin, settings and
   * revocations. The zones stay as they are unless relays are added, in which case add them all.
   */
  public static NetworkBuilder startUpdate(byte[] signingKey, NetworkFile previous) {
    if (!Arrays.equals(Ed25519.generatePublicKey(signingKey), previous.getSignerKey())) {
      throw new RefusedException("the signing key does not belong to this network file");
    }
    NetworkContent content = previous.getContent();
    NetworkBuilder builder = new NetworkBuilder(signingKey, previous.getNetworkKeys(0).get(0));
    builder.previous = previous;
    builder.keys = content.keys();
    builder.keySchedule = content.keySchedule();
    builder.design = content.design();
    builder.projection = content.projection();
    builder.settings.putAll(content.settings());
    builder.revokedCertificates.addAll(content.revokedCertificates());
    return builder;
  }

  /** Adds a new relay. Relays are indexed from 0 in the order of addition. */
  public NetworkBuilder addRelay(RelaySite site) {
    return addSite(site, ZonePlanner.NEW_SITE);
  }

  /** Adds a relay that the previous file had at {@code previousPosition}. It keeps its zone. */
  public NetworkBuilder keepRelay(RelaySite site, Position previousPosition) {
    if (previous == null) {
      throw new IllegalStateException("keepRelay requires a builder from startUpdate");
    }
    return addSite(site, previous.getZoneMap().findZone(previousPosition));
  }

  /** States that people travel between two relays. Trips of repeated routes add up. */
  public NetworkBuilder addRoute(int relayIndexA, int relayIndexB, int dailyTrips) {
    if (Math.min(relayIndexA, relayIndexB) < 0
        || Math.max(relayIndexA, relayIndexB) >= relays.size()
        || dailyTrips < 0) {
      throw new IllegalArgumentException(
          String.format(
              "invalid route: relays %s and %s of %s, dailyTrips %s",
              relayIndexA, relayIndexB, relays.size(), dailyTrips));
    }
    routes.add(new Route(relayIndexA, relayIndexB, dailyTrips));
    return this;
  }

  /** States that a courier at the relay {@code relayIndex} has a link to every other gateway. */
  public NetworkBuilder addGateway(int relayIndex) {
    gatewaySites.set(relayIndex);
    return this;
  }

  public NetworkBuilder setDesign(Design newDesign) {
    design = newDesign;
    return this;
  }

  /** Sets the projection that gave the relays' positions. The default origin is 0 N, 0 E. */
  public NetworkBuilder setProjection(Projection newProjection) {
    projection = newProjection;
    return this;
  }

  public NetworkBuilder set(Setting setting, double value) {
    setting.checkValue(value);
    settings.put(setting.getName(), value);
    return this;
  }

  /** Replaces the network key. Nodes switch to {@code newKey} at Unix time switchSeconds. */
  public NetworkBuilder rotateKey(byte[] newKey, long switchSeconds) {
    keys = keys.rotateTo(newKey, switchSeconds);
    return this;
  }

  /**
   * Adds a generation of the network, worker and zone keys, which starts at Unix time {@code
   * startSeconds}. Only the holders given to {@link #addKeyHolder} receive it.
   */
  public NetworkBuilder addKeyGeneration(long startSeconds) {
    keySchedule = keySchedule.addGeneration(startSeconds);
    return this;
  }

  /** Omits the generations that no node uses at or after {@code nowSeconds}. */
  public NetworkBuilder removeExpiredKeyGenerations(long nowSeconds) {
    keySchedule = keySchedule.removeExpired(nowSeconds);
    return this;
  }

  /** Gives {@code holder} a key record wherever its enrollment code may be out of date. */
  public NetworkBuilder addKeyHolder(KeyHolder holder) {
    keyHolders.add(holder);
    return this;
  }

  public NetworkBuilder revokeCertificate(int certificateNumber) {
    revokedCertificates.add(certificateNumber);
    return this;
  }

  public NetworkFile build() {
    ZoneMap zoneMap = planZones();
    NetworkContent content =
        new NetworkContent(
            keys, design, projection, zoneMap, settings, revokedCertificates, issueKeys(zoneMap));
    int serialNumber = previous == null ? 1 : previous.getSerialNumber() + 1;
    return NetworkFile.signContent(signingKey, serialNumber, content);
  }

  private KeySchedule issueKeys(ZoneMap zoneMap) {
    long privacyDelaySeconds = Math.round(getSetting(Setting.PRIVACY_DELAY_SECONDS));
    if (keySchedule.isEmpty() && NetworkFile.areKeysDerived(design, privacyDelaySeconds)) {
      return keySchedule;
    }
    return new OperatorSecrets(signingKey)
        .issueSchedule(
            keySchedule, previous == null ? zoneMap : previous.getZoneMap(), zoneMap, keyHolders);
  }

  private double getSetting(Setting setting) {
    return settings.getOrDefault(setting.getName(), setting.defaultValue);
  }

  private ZoneMap planZones() {
    ZoneMap previousMap = previous == null ? null : previous.getZoneMap();
    if (previousMap != null && relays.isEmpty()) {
      return previousMap;
    }
    double minimumPopulation = getSetting(Setting.MIN_ZONE_POPULATION);
    return new ZonePlanner(relays, previousZones.toArray(), routes, gatewaySites)
        .planZones((int) Math.ceil(minimumPopulation), previousMap);
  }

  private NetworkBuilder addSite(RelaySite site, int previousZone) {
    if (relays.size() == MAX_RELAY_COUNT) {
      throw new RefusedException("a network has at most " + MAX_RELAY_COUNT + " relay boxes");
    }
    if (site.workerCount() < 0 || population + site.workerCount() > MAX_POPULATION) {
      throw new RefusedException(
          String.format(
              "relay %s: worker count %s is negative or brings the total above %s",
              site.name(), site.workerCount(), MAX_POPULATION));
    }
    Position position = site.position();
    if (Math.hypot(position.xMetres(), position.yMetres()) > ZoneMap.MAX_COORDINATE_METRES) {
      throw new RefusedException(
          String.format(
              "relay %s is more than %s m from the origin",
              site.name(), ZoneMap.MAX_COORDINATE_METRES));
    }
    population += site.workerCount();
    relays.add(site);
    previousZones.add(previousZone);
    return this;
  }
}
