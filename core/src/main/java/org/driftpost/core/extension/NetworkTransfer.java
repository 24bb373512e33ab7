package org.driftpost.core.extension;

import static org.bouncycastle.util.Arrays.prepend;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.encounter.Extension;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.MissedNetwork;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the newest network file through encounters. A transfer resumes with any later peer, and
 * no record depends on the receiver's progress, which would link its encounters. Not thread-safe.
 *
 * <p>A relay could mark a phone by giving it a file before all others have it, or recognize it by
 * the file that it has. So phones offer and request under a worker key, which may be of any age,
 * and give a relay only the relay edition. A sealed offer names the sender's site, since a relay
 * could also tunnel it from far away. A {@link MissedNetwork} is offered only in reply to one.
 */
public final class NetworkTransfer implements Extension.Factory {
  private static final byte OFFER = 1;
  private static final byte REQUEST = 2;
  private static final byte SYMBOL = 3;
  private static final byte SEALED_OFFER = 4;
  private static final byte SEALED_REQUEST = 5;
  private static final byte MISSED_OFFER = 6;
  private static final byte MISSED_REQUEST = 7;

  private static final int OFFER_BYTES = 3 * Integer.BYTES;
  private static final int SEALED_OFFER_BYTES = 3 * Integer.BYTES + OFFER_BYTES;

  /** A download takes memory, so an offer is ignored if it exceeds both of these limits. */
  private static final int ACCEPTED_LENGTH = 256 * 1024;

  private static final int ACCEPTED_GROWTH_FACTOR = 32;

  /** A further request recovers from a shortfall, or from an earlier peer's false symbols. */
  private static final int MAX_REQUEST_COUNT = 3;

  /** Two, so that one false or outdated offer does not discard the progress on the real file. */
  private static final int MAX_DOWNLOAD_COUNT = 2;

  /** The interval at which a file is retried for which the store had no space. */
  private static final int RETRY_SECONDS = 30;

  /** What a phone without a fix names. Its home would identify it to every holder of a code. */
  private static final Position NO_SITE = new Position(Integer.MIN_VALUE, Integer.MIN_VALUE);

  private record FileOffer(int serialNumber, int newestGeneration, int fileLength) {
    static FileOffer read(ByteBuffer record) {
      return new FileOffer(record.getInt(), record.getInt(), record.getInt());
    }

    static FileOffer describe(NetworkFile file) {
      return new FileOffer(
          file.getSerialNumber(), file.getKeySchedule().getNewestNumber(), file.getEncodedLength());
    }

    byte[] encode() {
      return ByteBuffer.allocate(OFFER_BYTES)
          .putInt(serialNumber)
          .putInt(newestGeneration)
          .putInt(fileLength)
          .array();
    }
  }

  private final Keyring keyring;
  private final NetworkFile network;
  private final LongSupplier nowSeconds;
  private final Supplier<@Nullable Position> currentPosition;
  private final RandomSource random;
  private final Consumer<NetworkFile> installer;

  /** The unfinished downloads, the most recently offered last. */
  private final Map<FileOffer, FountainCode.Decoder> downloads =
      new LinkedHashMap<>(MAX_DOWNLOAD_COUNT, 1, /* accessOrder= */ true);

  /** The revocation sums of the files that this node has, or has found to add nothing. */
  private final Set<Integer> knownRevocationSums = new HashSet<>();

  /** The offers of those files. */
  private final Set<FileOffer> knownOffers = new HashSet<>();

  /** A verified file that the store has refused. A peer offers it only once for each link. */
  private @Nullable NetworkFile deferredFile;

  private long deferredSeconds;

  /**
   * {@code currentPosition} is null without a valid fix. {@code installer} receives each verified
   * file that supersedes that of {@code keyring} or its missed one, or has keys that a relay lacks.
   */
  public NetworkTransfer(
      Keyring keyring,
      LongSupplier nowSeconds,
      Supplier<@Nullable Position> currentPosition,
      RandomSource random,
      Consumer<NetworkFile> installer) {
    this.keyring = keyring;
    network = keyring.getNetwork();
    this.nowSeconds = nowSeconds;
    this.currentPosition = currentPosition;
    this.random = random;
    this.installer = installer;
    markKnown(network);
    if (keyring.getMissedNetwork() != null) {
      markKnown(keyring.getMissedNetwork());
    }
  }

  private void markKnown(NetworkFile file) {
    knownOffers.add(FileOffer.describe(file));
    knownRevocationSums.add(sumNumbers(file.getRevokedNumbers()));
    knownRevocationSums.add(sumNumbers(file.collectRevocations()));
  }

  /** Holder numbers are random, so their sum identifies the set. */
  private static int sumNumbers(Set<Integer> revokedNumbers) {
    return revokedNumbers.stream().mapToInt(Integer::intValue).sum();
  }

  @Override
  public Extension create(byte[] handshakeHash, boolean initiator, Role peerRole) {
    return new Session(handshakeHash, initiator, peerRole);
  }

  /** Returns whether this node takes a file from a peer that has not proved the worker key. */
  private boolean acceptsPlainOffer() {
    return keyring.isDerivedFromNetworkKey() || keyring.getRole() == Role.RELAY;
  }

  /** Returns the file that this node gives a peer that has proved nothing, or null. */
  private @Nullable NetworkFile selectPlainFile(Role peerRole) {
    if (keyring.isDerivedFromNetworkKey()) {
      // Every node already has the first file of its network.
      return network.getSerialNumber() > 1 ? network : null;
    }
    if (peerRole != Role.RELAY) {
      return null;
    }
    if (keyring.getRole() == Role.RELAY || keyring.isCourier()) {
      return network;
    }
    // Only where the phone's zone signature shows the edition's generation anyway.
    Position site = findSite();
    long now = nowSeconds.getAsLong();
    return site == null || keyring.getZoneKeys(network.getZoneMap().findZone(site), now).isEmpty()
        ? null
        : network.getRelayEdition(now);
  }

  /** Returns the nearest site, or null if it is unknown. With one zone, any site will do. */
  private @Nullable Position findSite() {
    ZoneMap map = network.getZoneMap();
    Position position = map.getZoneCount() == 1 ? new Position(0, 0) : currentPosition.get();
    return position == null ? null : map.findSitePosition(position);
  }

  /** Returns the site that this node's first offer names. */
  private Position getOfferedSite() {
    Position site = findSite();
    if (site != null) {
      return site;
    }
    return keyring.isCourier() ? Objects.requireNonNull(keyring.getHomePosition()) : NO_SITE;
  }

  /**
   * Returns whether a peer with the file of {@code offer} may get this node's from any distance:
   * either it would give relays the same edition afterwards, or it lacks revocations or keys.
   */
  private boolean allowsTunnel(FileOffer offer, int revocationSum) {
    return network.getRelayEdition(nowSeconds.getAsLong()).getSerialNumber() <= offer.serialNumber()
        || revocationSum != sumNumbers(network.getRevokedNumbers())
        || offer.newestGeneration() < network.getKeySchedule().getNewestNumber();
  }

  /**
   * Returns whether this node is in or beside the zone of {@code senderSite}, whose ID may differ
   * in the sender's file. A node without a fix cannot tell, and a courier has agreed to be
   * followed.
   */
  private boolean isNearby(Position senderSite) {
    Position site = findSite();
    if (site == null || keyring.isCourier()) {
      return true;
    }
    if (senderSite.equals(NO_SITE)) {
      return false;
    }
    ZoneMap map = network.getZoneMap();
    int zone = map.findZone(site);
    int senderZone = map.findZone(senderSite);
    return zone == senderZone || Arrays.binarySearch(map.getNeighbors(zone), senderZone) >= 0;
  }

  private FountainCode.Decoder resumeDownload(FileOffer offer) {
    if (downloads.size() == MAX_DOWNLOAD_COUNT && !downloads.containsKey(offer)) {
      downloads.remove(downloads.keySet().iterator().next());
    }
    return downloads.computeIfAbsent(offer, key -> new FountainCode.Decoder(key.fileLength()));
  }

  private boolean tryInstall(byte[] file) {
    try {
      NetworkFile update = NetworkFile.decode(file);
      if (!Arrays.equals(update.getSignerKey(), network.getSignerKey())) {
        return false;
      }
      markKnown(update);
      if (network.isSupersededBy(update)
          || isBetterMissedFile(update)
          || keyring.findLackingGeneration(update) != null) {
        installOrDefer(update);
      }
      return true;
    } catch (MalformedDataException e) {
      // An earlier peer may have sent the false symbol, so this encounter continues.
      return false;
    }
  }

  private void installOrDefer(NetworkFile file) {
    try {
      installer.accept(file);
    } catch (RefusedException refusal) {
      if (refusal.getCode().equals("store_full")
          && (deferredFile == null || deferredFile.isSupersededBy(file))) {
        deferredFile = file;
        deferredSeconds = nowSeconds.getAsLong();
      }
    }
  }

  /** Installs the file for which the store had no space, if its retry is due. */
  public void retryInstall() {
    NetworkFile file = deferredFile;
    if (file != null && Math.abs(nowSeconds.getAsLong() - deferredSeconds) >= RETRY_SECONDS) {
      deferredFile = null;
      installOrDefer(file);
    }
  }

  private boolean isBetterMissedFile(NetworkFile file) {
    NetworkFile kept = keyring.getMissedNetwork();
    return keyring.getRole() == Role.PHONE
        && !file.equals(kept)
        && file.equals(MissedNetwork.selectFile(network, kept, file));
  }

  private final class Session implements Extension {
    private final byte[] handshakeHash;
    private final boolean initiator;
    private final ArrayDeque<byte[]> controlRecords = new ArrayDeque<>(2);
    private final Role peerRole;
    private @Nullable NetworkFile plainFile;

    /** When the next key generation starts, whose edition a relay in range needs. */
    private long switchSeconds;

    private final List<byte[]> catchUpKeys = keyring.getCatchUpKeys(nowSeconds.getAsLong());
    private boolean offerAnswered;

    private BitSet[] servedBlocks = {};
    private int servedRequestCount;
    private int pendingSymbolCount;

    private FountainCode.@Nullable Decoder download;
    private byte[] requestRecord = {REQUEST};
    private int sentRequestCount;
    private int expectedSymbolCount;

    Session(byte[] handshakeHash, boolean initiator, Role peerRole) {
      this.handshakeHash = handshakeHash;
      this.initiator = initiator;
      this.peerRole = peerRole;
      addPlainOffer();
      if (peerRole == Role.PHONE && !catchUpKeys.isEmpty()) {
        addSealedOffer(catchUpKeys.get(0), SEALED_OFFER, network, getOfferedSite());
      } else if (peerRole == Role.PHONE
          && keyring.getRole() == Role.PHONE
          && !keyring.isDerivedFromNetworkKey()) {
        controlRecords.add(
            prepend(random.nextBytes(SEALED_OFFER_BYTES + Siv.OVERHEAD_BYTES), SEALED_OFFER));
      }
    }

    private void addPlainOffer() {
      NetworkFile file = selectPlainFile(peerRole);
      if (file != null && !file.equals(plainFile)) {
        plainFile = file;
        controlRecords.add(prepend(FileOffer.describe(file).encode(), OFFER));
      }
      switchSeconds = network.getKeySchedule().findSwitchSeconds(nowSeconds.getAsLong());
    }

    private void addSealedOffer(byte[] workerKey, byte kind, NetworkFile file, Position site) {
      // Release 0.5.0 must find its own sum in an offer of its own file.
      int sum =
          sumNumbers(kind == MISSED_OFFER ? file.collectRevocations() : file.getRevokedNumbers());
      ByteBuffer offer = ByteBuffer.allocate(SEALED_OFFER_BYTES);
      offer.putInt(site.xMetres()).putInt(site.yMetres()).put(FileOffer.describe(file).encode());
      controlRecords.add(sealRecord(workerKey, kind, offer.putInt(sum).array()));
    }

    private byte[] sealRecord(byte[] workerKey, byte kind, byte[] body) {
      return prepend(Siv.seal(deriveKey(workerKey, initiator), new byte[] {kind}, body), kind);
    }

    private byte[] deriveKey(byte[] workerKey, boolean senderIsInitiator) {
      byte[] sender = {(byte) (senderIsInitiator ? 1 : 0)};
      return Kdf.derive(workerKey, "network transfer", handshakeHash, sender);
    }

    @Override
    public byte @Nullable [] pollRecord() {
      if (nowSeconds.getAsLong() >= switchSeconds) {
        addPlainOffer();
      }
      if (!controlRecords.isEmpty() || pendingSymbolCount == 0) {
        return controlRecords.poll();
      }
      pendingSymbolCount--;
      int seed =
          FountainCode.createSeed((int) random.nextLong(), servedBlocks.length, pendingSymbolCount);
      return ByteBuffer.allocate(1 + Integer.BYTES + FountainCode.BLOCK_BYTES)
          .put(SYMBOL)
          .putInt(seed)
          .put(FountainCode.encodeSymbol(servedBlocks, seed))
          .array();
    }

    /** Any symbol may complete the peer's download, and an installation ends its encounters. */
    @Override
    public boolean mayEndEncounter(byte[] record) {
      return record[0] == SYMBOL;
    }

    @Override
    public void handleRecord(byte[] buffer, int offset, int length) {
      ByteBuffer record = ByteBuffer.wrap(buffer, offset, length);
      byte kind = record.get();
      // Other kinds are ignored, since a later version may add some.
      if (kind == OFFER && acceptsPlainOffer()) {
        FileOffer offer = FileOffer.read(record);
        handleOffer(
            offer, keyring.lacksRelayGeneration(offer.newestGeneration()), new byte[] {REQUEST});
      } else if (kind == REQUEST && plainFile != null) {
        handleRequest(plainFile);
      } else if (kind >= SEALED_OFFER && kind <= MISSED_REQUEST) {
        handleSealed(kind, RecordKind.readBytes(record, record.remaining()));
      } else if (kind == SYMBOL) {
        handleSymbol(record);
      }
    }

    private void handleSealed(byte kind, byte[] ciphertext) {
      for (byte[] workerKey : catchUpKeys) {
        byte[] body = Siv.open(deriveKey(workerKey, !initiator), new byte[] {kind}, ciphertext);
        if (body == null) {
          continue;
        }
        NetworkFile requested = kind == MISSED_REQUEST ? keyring.getMissedNetwork() : network;
        if (kind == SEALED_OFFER || kind == MISSED_OFFER) {
          handleSealedOffer(workerKey, kind == MISSED_OFFER, ByteBuffer.wrap(body));
        } else if (requested != null) {
          handleRequest(requested);
        }
        return;
      }
    }

    private void handleSealedOffer(byte[] workerKey, boolean isMissed, ByteBuffer body) {
      Position senderSite = new Position(body.getInt(), body.getInt());
      FileOffer offer = FileOffer.read(body);
      boolean hasSameSerial = offer.serialNumber() == network.getSerialNumber();
      int revocationSum = body.getInt();
      boolean hasNewSum = !knownRevocationSums.contains(revocationSum);
      if (isNearby(senderSite)) {
        // An earlier file's holder installs this one, and then offers what it lacks as missed.
        handleOffer(
            offer,
            hasSameSerial ? hasNewSum || !knownOffers.contains(offer) : hasNewSum && isMissed,
            sealRecord(workerKey, isMissed ? MISSED_REQUEST : SEALED_REQUEST, new byte[0]));
      }
      if (isMissed || offerAnswered) {
        return;
      }
      offerAnswered = true;
      Position site = getOfferedSite();
      // A peer with a fix ignores NO_SITE. Its own site tells it nothing about this phone.
      boolean repeatsSite =
          site.equals(NO_SITE)
              && !senderSite.equals(NO_SITE)
              && offer.serialNumber() <= network.getSerialNumber()
              && allowsTunnel(offer, revocationSum);
      site = repeatsSite ? senderSite : site;
      NetworkFile missed = keyring.getMissedNetwork();
      if (hasSameSerial && missed != null) {
        addSealedOffer(workerKey, MISSED_OFFER, missed, site);
      }
      // A stored code of release 0.2.0 may lack the key of this side's first offer.
      boolean mayLackKey =
          offer.serialNumber() < network.getSerialNumber()
              && !Arrays.equals(workerKey, catchUpKeys.get(0));
      if (repeatsSite || mayLackKey) {
        addSealedOffer(workerKey, SEALED_OFFER, network, site);
      }
    }

    /** An offer that {@code mayAddContent} is requested even if its file is not newer. */
    private void handleOffer(FileOffer offer, boolean mayAddContent, byte[] request) {
      int fileLength = offer.fileLength();
      if (fileLength <= 0 || fileLength > NetworkFile.MAX_BYTES) {
        throw new MalformedDataException("offer of a network file of " + fileLength + " bytes");
      }
      int maxLength =
          Math.max(ACCEPTED_LENGTH, ACCEPTED_GROWTH_FACTOR * network.getEncodedLength());
      if ((mayAddContent || network.isOlderThan(offer.serialNumber(), offer.newestGeneration()))
          && fileLength <= maxLength
          && sentRequestCount == 0
          && !network.isAdHoc()
          // The issuer's reply has the file too, and an installation would end the encounter.
          && keyring.getState(nowSeconds.getAsLong()) != State.PENDING) {
        download = resumeDownload(offer);
        requestRecord = request;
        requestSymbols(fileLength);
      }
    }

    private void requestSymbols(int fileLength) {
      if (sentRequestCount < MAX_REQUEST_COUNT) {
        sentRequestCount++;
        controlRecords.add(requestRecord);
        expectedSymbolCount = FountainCode.getSymbolCount(fileLength);
      }
    }

    private void handleRequest(NetworkFile file) {
      if (servedRequestCount < MAX_REQUEST_COUNT) {
        servedRequestCount++;
        servedBlocks = FountainCode.splitBlocks(file.encode());
        pendingSymbolCount = FountainCode.getSymbolCount(file.getEncodedLength());
      }
    }

    private void handleSymbol(ByteBuffer record) {
      if (download == null || expectedSymbolCount == 0) {
        return;
      }
      expectedSymbolCount--;
      int seed = record.getInt();
      byte[] symbol = RecordKind.readBytes(record, FountainCode.BLOCK_BYTES);
      byte[] file = download.addSymbol(seed, symbol);
      if (file != null && tryInstall(file)) {
        download = null;
      } else if (expectedSymbolCount == 0) {
        requestSymbols(download.fileLength);
      }
    }
  }
}
