package org.driftpost.core.gateway;

import java.util.Arrays;
import java.util.function.Consumer;
import org.driftpost.core.gateway.FileDownloads.FileOffer;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/**
 * Passes the newer network file across one connection. A file is signed, so it is taken from a peer
 * that only this file lists; it is given only to a trusted one.
 */
final class FileTransfer {
  private static final int PART_BYTES = 1000;

  private final Gateway gateway;
  private final long peerId;
  private final Consumer<FieldWriter> frameSender;
  private FileOffer ownOffer;
  private FileOffer peerOffer;

  /** The file that the peer has requested, or null. */
  private byte @Nullable [] upload;

  private int uploadOffset;

  /** The handshake has exchanged {@code ownOffer} and {@code peerOffer}. */
  FileTransfer(
      Gateway gateway,
      long peerId,
      FileOffer ownOffer,
      FileOffer peerOffer,
      Consumer<FieldWriter> frameSender) {
    this.gateway = gateway;
    this.peerId = peerId;
    this.ownOffer = ownOffer;
    this.peerOffer = peerOffer;
    this.frameSender = frameSender;
  }

  boolean isPeerNewer() {
    return peerOffer.isNewerThan(FileOffer.describe(gateway.credentials.network));
  }

  void requestIfNewer() {
    if (isPeerNewer()) {
      FieldWriter request = peerOffer.encode(Frame.start(Frame.FILE_REQUEST));
      frameSender.accept(request.writeUnsigned(gateway.downloads.getOffset(peerId, peerOffer)));
    }
  }

  /** Announces the installed file, if it has changed. */
  void updateOffer() {
    FileOffer offer = FileOffer.describe(gateway.credentials.network);
    if (!offer.equals(ownOffer)) {
      ownOffer = offer;
      upload = null;
      frameSender.accept(offer.encode(Frame.start(Frame.FILE_OFFER)));
    }
  }

  void handleOffer(FieldReader body) {
    FileOffer offer = FileOffer.decode(body);
    if (!offer.equals(peerOffer)) {
      peerOffer = offer;
      requestIfNewer();
    }
  }

  void handleRequest(FieldReader body) {
    if (FileOffer.decode(body).equals(ownOffer)) {
      uploadOffset = body.readUnsigned("offset", ownOffer.length() - 1);
      upload = gateway.credentials.network.encode();
    }
  }

  void handlePart(FieldReader body) {
    int offset = body.readUnsigned("offset", NetworkFile.MAX_BYTES);
    if (!isPeerNewer()) {
      return;
    }
    byte[] content = gateway.downloads.addPart(peerId, peerOffer, offset, body.readRemaining());
    if (content != null) {
      NetworkFile file = NetworkFile.decode(content);
      if (!gateway.credentials.network.isSupersededBy(file) || file.isRelayEdition()) {
        throw new MalformedDataException("the peer's file is no later version of this network's");
      }
      gateway.installNetwork(file);
    }
  }

  @Nullable Frame pollPart() {
    byte[] content = upload;
    if (content == null || !ownOffer.isNewerThan(peerOffer)) {
      upload = null;
      return null;
    }
    int end = Math.min(content.length, uploadOffset + PART_BYTES);
    FieldWriter part = Frame.start(Frame.FILE_PART).writeUnsigned(uploadOffset);
    part.writeBytes(Arrays.copyOfRange(content, uploadOffset, end));
    uploadOffset = end;
    upload = end == content.length ? null : content;
    return new Frame(part.toByteArray());
  }
}
