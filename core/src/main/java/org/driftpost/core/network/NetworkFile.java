package org.driftpost.core.network;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.text.TextCodec;
import org.jspecify.annotations.Nullable;

/** The operator's signed description of a network. Immutable, and shared between nodes. */
public final class NetworkFile {
  /** A relay's name for its channel to the operator. */
  public static final String OPERATOR_CONTACT = "operator";

  /** The setting in which a stored file of release 0.4.0 has the office's zone. */
  private static final String STORED_OFFICE_ZONE_SETTING = "office_zone";

  /** Bounds the memory that a file, or its transfer, can take on a node. */
  public static final int MAX_BYTES = 8 * 1024 * 1024;

  private static final byte[] MAGIC = "DPNF".getBytes(US_ASCII);
  private static final int VERSION = 1;

  /** Each file holds its own key, so an entry lives exactly as long as the file. */
  private static final Map<ByteBuffer, WeakReference<NetworkFile>> INSTANCES = new WeakHashMap<>();

  private final ByteBuffer encoded;
  private final boolean isReduced;
  private final byte[] signerKey;
  private final int serialNumber;
  final Sections sections;
  final SortedMap<String, Double> settings = new TreeMap<>();
  final SortedSet<Integer> revokedCertificates = new TreeSet<>();

  /**
   * Releases up to 0.2.0 could replace the network key. The old one stays valid, so that its
   * holders catch up.
   */
  private final List<byte[]> networkKeys;

  /** The zone that the operator has named, which may have been retired since; or -1. */
  final int namedOfficeZone;

  private final long keySwitchSeconds;
  private final Design design;
  private final Projection projection;
  private final ZoneMap zoneMap;
  private final KeySchedule keySchedule;
  private final GatewayKeys gatewayKeys;
  private final OfficeKeys officeKeys;
  private final TextCodec textCodec;
  private final @Nullable AppRelease appRelease;
  private final double[] settingValues;
  private final Map<Integer, NetworkFile> relayEditions = new ConcurrentHashMap<>();

  /** Holds the ad hoc network, so that it is built on first use. Both of its keys are public. */
  private static final class AdHoc {
    static final byte[] KEY = "driftpost ad hoc network key, v1".getBytes(US_ASCII);
    static final byte[] SIGNER_KEY = Ed25519.generatePublicKey(KEY);
    static final NetworkFile FILE =
        new NetworkBuilder(KEY, KEY).set(Setting.PRIVACY_DELAY_SECONDS, 0).build();
  }

  /** Holds the placeholder network, so that it is built on first use. */
  private static final class Placeholder {
    static final byte[] KEY = "driftpost placeholder network v1".getBytes(US_ASCII);

    /** With two zones and no fix a node has no home zone, so it creates no invitation. */
    static final NetworkFile FILE =
        new NetworkBuilder(KEY, KEY)
            .addRelay(new RelaySite("", new Position(0, 0), 1))
            .addRelay(new RelaySite("", new Position(1, 0), 1))
            .addRoute(0, 1, 1)
            .build();
  }

  /** {@code missed} is null, except in {@link #applyRevocations}. */
  private NetworkFile(byte[] bytes, @Nullable NetworkFile missed) {
    encoded = ByteBuffer.wrap(bytes);
    isReduced = missed != null;
    int signedLength = bytes.length - Ed25519.SIGNATURE_BYTES;
    if (signedLength < MAGIC.length || !Arrays.equals(Arrays.copyOf(bytes, MAGIC.length), MAGIC)) {
      throw new MalformedDataException("the data is not a Driftpost network file");
    }
    byte[] content = Arrays.copyOf(bytes, signedLength);
    FieldReader reader = new FieldReader("network file", content);
    reader.readBytes(MAGIC.length);
    reader.expectVersion(VERSION);
    signerKey = reader.readBytes(Ed25519.KEY_BYTES);
    byte[] signature = Arrays.copyOfRange(bytes, signedLength, bytes.length);
    if (!SignaturePurpose.NETWORK_FILE.verify(signerKey, content, signature)) {
      throw reader.createError("the signature does not match; the file is damaged or altered");
    }
    serialNumber = reader.readUnsigned("serial number", Integer.MAX_VALUE);
    sections = Sections.decode(reader);
    FieldReader keys = sections.open(Sections.KEYS);
    byte[] key = keys.readBytes(NetworkBuilder.NETWORK_KEY_BYTES);
    networkKeys = keys.hasRemaining() ? List.of(key, keys.readBytes(key.length)) : List.of(key);
    keySwitchSeconds = networkKeys.size() == 1 ? Long.MIN_VALUE : keys.readLong();
    design = sections.open(Sections.DESIGN).readEnum("design", Design.values());
    FieldReader origin = sections.open(Sections.ORIGIN);
    int latitude = origin.readSigned("latitude", 0, 90_000_000);
    projection = new Projection(latitude, origin.readSigned("longitude", 0, 180_000_000));
    zoneMap = ZoneMap.decode(sections);
    GatewayKeys listedKeys = GatewayKeys.decode(sections, zoneMap.getZoneCount());
    gatewayKeys = missed == null ? listedKeys : listedKeys.removeHubs(missed::isRevoked);
    OfficeKeys listedOffices = OfficeKeys.decode(sections);
    officeKeys = missed == null ? listedOffices : listedOffices.addRevocations(missed.officeKeys);
    textCodec = new TextCodec(TextTableSection.decode(sections));
    appRelease = AppRelease.decode(sections.open(Sections.APP_RELEASE));
    keySchedule =
        new KeySchedule(sections.open(Sections.KEY_SCHEDULE).readAll(KeyGeneration::decode));
    for (FieldReader numbers = sections.open(Sections.REVOCATIONS); numbers.hasRemaining(); ) {
      revokedCertificates.add(numbers.readUnsigned("certificate number", Integer.MAX_VALUE));
    }
    decodeSettings(sections.open(Sections.SETTINGS));
    Double storedZone = settings.remove(STORED_OFFICE_ZONE_SETTING);
    FieldReader office = sections.open(Sections.OFFICE_ZONE);
    namedOfficeZone =
        office.hasRemaining()
            ? office.readUnsigned("office zone", ZoneMap.MAX_ZONE_COUNT)
            : storedZone == null ? -1 : storedZone.intValue();
    settingValues = Arrays.stream(Setting.values()).mapToDouble(s -> s.resolve(settings)).toArray();
  }

  private void decodeSettings(FieldReader reader) {
    while (reader.hasRemaining()) {
      String name = new String(reader.readLengthPrefixed(), UTF_8);
      double value = ByteBuffer.wrap(reader.readBytes(Double.BYTES)).getDouble();
      if (Double.isNaN(value)) {
        throw reader.createError("a setting's value is NaN");
      }
      settings.put(name, value);
    }
  }

  /** Returns the network of one zone and a well-known key, without privacy delays. */
  public static NetworkFile getAdHoc() {
    return AdHoc.FILE;
  }

  /** Returns the file of a new phone whose one-time enrollment code has not been redeemed. */
  public static NetworkFile getPlaceholder() {
    return Placeholder.FILE;
  }

  /** Verifies and decodes a file. Equal bytes give the same instance while it is in use. */
  public static NetworkFile decode(byte[] bytes) {
    if (bytes.length > MAX_BYTES) {
      throw new MalformedDataException(
          "the network file has " + bytes.length + " bytes; the limit is " + MAX_BYTES);
    }
    synchronized (INSTANCES) {
      WeakReference<NetworkFile> reference = INSTANCES.get(ByteBuffer.wrap(bytes));
      NetworkFile file = reference == null ? null : reference.get();
      if (file == null) {
        file = new NetworkFile(bytes.clone(), null);
        INSTANCES.remove(file.encoded);
        INSTANCES.put(file.encoded, new WeakReference<>(file));
      }
      return file;
    }
  }

  static byte[] signContent(byte[] signingKey, int serialNumber, Sections sections) {
    byte[] signerKey = Ed25519.generatePublicKey(signingKey);
    byte[] content = encodeSignedPart(signerKey, serialNumber, sections).toByteArray();
    return SignaturePurpose.NETWORK_FILE.sign(signingKey, content);
  }

  static NetworkFile assemble(byte[] signerKey, int serial, Sections sections, byte[] signature) {
    return decode(encodeSigned(signerKey, serial, sections, signature));
  }

  static byte[] encodeSigned(byte[] signerKey, int serial, Sections sections, byte[] signature) {
    return encodeSignedPart(signerKey, serial, sections).writeBytes(signature).toByteArray();
  }

  private static FieldWriter encodeSignedPart(byte[] signerKey, int serial, Sections sections) {
    FieldWriter writer = new FieldWriter().writeBytes(MAGIC).writeUnsigned(VERSION);
    return sections.encode(writer.writeBytes(signerKey).writeUnsigned(serial));
  }

  public byte[] encode() {
    return encoded.array().clone();
  }

  public int getEncodedLength() {
    return encoded.capacity();
  }

  public boolean isAdHoc() {
    return Arrays.equals(signerKey, AdHoc.SIGNER_KEY);
  }

  public boolean isPlaceholder() {
    return Arrays.equals(signerKey, Placeholder.FILE.signerKey);
  }

  public int getSerialNumber() {
    return serialNumber;
  }

  /** Returns the operator's Ed25519 public key, which identifies the network. */
  public byte[] getSignerKey() {
    return signerKey.clone();
  }

  /** Throws {@link RefusedException} unless {@code signingKey} signed this file. */
  public void checkSigningKey(byte[] signingKey) {
    if (!Arrays.equals(Ed25519.generatePublicKey(signingKey), signerKey)) {
      throw new RefusedException("the signing key does not belong to this network file");
    }
  }

  /**
   * Returns whether {@code update} has this file's signer and is newer. Nothing supersedes the ad
   * hoc or the placeholder network, because anyone can sign for them.
   */
  public boolean isSupersededBy(NetworkFile update) {
    return Arrays.equals(signerKey, update.signerKey)
        && isOlderThan(update.serialNumber, update.getKeySchedule().getNewestNumber())
        && !isAdHoc()
        && !isPlaceholder();
  }

  /** The relay editions of one file can share its serial number, so the generation breaks a tie. */
  public boolean isOlderThan(int otherSerialNumber, int otherNewestGeneration) {
    return otherSerialNumber == serialNumber
        ? otherNewestGeneration > getKeySchedule().getNewestNumber()
        : otherSerialNumber > serialNumber;
  }

  /** Returns whether this is a file for relays only, which has no key records. */
  public boolean isRelayEdition() {
    return sections.open(Sections.RELAY_EDITION).hasRemaining();
  }

  /**
   * Returns the file that a phone gives a relay at {@code nowSeconds}. It is the same for all files
   * with one current generation, zone map and set of settings.
   */
  public NetworkFile getRelayEdition(long nowSeconds) {
    if (keySchedule.isEmpty()) {
      return this;
    }
    KeyGeneration current = keySchedule.getCurrentGeneration(nowSeconds);
    return relayEditions.computeIfAbsent(
        current.number(), number -> RelayEditions.rebuildEdition(this, current));
  }

  /** Returns the keys that hide frames; the first starts handshakes. */
  public List<byte[]> getNetworkKeys(long nowSeconds) {
    boolean switched = nowSeconds >= keySwitchSeconds;
    return switched ? networkKeys : List.of(networkKeys.get(1), networkKeys.get(0));
  }

  /** Returns the generations of worker and zone keys. It is empty in a file of release 0.1.0. */
  public KeySchedule getKeySchedule() {
    return keySchedule;
  }

  /** Returns whether every secret is derived from the network key, so that no phone enrolls. */
  public boolean areKeysDerived() {
    return areKeysDerived(getDesign(), getInt(Setting.PRIVACY_DELAY_SECONDS));
  }

  static boolean areKeysDerived(Design design, long privacyDelaySeconds) {
    return design == Design.BASELINE || privacyDelaySeconds == 0;
  }

  public Design getDesign() {
    return design;
  }

  public double get(Setting setting) {
    return settingValues[setting.ordinal()];
  }

  public int getInt(Setting setting) {
    return (int) Math.round(get(setting));
  }

  /** Returns the zone to which relays send their reports since the office has moved, or -1. */
  public int getOfficeZone() {
    int zone = namedOfficeZone;
    return zone >= 0 && zone < zoneMap.getZoneCount() ? zoneMap.resolveZone(zone) : -1;
  }

  /** Returns the codec with the built-in tables and this file's. */
  public TextCodec getTextCodec() {
    return textCodec;
  }

  public @Nullable AppRelease getAppRelease() {
    return appRelease;
  }

  public ZoneMap getZoneMap() {
    return zoneMap;
  }

  public GatewayKeys getGatewayKeys() {
    return gatewayKeys;
  }

  public OfficeKeys getOfficeKeys() {
    return officeKeys;
  }

  /** Returns the named sites. A file of release 0.1.0 has none. */
  public List<Village> getVillages() {
    return zoneMap.getVillages();
  }

  /** Returns the projection from latitude and longitude to this network's positions. */
  public Projection getProjection() {
    return projection;
  }

  public Set<Integer> getRevokedNumbers() {
    return Collections.unmodifiableSet(revokedCertificates);
  }

  public boolean isRevoked(int certificateNumber) {
    return revokedCertificates.contains(certificateNumber);
  }

  /** Adds the numbers of the revoked offices, which a file of release 0.5.0 does not list. */
  public Set<Integer> collectRevocations() {
    Set<Integer> numbers = new TreeSet<>(revokedCertificates);
    numbers.addAll(officeKeys.listRevokedNumbers());
    return numbers;
  }

  /**
   * Returns how many numbers {@code other} revokes and this file does not; 0 for another signer.
   */
  public int countLackingRevocations(NetworkFile other) {
    if (!Arrays.equals(signerKey, other.signerKey) || isAdHoc() || isPlaceholder()) {
      return 0;
    }
    Set<Integer> lacking = other.collectRevocations();
    lacking.removeAll(getSignedFile().collectRevocations());
    return lacking.size();
  }

  /**
   * Returns this file without the offices and hubs that {@code missed} revokes. The result has the
   * same encoding, and counts those revocations as lacking.
   */
  public NetworkFile applyRevocations(@Nullable NetworkFile missed) {
    if (missed == null) {
      return this;
    }
    NetworkFile reduced = new NetworkFile(encoded.array(), missed);
    boolean isUnchanged =
        reduced.collectRevocations().equals(collectRevocations())
            && reduced.gatewayKeys.hubs().size() == gatewayKeys.hubs().size();
    return isUnchanged ? this : reduced;
  }

  /** Undoes {@link #applyRevocations}. */
  public NetworkFile getSignedFile() {
    return isReduced ? decode(encoded.array()) : this;
  }
}
