package org.driftpost.core.extension;

import static org.bouncycastle.util.Arrays.prepend;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.encounter.Extension;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the newest network file through encounters. A transfer resumes with any later peer, and
 * no record depends on the receiver's progress, which would link its encounters. Not thread-safe.
 *
 * <p>A relay could mark a phone by giving it a file before all others have it. So phones offer and
 * request under the worker key, and show a relay their serial number in their enrolled zone only. A
 * sealed offer names the sender's site, since a relay could also tunnel it from far away.
 */
public final class NetworkTransfer implements Extension.Factory {
  private static final byte OFFER = 1;
  private static final byte REQUEST = 2;
  private static final byte SYMBOL = 3;
  private static final byte SEALED_OFFER = 4;
  private static final byte SEALED_REQUEST = 5;

  /** Decoding time is quadratic, so an offer is ignored if it exceeds both of these limits. */
  private static final int ACCEPTED_LENGTH = 256 * 1024;

  private static final int ACCEPTED_GROWTH_FACTOR = 32;

  /** The symbols per request beyond the block count: under 1 request in 256 falls short. */
  private static final int EXTRA_SYMBOL_COUNT = 8;

  /** A further request recovers from a shortfall, or from an earlier peer's false symbols. */
  private static final int MAX_REQUEST_COUNT = 3;

  /** Two, so that one false or outdated offer does not discard the progress on the real file. */
  private static final int MAX_DOWNLOAD_COUNT = 2;

  private record Download(int serialNumber, int fileLength, FountainCode.Decoder decoder) {}

  private final Keyring keyring;
  private final NetworkFile network;
  private final LongSupplier nowSeconds;
  private final Supplier<@Nullable Position> currentPosition;
  private final RandomSource random;
  private final Consumer<NetworkFile> installer;

  /** The unfinished downloads, the most recently offered last. */
  private final ArrayDeque<Download> downloads = new ArrayDeque<>(MAX_DOWNLOAD_COUNT);

  /**
   * {@code currentPosition} is null without a valid fix. {@code installer} receives each verified
   * file that supersedes that of {@code keyring}.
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
  }

  @Override
  public Extension create(byte[] handshakeHash, boolean initiator, Role peerRole) {
    return new Session(handshakeHash, initiator, peerRole);
  }

  /** Returns whether this node takes a file from a peer that has not proved the worker key. */
  private boolean acceptsPlainOffer() {
    return keyring.isDerivedFromNetworkKey() || keyring.getRole() == Role.RELAY;
  }

  private boolean sendsPlainOffer(Role peerRole) {
    Position site = findSite();
    boolean atHome =
        site != null && network.getZoneMap().findZone(site) == keyring.getEnrolledZone();
    return keyring.isDerivedFromNetworkKey()
        || (peerRole == Role.RELAY
            && (keyring.getRole() == Role.RELAY || keyring.isCourier() || atHome));
  }

  /** Returns the nearest site, or null if it is unknown. With one zone, any site will do. */
  private @Nullable Position findSite() {
    ZoneMap map = network.getZoneMap();
    Position position = map.getZoneCount() == 1 ? new Position(0, 0) : currentPosition.get();
    return position == null ? null : map.findSitePosition(position);
  }

  /**
   * Returns whether this node is in or beside the zone of {@code senderSite}, whose ID may differ
   * in the sender's file. A node without a fix cannot tell, and a gateway's peers are far away.
   */
  private boolean isNearby(Position senderSite) {
    Position site = findSite();
    if (site == null || keyring.isCourier()) {
      return true;
    }
    ZoneMap map = network.getZoneMap();
    int zone = map.findZone(site);
    int senderZone = map.findZone(senderSite);
    return zone == senderZone || Arrays.binarySearch(map.getNeighbors(zone), senderZone) >= 0;
  }

  private Download resumeDownload(int serialNumber, int fileLength) {
    Download download =
        downloads.stream()
            .filter(old -> old.serialNumber() == serialNumber && old.fileLength() == fileLength)
            .findFirst()
            .orElseGet(
                () -> new Download(serialNumber, fileLength, new FountainCode.Decoder(fileLength)));
    downloads.remove(download);
    if (downloads.size() == MAX_DOWNLOAD_COUNT) {
      downloads.removeFirst();
    }
    downloads.addLast(download);
    return download;
  }

  private boolean tryInstall(byte[] file) {
    try {
      NetworkFile update = NetworkFile.decode(file);
      if (network.isSupersededBy(update)) {
        installer.accept(update);
        return true;
      }
      return false;
    } catch (MalformedDataException | RefusedException e) {
      // An earlier peer may have sent the false symbol, so this encounter continues.
      return false;
    }
  }

  private static int getSymbolsPerRequest(int fileLength) {
    return FountainCode.getBlockCount(fileLength) + EXTRA_SYMBOL_COUNT;
  }

  private final class Session implements Extension {
    private final byte[] handshakeHash;
    private final boolean initiator;
    private final ArrayDeque<byte[]> controlRecords = new ArrayDeque<>(2);
    private final boolean plainOfferSent;

    private byte[] servedFile = new byte[0];
    private int servedRequestCount;
    private int pendingSymbolCount;

    private @Nullable Download download;
    private byte[] requestRecord = {REQUEST};
    private int sentRequestCount;
    private int expectedSymbolCount;

    Session(byte[] handshakeHash, boolean initiator, Role peerRole) {
      this.handshakeHash = handshakeHash;
      this.initiator = initiator;
      // Every node already has the first file of its network.
      boolean updated = network.getSerialNumber() > 1;
      plainOfferSent = updated && sendsPlainOffer(peerRole);
      if (plainOfferSent) {
        controlRecords.add(prepend(encodeOffer(), OFFER));
      }
      Position site = updated && peerRole == Role.PHONE ? findSite() : null;
      if (site != null) {
        List<byte[]> workerKeys = keyring.getEnrolledWorkerKeys(nowSeconds.getAsLong());
        if (!workerKeys.isEmpty()) {
          ByteBuffer offer = ByteBuffer.allocate(4 * Integer.BYTES);
          offer.putInt(site.xMetres()).putInt(site.yMetres()).put(encodeOffer());
          controlRecords.add(sealRecord(workerKeys.get(0), SEALED_OFFER, offer.array()));
        }
      }
    }

    private byte[] encodeOffer() {
      return ByteBuffer.allocate(2 * Integer.BYTES)
          .putInt(network.getSerialNumber())
          .putInt(network.getEncodedLength())
          .array();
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
      if (!controlRecords.isEmpty()) {
        return controlRecords.remove();
      }
      if (pendingSymbolCount == 0) {
        return null;
      }
      pendingSymbolCount--;
      int seed = (int) random.nextLong();
      return ByteBuffer.allocate(1 + Integer.BYTES + FountainCode.BLOCK_BYTES)
          .put(SYMBOL)
          .putInt(seed)
          .put(FountainCode.encodeSymbol(servedFile, seed))
          .array();
    }

    @Override
    public void handleRecord(byte[] buffer, int offset, int length) {
      ByteBuffer record = ByteBuffer.wrap(buffer, offset, length);
      byte kind = record.get();
      switch (kind) {
        case OFFER -> {
          if (acceptsPlainOffer()) {
            handleOffer(record, new byte[] {REQUEST});
          }
        }
        case REQUEST -> {
          if (plainOfferSent) {
            handleRequest();
          }
        }
        case SEALED_OFFER, SEALED_REQUEST ->
            handleSealed(kind, Arrays.copyOfRange(buffer, offset + 1, offset + length));
        case SYMBOL -> handleSymbol(record);
        default -> {} // A later version may add kinds.
      }
    }

    private void handleSealed(byte kind, byte[] ciphertext) {
      for (byte[] workerKey : keyring.getEnrolledWorkerKeys(nowSeconds.getAsLong())) {
        byte[] body = Siv.open(deriveKey(workerKey, !initiator), new byte[] {kind}, ciphertext);
        if (body != null && kind == SEALED_OFFER) {
          ByteBuffer offer = ByteBuffer.wrap(body);
          if (isNearby(new Position(offer.getInt(), offer.getInt()))) {
            handleOffer(offer, sealRecord(workerKey, SEALED_REQUEST, new byte[0]));
          }
        } else if (body != null) {
          handleRequest();
        }
      }
    }

    private void handleOffer(ByteBuffer offer, byte[] request) {
      int serialNumber = offer.getInt();
      int fileLength = offer.getInt();
      if (fileLength <= 0 || fileLength > NetworkFile.MAX_BYTES) {
        throw new MalformedDataException("offer of a network file of " + fileLength + " bytes");
      }
      int maxLength =
          Math.max(ACCEPTED_LENGTH, ACCEPTED_GROWTH_FACTOR * network.getEncodedLength());
      if (serialNumber > network.getSerialNumber()
          && fileLength <= maxLength
          && sentRequestCount == 0
          && !network.isAdHoc()) {
        download = resumeDownload(serialNumber, fileLength);
        requestRecord = request;
        requestSymbols(fileLength);
      }
    }

    private void requestSymbols(int fileLength) {
      if (sentRequestCount < MAX_REQUEST_COUNT) {
        sentRequestCount++;
        controlRecords.add(requestRecord);
        expectedSymbolCount = getSymbolsPerRequest(fileLength);
      }
    }

    private void handleRequest() {
      if (servedRequestCount < MAX_REQUEST_COUNT && network.getSerialNumber() > 1) {
        servedRequestCount++;
        servedFile = network.encode();
        pendingSymbolCount = getSymbolsPerRequest(servedFile.length);
      }
    }

    private void handleSymbol(ByteBuffer record) {
      Download current = download;
      if (current == null || expectedSymbolCount == 0) {
        return;
      }
      expectedSymbolCount--;
      int seed = record.getInt();
      byte[] symbol = new byte[FountainCode.BLOCK_BYTES];
      record.get(symbol);
      byte[] file = current.decoder().addSymbol(seed, symbol);
      if (file != null && tryInstall(file)) {
        download = null;
      } else if (expectedSymbolCount == 0) {
        requestSymbols(current.fileLength());
      }
    }
  }
}
