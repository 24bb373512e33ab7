package org.driftpost.core.link;

import java.util.List;
import org.driftpost.core.platform.Clock;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/**
 * An encrypted, reliable, ordered stream of records in each direction, over lossy frames.
 *
 * <p>Not thread-safe, and a {@link Handler} must not pass frames to its link or poll it. An
 * exception from the handler propagates, and the link is unusable after it.
 */
public final class Link {
  public static final int PROTOCOL_VERSION = 4;
  public static final int MAX_RECORD_BYTES = 8192;
  public static final int MIN_MTU_BYTES = 64;

  /** The layer above the link. */
  public interface Handler {
    /** Called once, before any record. {@code initiator} is true on exactly one side. */
    void handleEstablished(byte[] handshakeHash, boolean initiator);

    /** Receives the peer's next record. The link does not use the buffer again. */
    void handleRecord(byte[] buffer, int offset, int length);

    /** Returns the next record, which must not change, or null. Called when a frame has space. */
    byte @Nullable [] pollRecord();
  }

  private final Clock clock;
  private final Handler handler;
  private final LinkProperties properties;
  private final LinkHandshake handshake;
  private final LinkTimers timers;
  private @Nullable ReliableStream transport;
  private boolean probeDue;
  private boolean closed;

  public Link(
      boolean initiator,
      byte[] networkKey,
      LinkProperties properties,
      Clock clock,
      RandomSource random,
      Handler handler) {
    if (properties.mtuBytes() < MIN_MTU_BYTES || properties.bytesPerSecond() <= 0) {
      throw new IllegalArgumentException(
          properties + " needs mtuBytes >= " + MIN_MTU_BYTES + " and bytesPerSecond > 0");
    }
    this.clock = clock;
    this.handler = handler;
    this.properties = properties;
    handshake = new LinkHandshake(initiator, networkKey, random);
    timers = new LinkTimers(properties, clock.getMonotonicMillis());
  }

  /** Returns whether the frame could start a link. A host can drop others from unknown peers. */
  public static boolean hasHandshakeLength(int length) {
    return length == LinkHandshake.FRAME_BYTES;
  }

  /** Returns whether the frame was authentic and new. Any other frame is ignored. */
  public boolean handleFrame(byte[] frame, int length) {
    if (closed) {
      return false;
    }
    FrameCipher cipher = handshake.getCipher();
    long previousLargest = cipher == null ? -1 : cipher.getLargestReceivedNumber();
    byte[] plaintext = cipher == null ? null : cipher.open(frame, length);
    if (cipher == null || plaintext == null) {
      return transport == null && handleHandshakeFrame(frame, length);
    }
    timers.handleReceive(clock.getMonotonicMillis());
    // Message 1 can be replayed, so only a transport frame proves to a responder that it has a
    // peer.
    ReliableStream current = transport == null ? establishTransport(cipher) : transport;
    closed =
        !current.handlePlaintext(
            plaintext,
            length - FrameCipher.OVERHEAD_BYTES,
            cipher.getLargestReceivedNumber() > previousLargest);
    probeDue &= current.isAwaitingAck();
    return true;
  }

  private boolean handleHandshakeFrame(byte[] frame, int length) {
    if (!handshake.handleFrame(frame, length)) {
      return false;
    }
    timers.handleReceive(clock.getMonotonicMillis());
    FrameCipher cipher = handshake.getCipher();
    probeDue = false;
    if (cipher != null && handshake.isInitiator()) {
      establishTransport(cipher);
      probeDue = true;
    }
    return true;
  }

  private ReliableStream establishTransport(FrameCipher cipher) {
    transport = new ReliableStream(cipher, properties, handler);
    handler.handleEstablished(handshake.getHandshakeHash(), handshake.isInitiator());
    return transport;
  }

  /** Writes the next frame and returns its length, or 0 if there is nothing to send now. */
  public int pollTransmit(byte[] frame) {
    if (closed) {
      return 0;
    }
    int length =
        transport == null
            ? handshake.pollTransmit(frame)
            : transport.pollSegmentFrame(frame, probeDue);
    if (length == 0) {
      return transport == null ? 0 : transport.pollAckFrame(frame);
    }
    probeDue = false;
    timers.handleTransmit(clock.getMonotonicMillis());
    return length;
  }

  /** Returns the monotonic time at which {@link #handleTimeout} is due. */
  public long getDeadlineMillis() {
    return closed
        ? Long.MAX_VALUE
        : Math.min(timers.getTimeoutDeadlineMillis(), getProbeDeadlineMillis());
  }

  private long getProbeDeadlineMillis() {
    if (probeDue) {
      return Long.MAX_VALUE;
    }
    if (transport == null) {
      return handshake.isInitiator() ? timers.getProbeDeadlineMillis() : Long.MAX_VALUE;
    }
    return transport.isAwaitingAck()
        ? timers.getProbeDeadlineMillis()
        : timers.getKeepaliveDeadlineMillis(handshake.isInitiator());
  }

  /**
   * Closes the link, and returns a frame that closes the peer's side; null if the link is closed or
   * has no keys. The frame is a truncated acknowledgment, so it acknowledges nothing.
   */
  public byte @Nullable [] createCloseFrame() {
    FrameCipher cipher = closed ? null : handshake.getCipher();
    closed = true;
    if (cipher == null) {
      return null;
    }
    byte[] frame = new byte[1 + FrameCipher.OVERHEAD_BYTES];
    frame[0] = FrameFormat.CLOSE;
    cipher.seal(frame, 1);
    return frame;
  }

  /** Detects sooner that the peer has closed the link without a close frame. */
  public void expectPeerClose() {
    timers.shortenTimeout(clock.getMonotonicMillis());
  }

  public void handleTimeout() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis >= timers.getTimeoutDeadlineMillis()) {
      closed = true;
    } else if (nowMillis >= getProbeDeadlineMillis()) {
      probeDue = true;
      timers.increaseBackoff();
      if (transport == null) {
        handshake.scheduleRetransmission();
      }
    }
  }

  /** Returns a secret that only the two sides know, or null until the link is established. */
  public byte @Nullable [] deriveSessionKey() {
    FrameCipher cipher = handshake.getCipher();
    return transport == null || cipher == null ? null : cipher.deriveSessionKey();
  }

  public boolean isEstablished() {
    return transport != null;
  }

  /** Returns whether the link is established, and all that it took to send is acknowledged. */
  public boolean isIdle() {
    return transport != null && transport.isIdle();
  }

  /** Returns the records that the handler has given, and that may not have reached the peer. */
  public List<byte[]> listUnacknowledgedRecords() {
    return transport == null ? List.of() : transport.listUnacknowledgedRecords();
  }

  /** Returns whether the peer has been silent for the link timeout, or has broken the format. */
  public boolean isClosed() {
    return closed;
  }
}
