package org.driftpost.core.link;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Objects;
import org.bouncycastle.util.Bytes;
import org.driftpost.core.crypto.ChaChaPoly;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.NoiseHandshake;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/** Noise_NNpsk0 over lossy frames: retransmission, and the choice of one initiator. */
final class LinkHandshake {
  private static final byte[] PROLOGUE = "driftpost/link".getBytes(US_ASCII);

  /** The payload of both messages. It is never negotiated, so no peer can lower it. */
  private static final byte[] VERSION = {Link.PROTOCOL_VERSION};

  static final int FRAME_BYTES = X25519.KEY_BYTES + 1 + ChaChaPoly.TAG_BYTES;

  private final byte[] networkKey;
  private final RandomSource random;
  private boolean initiator;
  private boolean transmitDue;
  private @Nullable NoiseHandshake noise;
  private byte @Nullable [] localFrame;
  private byte @Nullable [] answeredFrame;
  private @Nullable FrameCipher cipher;

  LinkHandshake(boolean initiator, byte[] networkKey, RandomSource random) {
    this.initiator = initiator;
    this.networkKey = networkKey;
    this.random = random;
    transmitDue = initiator;
  }

  /** Returns whether the frame is an authentic handshake message. */
  boolean handleFrame(byte[] buffer, int length) {
    if (length != FRAME_BYTES) {
      return false;
    }
    byte[] frame = Arrays.copyOf(buffer, length);
    if (Arrays.equals(frame, localFrame)) {
      return false;
    }
    if (Arrays.equals(frame, answeredFrame)) {
      transmitDue = true;
      return true;
    }
    byte[] message = applyMask(frame);
    NoiseHandshake responder = createNoise(false);
    // An initiator mostly receives message 2, and a failed read costs two exceptions.
    return readSecondMessage(message) || readFirstMessage(responder, frame, message);
  }

  private boolean readFirstMessage(NoiseHandshake responder, byte[] frame, byte[] message) {
    byte[] payload = responder.readMessage(message);
    if (!Arrays.equals(payload, VERSION)) {
      return false;
    }
    // Of two crossed first messages, the lower one is answered.
    boolean remainsInitiator =
        initiator
            && localFrame != null
            && org.bouncycastle.util.Arrays.compareUnsigned(localFrame, frame) < 0;
    if (!remainsInitiator) {
      try {
        localFrame = applyMask(responder.writeMessage(VERSION));
      } catch (MalformedDataException e) {
        return false;
      }
      initiator = false;
      answeredFrame = frame;
      noise = responder;
      cipher = new FrameCipher(responder.splitKeys());
    }
    transmitDue = true;
    return true;
  }

  private boolean readSecondMessage(byte[] message) {
    byte[] payload = initiator && noise != null ? noise.readMessage(message) : null;
    if (noise == null || payload == null) {
      return false;
    }
    if (!Arrays.equals(payload, VERSION)) {
      // The Noise state is spent. The next retransmission starts a new handshake.
      noise = null;
      localFrame = null;
      return false;
    }
    cipher = new FrameCipher(noise.splitKeys());
    return true;
  }

  int pollTransmit(byte[] frame) {
    if (!transmitDue) {
      return 0;
    }
    transmitDue = false;
    if (localFrame == null) {
      noise = createNoise(true);
      localFrame = applyMask(noise.writeMessage(VERSION));
    }
    System.arraycopy(localFrame, 0, frame, 0, FRAME_BYTES);
    return FRAME_BYTES;
  }

  void scheduleRetransmission() {
    transmitDue = true;
  }

  boolean isInitiator() {
    return initiator;
  }

  /** Returns the transport cipher, or null before this side has read the peer's message. */
  @Nullable FrameCipher getCipher() {
    return cipher;
  }

  byte[] getHandshakeHash() {
    return Objects.requireNonNull(noise, "the handshake has not started").getHandshakeHash();
  }

  private NoiseHandshake createNoise(boolean asInitiator) {
    byte[] ephemeralKey = random.nextBytes(X25519.KEY_BYTES);
    // Noise section 14: a pre-shared key must have no use outside Noise.
    byte[] sharedKey = Kdf.derive(networkKey, "driftpost/3/link/psk");
    return new NoiseHandshake(
        NoiseHandshake.Pattern.NN_PSK0, asInitiator, PROLOGUE, ephemeralKey, null, null, sharedKey);
  }

  /** Masks or unmasks the ephemeral key, since a curve point can be told from random bytes. */
  private byte[] applyMask(byte[] input) {
    byte[] sample = Arrays.copyOfRange(input, X25519.KEY_BYTES, FRAME_BYTES);
    byte[] mask = Kdf.derive(networkKey, "driftpost/1/link/handshake-mask", sample);
    byte[] output = input.clone();
    Bytes.xorTo(X25519.KEY_BYTES, mask, output);
    return output;
  }
}
