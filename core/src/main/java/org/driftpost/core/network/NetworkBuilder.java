package org.driftpost.core.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.text.NetworkTable;
import org.driftpost.core.text.TextTable;
import org.jspecify.annotations.Nullable;

/**
 * Assembles and signs a network file. The operator module plans the zones. The same calls give the
 * same bytes. A value out of range is a {@link RefusedException}.
 */
public final class NetworkBuilder {
  public static final int NETWORK_KEY_BYTES = 32;
  public static final int MAX_RELAY_COUNT = 10_000;
  public static final int MAX_POPULATION = 1_000_000_000;

  private static final int MAX_TEXT_TABLE_COUNT = 8;

  /** Half of a file's limit is for key generations, so that its keys can always be rotated. */
  private static final int MAX_BYTES_BESIDE_KEYS = NetworkFile.MAX_BYTES / 2;

  private final byte[] signingKey;
  private final SortedMap<String, Double> settings = new TreeMap<>();
  private final Set<Integer> revokedCertificates = new TreeSet<>();
  private final List<NetworkTable> textTables = new ArrayList<>();
  private @Nullable NetworkFile previous;
  private @Nullable MergedFile mergedFile;
  private @Nullable AppRelease appRelease;

  /** The map whose zone and site IDs the next file continues. */
  private @Nullable ZoneMap previousMap;

  private byte[] keySection;
  private Design design = Design.ZONED;
  private Projection projection = new Projection(0, 0);
  private KeySchedule keySchedule = KeySchedule.EMPTY;

  /** Each holder, and the same holder with its positions at the time of the previous file. */
  private final Map<KeyHolder, KeyHolder> keyHolders = new LinkedHashMap<>();

  private final List<Zone> zones = new ArrayList<>();
  private final List<RelaySite> relays = new ArrayList<>();
  private final List<Integer> relayZones = new ArrayList<>();
  private final List<KeyHolder> gatewayHolders = new ArrayList<>();

  /** By holder number. */
  private final Map<Integer, GatewayKeys.HubEntry> hubs = new LinkedHashMap<>();

  private OfficeKeys offices = new OfficeKeys(List.of());
  private long population;
  private int officeZone = -1;

  /** Starts a new network. {@code signingKey} is an Ed25519 seed; both keys have 32 bytes. */
  public NetworkBuilder(byte[] signingKey, byte[] networkKey) {
    if (networkKey.length != NETWORK_KEY_BYTES) {
      throw new IllegalArgumentException("networkKey has " + networkKey.length + " bytes, not 32");
    }
    this.signingKey = signingKey.clone();
    keySection = networkKey.clone();
  }

  /**
   * Starts the file that follows {@code previous}, with its keys, design, origin, settings and
   * revocations. The zones stay as they are unless relays are added, in which case add them all.
   */
  public static NetworkBuilder startUpdate(byte[] signingKey, NetworkFile previous) {
    previous.checkSigningKey(signingKey);

    NetworkBuilder builder = new NetworkBuilder(signingKey, previous.getNetworkKeys(0).get(0));
    builder.previous = previous;
    builder.continueZones(previous.getZoneMap());
    builder.keySection = previous.sections.open(Sections.KEYS).readRemaining();
    builder.keySchedule = previous.getKeySchedule();
    builder.design = previous.getDesign();
    builder.projection = previous.getProjection();
    builder.officeZone = previous.namedOfficeZone;
    builder.offices = previous.getOfficeKeys();
    previous.getGatewayKeys().hubs().forEach(hub -> builder.hubs.put(hub.holderNumber(), hub));
    builder.textTables.addAll(previous.getTextCodec().getNetworkTables());
    builder.appRelease = previous.getAppRelease();
    builder.settings.putAll(previous.settings);
    builder.revokedCertificates.addAll(previous.revokedCertificates);
    return builder;
  }

  /**
   * States that nodes may have {@code file}, which another copy of the operator's directory has
   * signed for {@code holders}. Its serial number must not exceed that of the previous file. The
   * next file keeps its revocations and its text tables.
   */
  public NetworkBuilder setMergedFile(NetworkFile file, List<KeyHolder> holders) {
    mergedFile = new MergedFile(file, holders);
    revokedCertificates.addAll(file.revokedCertificates);
    file.getGatewayKeys().hubs().forEach(hub -> hubs.putIfAbsent(hub.holderNumber(), hub));
    file.getOfficeKeys().offices().forEach(this::putOffice);
    textTables.addAll(file.getTextCodec().getNetworkTables());
    AppRelease merged = file.getAppRelease();
    if (merged != null
        && (appRelease == null || merged.getVersionCode() > appRelease.getVersionCode())) {
      appRelease = merged;
    }
    return this;
  }

  /** Refuses another APK of the previous one's version or below, which phones would not install. */
  public NetworkBuilder setAppRelease(AppRelease release) {
    AppRelease old = appRelease;
    // The same version with another certificate corrects a release that no phone could install.
    if (old != null
        && old.getId() != release.getId()
        && release.getVersionCode()
            < old.getVersionCode() + (old.hasSameCertificate(release) ? 1L : 0)) {
      throw new RefusedException(
          String.format(
              "the APK has the version code %s, but %s is already released with %s; build a"
                  + " higher version",
              release.getVersionCode(), old.getVersionName(), old.getVersionCode()));
    }
    appRelease = release;
    return this;
  }

  /**
   * Adds a table that compresses texts, unless the network has it. No later file omits it. Throws
   * {@link MalformedDataException} if it is damaged or too large.
   */
  public NetworkBuilder addTextTable(byte[] encoded) {
    TextTable.decode(encoded);
    NetworkTable added = new NetworkTable(encoded, previous == null && textTables.isEmpty());
    if (textTables.stream().noneMatch(table -> table.getId() == added.getId())) {
      if (textTables.stream().map(NetworkTable::getId).distinct().count() >= MAX_TEXT_TABLE_COUNT) {
        throw new RefusedException(
            "a network has at most " + MAX_TEXT_TABLE_COUNT + " text tables, and removes none");
      }
      textTables.add(added);
    }
    return this;
  }

  /** Continues the IDs of {@code map}, which has each previous zone ID. Precedes every relay. */
  public NetworkBuilder continueZones(ZoneMap map) {
    previousMap = map;
    zones.addAll(Zone.createZones(map.getZoneCount() - zones.size()));
    return this;
  }

  /** Returns the lowest zone ID that neither the previous file nor an added relay has. */
  public int getNextZone() {
    return zones.size();
  }

  /** Adds a relay in a new zone of its own. Relays are indexed from 0 in the order of addition. */
  public NetworkBuilder addRelay(RelaySite site) {
    return addRelay(site, getNextZone());
  }

  /** Adds a relay in {@code zone}. Each new zone ID below the highest must get a relay. */
  public NetworkBuilder addRelay(RelaySite site, int zone) {
    checkRelay(site);
    if (zone >= ZoneMap.MAX_ZONE_COUNT) {
      throw new RefusedException("a network has at most " + ZoneMap.MAX_ZONE_COUNT + " zone IDs");
    }
    zones.addAll(Zone.createZones(zone + 1 - zones.size()));
    zones.get(zone).population += site.workerCount();
    population += site.workerCount();
    relays.add(site);
    relayZones.add(zone);
    return this;
  }

  private void checkRelay(RelaySite site) {
    if (relays.size() == MAX_RELAY_COUNT) {
      throw new RefusedException("a network has at most " + relays.size() + " relays");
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
  }

  /**
   * Makes the zones of two added relays adjoin. Trips of repeated routes add up, and 0 in all marks
   * a gap, which only couriers may cross.
   */
  public NetworkBuilder addRoute(int relayIndexA, int relayIndexB, int dailyTrips) {
    int first = relayZones.get(relayIndexA);
    int second = relayZones.get(relayIndexB);
    if (first != second) {
      Zone.connectZones(zones, first, second, dailyTrips);
    }
    return this;
  }

  /** States that a courier at the added relay {@code relayIndex} has a link to other gateways. */
  public NetworkBuilder addGateway(int relayIndex) {
    zones.get(relayZones.get(relayIndex)).hasGateway = true;
    return this;
  }

  /** Lists the public key of {@code courier} as a gateway's, for the zone of its home. */
  public NetworkBuilder addGatewayKey(KeyHolder courier) {
    gatewayHolders.add(courier);
    return this;
  }

  /** Lists a hub, or changes its address. Later files keep it until its number is revoked. */
  public NetworkBuilder putHub(String name, String host, int port, int holderNumber) {
    byte[] key = generateGatewayKey(KeyHolder.createForHub(holderNumber));
    hubs.put(holderNumber, new GatewayKeys.HubEntry(name, host, port, holderNumber, key));
    return this;
  }

  /** Lists, renames or revokes an office. No later file undoes a revocation. */
  public NetworkBuilder putOffice(OfficeKeys.OfficeEntry office) {
    offices = offices.put(office);
    return this;
  }

  private byte[] generateGatewayKey(KeyHolder holder) {
    byte[] holderKey = new OperatorSecrets(signingKey).deriveHolderKey(holder);
    return X25519.generatePublicKey(GatewayKeys.derivePrivateKey(holderKey));
  }

  private GatewayKeys buildGatewayKeys(ZoneMap zoneMap) {
    GatewayKeys keys =
        new GatewayKeys(new ArrayList<>(hubs.values()), new ArrayList<>())
            .removeHubs(revokedCertificates::contains);
    for (KeyHolder holder : gatewayHolders) {
      if (!revokedCertificates.contains(holder.number())) {
        int zone = zoneMap.findZone(holder.positions().get(0));
        keys.gateways().add(new GatewayKeys.GatewayEntry(zone, generateGatewayKey(holder)));
      }
    }
    return keys;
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

  /** Sets {@link NetworkFile#getOfficeZone}. */
  public NetworkBuilder setOfficeZone(int zone) {
    officeZone = zone;
    return this;
  }

  /** Raises {@code protocol_version}, so that a device of an earlier release warns its owner. */
  public NetworkBuilder requireProtocolVersion(int version) {
    return getSetting(Setting.PROTOCOL_VERSION) < version
        ? set(Setting.PROTOCOL_VERSION, version)
        : this;
  }

  public NetworkBuilder set(Setting setting, double value) {
    setting.checkValue(value);
    settings.put(setting.getName(), value);
    return this;
  }

  /**
   * Adds a generation of the worker and zone keys, which starts at Unix time {@code startSeconds}.
   * Only the holders given to {@link #addKeyHolder} receive it.
   */
  public NetworkBuilder addKeyGeneration(long startSeconds) {
    // A node keeps a generation by its number, so none of the merged file's may be used again.
    int usedNumber = mergedFile == null ? 0 : mergedFile.file().getKeySchedule().getNewestNumber();
    keySchedule = keySchedule.addGeneration(startSeconds, usedNumber);
    return this;
  }

  /** Keeps the generation in use at {@code nowSeconds}, and merges the later ones into one. */
  public NetworkBuilder removeExpiredKeyGenerations(long nowSeconds) {
    return removeExpiredKeyGenerations(nowSeconds, nowSeconds);
  }

  /**
   * Also keeps the replaced generation if a published switch is after {@code confirmedSeconds}. The
   * date may then be wrong, and no later file could restore the overlap.
   */
  public NetworkBuilder removeExpiredKeyGenerations(long nowSeconds, long confirmedSeconds) {
    keySchedule = keySchedule.removeExpired(nowSeconds, confirmedSeconds);
    return this;
  }

  /** Gives {@code holder} a key record wherever its enrollment code may be out of date. */
  public NetworkBuilder addKeyHolder(KeyHolder holder) {
    return addKeyHolder(holder, holder);
  }

  /** Adds a holder that had the positions of {@code previousHolder} in the previous file. */
  public NetworkBuilder addKeyHolder(KeyHolder holder, KeyHolder previousHolder) {
    keyHolders.put(holder, previousHolder);
    return this;
  }

  public NetworkBuilder revokeCertificate(int certificateNumber) {
    revokedCertificates.add(certificateNumber);
    return this;
  }

  public NetworkFile build() {
    byte[] signerKey = Ed25519.generatePublicKey(signingKey);
    addDerivedRevocations(signerKey);
    ZoneMap zoneMap = buildZoneMap();
    Sections sections = encodeSections();
    zoneMap.encode(sections);
    buildGatewayKeys(zoneMap).encode(sections);
    checkLength(
        sections.encode(new FieldWriter()).toByteArray().length,
        MAX_BYTES_BESIDE_KEYS,
        "bytes without its keys",
        "shorten the villages' names");
    long delaySeconds = Math.round(getSetting(Setting.PRIVACY_DELAY_SECONDS));
    boolean derived = NetworkFile.areKeysDerived(design, delaySeconds);
    Set<Integer> outdatedNumbers =
        mergedFile == null
            ? Set.of()
            : mergedFile.findOutdatedHolders(keyHolders.keySet(), zoneMap);
    KeySchedule schedule = keySchedule;
    if (!derived || !schedule.isEmpty()) {
      schedule =
          new OperatorSecrets(signingKey)
              .issueSchedule(schedule, previous, zoneMap, keyHolders, outdatedNumbers);
    }
    FieldWriter generations = new FieldWriter();
    schedule.generations().forEach(generation -> generation.encode(generations));
    sections.put(Sections.KEY_SCHEDULE, generations);
    if (previous != null) {
      MovedHomes homes =
          new OperatorSecrets(signingKey)
              .issueHomes(previous, zoneMap, keyHolders, outdatedNumbers);
      sections.put(Sections.MOVED_HOMES, homes.encode());
    }
    int serialNumber = previous == null ? 1 : previous.getSerialNumber() + 1;
    if (!derived) {
      // A relay can have an edition of the merged file, under a previous edition's serial number.
      RelayEditions.addEntries(
          signingKey, serialNumber, sections, schedule, mergedFile == null ? previous : null);
    }
    byte[] signature = NetworkFile.signContent(signingKey, serialNumber, sections);
    byte[] encoded = NetworkFile.encodeSigned(signerKey, serialNumber, sections, signature);
    checkLength(
        encoded.length,
        NetworkFile.MAX_BYTES,
        "bytes",
        "list fewer routes, or rotate the keys with an overlap of 0, which omits the old keys");
    return NetworkFile.decode(encoded);
  }

  /** Adds the {@link RevocationNumbers}, except one that by chance is a holder's. */
  private void addDerivedRevocations(byte[] signerKey) {
    Set<Integer> numbers = new TreeSet<>(offices.listRevokedNumbers());
    keySchedule.generations().stream()
        .filter(generation -> generation.number() > 0 && !generation.isIssued())
        .map(each -> RevocationNumbers.deriveForRotation(signerKey, each, keyHolders.keySet()))
        .forEach(numbers::add);
    keyHolders.keySet().forEach(holder -> numbers.remove(holder.number()));
    numbers.removeAll(hubs.keySet());
    revokedCertificates.addAll(numbers);
  }

  private static void checkLength(int length, int maxLength, String unit, String remedy) {
    if (length > maxLength) {
      throw new RefusedException(
          String.format(
              "the network file would have %s %s, above the limit of %s; %s",
              length, unit, maxLength, remedy));
    }
  }

  /** Returns the previous map if no relay was added, and otherwise retires the zones left empty. */
  public ZoneMap buildZoneMap() {
    if (relays.isEmpty()) {
      return previousMap == null ? new ZoneMap(Zone.createZones(1), SiteIds.EMPTY) : previousMap;
    }
    List<Position> sites = new ArrayList<>();
    for (Zone zone : zones) {
      zone.sites.clear();
      zone.siteNames.clear();
    }
    for (int relay = 0; relay < relays.size(); relay++) {
      sites.add(SiteGrid.roundPosition(relays.get(relay).position(), relays));
      Zone zone = zones.get(relayZones.get(relay));
      zone.sites.add(sites.get(relay));
      zone.siteNames.add(relays.get(relay).name());
    }
    if (previousMap != null) {
      SiteTree siteTree = new SiteTree(sites);
      for (int id = 0; id < previousMap.getZoneCount(); id++) {
        if (zones.get(id).sites.isEmpty() && zones.get(id).dailyTripsByNeighbor.isEmpty()) {
          int successor = siteTree.findIndex(previousMap.getFirstSite(id));
          Zone.connectZones(zones, id, relayZones.get(successor), 1);
        }
      }
    }
    return new ZoneMap(
        zones,
        previousMap == null ? SiteIds.EMPTY : SiteIds.inheritIds(previousMap, relays, sites));
  }

  private Sections encodeSections() {
    Sections sections = previous == null ? new Sections() : previous.sections.copyUnknown();
    if (officeZone >= 0) {
      sections.put(Sections.OFFICE_ZONE, new FieldWriter().writeUnsigned(officeZone));
    }
    TextTableSection.encode(textTables, sections);
    if (appRelease != null) {
      sections.put(Sections.APP_RELEASE, appRelease.encode());
    }
    offices.encode(sections);
    sections.put(Sections.KEYS, new FieldWriter().writeBytes(keySection));
    sections.put(Sections.DESIGN, new FieldWriter().writeUnsigned(design.ordinal()));
    FieldWriter origin = new FieldWriter().writeSigned(projection.latitudeMicrodegrees());
    sections.put(Sections.ORIGIN, origin.writeSigned(projection.longitudeMicrodegrees()));
    FieldWriter overrides = new FieldWriter();
    for (Map.Entry<String, Double> setting : settings.entrySet()) {
      overrides.writeLengthPrefixed(setting.getKey().getBytes(UTF_8));
      overrides.writeBytes(Pack.longToBigEndian(Double.doubleToLongBits(setting.getValue())));
    }
    sections.put(Sections.SETTINGS, overrides);
    FieldWriter revocations = new FieldWriter();
    revokedCertificates.forEach(revocations::writeUnsigned);
    sections.put(Sections.REVOCATIONS, revocations);
    return sections;
  }

  public double getSetting(Setting setting) {
    return setting.resolve(settings);
  }
}
