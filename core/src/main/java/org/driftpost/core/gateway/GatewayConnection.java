package org.driftpost.core.gateway;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import org.driftpost.core.gateway.FileDownloads.FileOffer;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.release.ReleaseTransfer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a reliable byte stream between a gateway, which dials, and a hub. After {@link
 * Gateway#poll}, the host calls {@link #pollTransmit} while the stream takes bytes. It ends the
 * stream once {@link #isClosed} holds, and calls {@link #close} if the stream ends first.
 */
public final class GatewayConnection {
  /** Why this end has closed a connection. */
  public enum Failure {
    /** The peer sent something other than this protocol, or is in another network. */
    MALFORMED,
    /** This node's network file, or its shared key, does not admit the peer. */
    PEER_UNTRUSTED,
    /** The peer does not admit this node. */
    REFUSED,
    /** Another connection has the same two keys. */
    DUPLICATE,
    TIMEOUT
  }

  /** Covers connecting and the handshake at a round trip of 12 s, with one lost packet. */
  private static final long SETUP_TIMEOUT_MILLIS = 60_000;

  /** A dialer's hello follows its TCP handshake at once. */
  private static final long HELLO_TIMEOUT_MILLIS = 20_000;

  /** Below the usual timeout of a mobile network's NAT, at 0.2 MB a day. */
  private static final long KEEPALIVE_MILLIS = 180_000;

  /** A connection that has stalled for this many timeouts is closed. */
  private static final int CLOSING_TIMEOUT_COUNT = 6;

  /** Above what a window can have. Bounds the memory for a peer that never reads or confirms. */
  private static final int MAX_UNCONFIRMED_COUNT = 65_536;

  /** A bit of the hello's features: the sender takes {@link Frame#URGENT_PACKET}. */
  private static final long URGENT_PACKET_FEATURE = 1;

  /** What follows the handshake. */
  private record Peer(
      Credentials.Member member,
      byte[] proof,
      long instanceId,
      long features,
      long startMillis,
      FileTransfer files) {}

  private final Gateway gateway;
  private final boolean dialer;
  private final SecureStream stream;
  private final long startMillis;
  private final FileOffer initialOffer;
  private final ReleaseTransfer releaseTransfer;

  /** Sealed frames, which precede all others. */
  private final ArrayDeque<byte[]> output = new ArrayDeque<>();

  private FrameWindow window = new FrameWindow(0, 0);
  private @Nullable Peer peer;
  private @Nullable Session session;
  private @Nullable Failure failure;
  private boolean trustsPeer;
  private boolean trustedByPeer;
  private boolean closed;
  private boolean finishing;
  private boolean peerFinishing;
  private boolean fileHasTurn;
  private int unconfirmedReceivedCount;
  private long helloSentMillis;
  private long lastReceiveMillis;

  GatewayConnection(Gateway gateway, boolean dialer) {
    this.gateway = gateway;
    this.dialer = dialer;
    stream = new SecureStream(dialer, gateway.credentials, gateway.random);
    startMillis = gateway.getNowMillis();
    lastReceiveMillis = startMillis;
    // The seed only has to differ between the peers of a hub.
    releaseTransfer =
        new ReleaseTransfer(gateway.node.releases(), gateway.instanceId ^ startMillis);
    initialOffer = FileOffer.describe(gateway.credentials.network);
    if (dialer) {
      queueHello();
    }
  }

  /** Returns whether both ends trust each other, and the connection is open. */
  public boolean isEstablished() {
    return session != null;
  }

  /** Returns whether the connection has ended, and its last bytes have been polled. */
  public boolean isClosed() {
    return closed && output.isEmpty();
  }

  /** Returns why this end has closed the connection, or null. */
  public @Nullable Failure getFailure() {
    return failure;
  }

  /** Returns whether the connection is established, and the peer has confirmed every frame. */
  public boolean isIdle() {
    return isEstablished() && window.getFrameCount() == 0 && unconfirmedReceivedCount == 0;
  }

  /** Handles any number of bytes of the stream. */
  public void handleBytes(byte[] buffer, int offset, int length) {
    gateway.refreshNode();
    lastReceiveMillis = gateway.getNowMillis();
    ByteBuffer source = ByteBuffer.wrap(buffer, offset, length);
    try {
      while (!closed) {
        byte[] frame = stream.readFrame(source);
        if (frame == null) {
          return;
        }
        FieldReader reader = new FieldReader("gateway frame", frame);
        if (peer == null) {
          handleHello(reader);
        } else {
          handleFrame(peer.files(), reader.readBytes(1)[0], reader);
        }
      }
    } catch (MalformedDataException e) {
      fail(Failure.MALFORMED);
    }
  }

  /** Returns the next bytes to send, about one frame, or null. */
  public byte @Nullable [] pollTransmit() {
    if (peer == null && !output.isEmpty()) {
      helloSentMillis = gateway.getNowMillis();
    }
    if (dialer) {
      gateway.refreshNode();
    }
    if (!output.isEmpty() || closed || peer == null) {
      return output.poll();
    }
    Frame frame = session == null ? null : session.pollReply();
    if (frame == null && unconfirmedReceivedCount > 0) {
      FieldWriter writer = Frame.start(Frame.CONFIRMATION).writeUnsigned(unconfirmedReceivedCount);
      unconfirmedReceivedCount = 0;
      return stream.sealFrame(writer.toByteArray());
    }
    if (frame == null && finishing && isIdle()) {
      endSession();
    } else if (frame == null && window.hasSpace() && !finishing && !peerFinishing) {
      frame = pollBulkFrame(peer.files());
    }
    return frame == null ? null : sealFrame(frame);
  }

  /** Ends the connection after at most a window in each direction, of which nothing is wasted. */
  public void finish() {
    if (!isEstablished()) {
      close();
    } else if (!finishing) {
      finishing = true;
      queueFrame(Frame.start(Frame.FINISH));
    }
  }

  /** Releases what was in flight. The host calls it when the stream is gone. */
  public void close() {
    output.clear();
    endSession();
  }

  private void endSession() {
    Session ended = session;
    session = null;
    closed = true;
    window.abandonFrames();
    if (ended != null) {
      ended.handleClose();
    }
  }

  void fail(Failure cause) {
    failure = cause;
    close();
  }

  /** Ends the connection with a last frame of {@code kind}. */
  private void failWithNotice(byte kind, Failure cause) {
    queueFrame(Frame.start(kind));
    failure = cause;
    endSession();
  }

  /** Returns the peer's key and zone. Only for an established connection, as the next method. */
  Credentials.Member getMember() {
    return Objects.requireNonNull(peer).member();
  }

  /** Returns a number that changes whenever the peer may have lost its queues. */
  long getPeerInstanceId() {
    return Objects.requireNonNull(peer).instanceId();
  }

  /** Returns when the peer's instance started, at the latest. */
  long getPeerStartMillis() {
    return Objects.requireNonNull(peer).startMillis();
  }

  boolean supportsUrgentPackets() {
    return (Objects.requireNonNull(peer).features() & URGENT_PACKET_FEATURE) != 0;
  }

  /** Returns whether the peer has a later network file than this node. */
  boolean isPeerNewer() {
    return Objects.requireNonNull(peer).files().isPeerNewer();
  }

  long getTimeoutMillis() {
    return window.getTimeoutMillis();
  }

  /** Returns whether the peer owes a confirmation, and has been silent for the timeout. */
  boolean isStalled() {
    return window.getFrameCount() > 0
        && gateway.getNowMillis() >= getSilenceStartMillis() + getTimeoutMillis();
  }

  private long getSilenceStartMillis() {
    return Math.max(lastReceiveMillis, window.getOldestSentMillis());
  }

  /** Sends a keepalive or closes the connection if that is due, and returns the next deadline. */
  long runTimers(long nowMillis) {
    if (closed || nowMillis < getDeadlineMillis()) {
      return getDeadlineMillis();
    }
    if (dialer && isEstablished() && window.getFrameCount() == 0) {
      queueFrame(Frame.start(Frame.KEEPALIVE));
    } else {
      fail(Failure.TIMEOUT);
    }
    return getDeadlineMillis();
  }

  private long getDeadlineMillis() {
    if (closed) {
      return Long.MAX_VALUE;
    }
    if (!dialer && peer == null) {
      return startMillis + HELLO_TIMEOUT_MILLIS;
    }
    if (!isEstablished()) {
      // Only the upload of a network file to the peer may take longer, and a download resumes.
      return (trustsPeer ? lastReceiveMillis : startMillis) + SETUP_TIMEOUT_MILLIS;
    }
    return window.getFrameCount() > 0
        ? getSilenceStartMillis() + CLOSING_TIMEOUT_COUNT * getTimeoutMillis()
        : lastReceiveMillis + (dialer ? 1 : 3) * KEEPALIVE_MILLIS;
  }

  boolean hasEnded() {
    return closed;
  }

  private void queueHello() {
    Credentials own = gateway.credentials;
    FieldWriter hello = initialOffer.encode(new FieldWriter());
    hello.writeUnsigned(gateway.maxWindowBytes).writeUnsigned(gateway.instanceId);
    hello.writeUnsigned(Credentials.encodeZone(own.zone));
    hello.writeLengthPrefixed(own.createProof(own.publicKey)).writeUnsigned(URGENT_PACKET_FEATURE);
    hello.writeUnsigned(Math.max(0, gateway.getNowMillis() - gateway.startMillis) / 1000);
    output.add(stream.sealFrame(hello.toByteArray()));
  }

  private void handleHello(FieldReader hello) {
    FileOffer offer = FileOffer.decode(hello);
    int peerWindowBytes = hello.readUnsigned("window", Integer.MAX_VALUE);
    long instanceId = hello.readLong();
    Credentials.Member member =
        new Credentials.Member(stream.getPeerKey(), gateway.credentials.readZone(hello));
    FileTransfer files =
        new FileTransfer(gateway, member.getId(), initialOffer, offer, this::queueFrame);
    byte[] proof = hello.readLengthPrefixed();
    long features = hello.hasRemaining() ? hello.readLong() : 0;
    long uptimeSeconds = hello.hasRemaining() ? hello.readUnsigned("uptime", Integer.MAX_VALUE) : 0;
    long peerStartMillis = gateway.getNowMillis() - 1000 * uptimeSeconds;
    peer = new Peer(member, proof, instanceId, features, peerStartMillis, files);
    window =
        new FrameWindow(
            Math.min(gateway.maxWindowBytes, peerWindowBytes),
            dialer ? gateway.getNowMillis() - helloSentMillis : 0);
    if (!dialer) {
      queueHello();
    }
    checkTrust();
    if (!closed) {
      files.requestIfNewer();
    }
  }

  /** Applies the current credentials to the peer. */
  void checkTrust() {
    if (closed || peer == null) {
      return;
    }
    Credentials own = gateway.credentials;
    byte[] key = peer.member().publicKey();
    if (own.isTrustedGateway(key, peer.proof()) || (dialer && own.findListedHub(key) != null)) {
      peer.files().updateOffer();
      if (!trustsPeer) {
        trustsPeer = true;
        queueFrame(Frame.start(Frame.READY));
        startSessionIfReady();
      }
    } else if (trustsPeer || !peer.files().isPeerNewer()) {
      failWithNotice(Frame.UNTRUSTED, Failure.PEER_UNTRUSTED);
    }
  }

  /** A handshake's first message can be replayed, so a hub waits for the dialer's next frame. */
  private void startSessionIfReady() {
    if (trustsPeer && trustedByPeer && session == null) {
      session = gateway.startSession(this, dialer);
      if (session == null) {
        fail(Failure.DUPLICATE);
      }
    }
  }

  private void handleFrame(FileTransfer files, byte kind, FieldReader body) {
    unconfirmedReceivedCount += kind == Frame.CONFIRMATION ? 0 : 1;
    if (unconfirmedReceivedCount + window.getFrameCount() > MAX_UNCONFIRMED_COUNT) {
      throw new MalformedDataException("the peer ignores the window");
    }
    switch (kind) {
      case Frame.CONFIRMATION ->
          window.confirmFrames(
              body.readUnsigned("confirmed count", window.getFrameCount()), lastReceiveMillis);
      case Frame.READY -> {
        trustedByPeer = true;
        startSessionIfReady();
      }
      case Frame.FINISH -> peerFinishing = true;
      case Frame.UNTRUSTED -> fail(Failure.REFUSED);
      case Frame.FILE_OFFER -> files.handleOffer(body);
      case Frame.FILE_PART -> files.handlePart(body);
      case Frame.FILE_REQUEST -> {
        if (trustsPeer) {
          files.handleRequest(body);
        }
      }
      case Frame.RELEASE -> {
        if (session != null) {
          releaseTransfer.handleRecord(body);
        }
      }
      default -> {
        if (session != null) {
          session.handleFrame(kind, body);
        }
      }
    }
  }

  /** A network file and the session's frames take turns. The app's release gets the rest. */
  private @Nullable Frame pollBulkFrame(FileTransfer files) {
    fileHasTurn = !fileHasTurn;
    Frame frame = fileHasTurn ? files.pollPart() : null;
    frame = frame == null && session != null ? session.pollFrame() : frame;
    frame = frame == null ? files.pollPart() : frame;
    return frame == null ? pollReleaseFrame() : frame;
  }

  private @Nullable Frame pollReleaseFrame() {
    byte[] record =
        session != null && gateway.canAffordRelease() ? releaseTransfer.pollRecord(true) : null;
    return record == null
        ? null
        : new Frame(Frame.start(Frame.RELEASE).writeBytes(record).toByteArray());
  }

  void queueFrame(FieldWriter frame) {
    output.add(sealFrame(new Frame(frame.toByteArray())));
  }

  private byte[] sealFrame(Frame frame) {
    window.addFrame(frame, gateway.getNowMillis());
    return stream.sealFrame(frame.bytes());
  }
}
