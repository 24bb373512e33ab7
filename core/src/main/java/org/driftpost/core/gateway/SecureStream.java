package org.driftpost.core.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.crypto.ChaChaPoly;
import org.driftpost.core.crypto.NoiseHandshake;
import org.driftpost.core.crypto.X25519;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/** Frames on a byte stream, each after its 16-bit length: a Noise handshake, then ciphertexts. */
final class SecureStream {
  /** The limit of a frame's plaintext. */
  static final int MAX_FRAME_BYTES = 4000;

  /** A stranger's first two bytes nearly always exceed this. */
  private static final int MAX_HANDSHAKE_BYTES = 256;

  private static final byte[] PROLOGUE = "driftpost gateway 2".getBytes(US_ASCII);
  private static final byte[] EMPTY = {};

  private final NoiseHandshake handshake;

  /** In write mode between calls. */
  private final ByteBuffer input =
      ByteBuffer.allocate(Short.BYTES + MAX_FRAME_BYTES + ChaChaPoly.TAG_BYTES);

  /** For sending and for receiving; null during the handshake. */
  private byte @Nullable [][] keys;

  private int handshakeMessageCount;
  private long sentCount;
  private long receivedCount;

  SecureStream(boolean dialer, Credentials credentials, RandomSource random) {
    handshake =
        new NoiseHandshake(
            NoiseHandshake.Pattern.IX_PSK0,
            dialer,
            PROLOGUE,
            random.nextBytes(X25519.KEY_BYTES),
            credentials.privateKey,
            null,
            credentials.presharedKey);
  }

  /** Returns the peer's public key, once its handshake message has arrived. */
  byte[] getPeerKey() {
    return handshake.getRemoteStaticKey();
  }

  /** Returns the bytes to send for {@code frame}. Each side's first is its handshake's payload. */
  byte[] sealFrame(byte[] frame) {
    byte[] sealed;
    if (keys == null) {
      sealed = handshake.writeMessage(frame);
      advanceHandshake();
    } else {
      sealed = ChaChaPoly.seal(keys[0], sentCount++, EMPTY, frame, frame.length);
    }
    return ByteBuffer.allocate(Short.BYTES + sealed.length)
        .putChar((char) sealed.length)
        .put(sealed)
        .array();
  }

  /**
   * Consumes {@code source} up to the end of the next frame, and returns that; or null if it is
   * incomplete.
   *
   * @throws MalformedDataException if the frame is too long or not authentic
   */
  byte @Nullable [] readFrame(ByteBuffer source) {
    if (!fillInput(source, Short.BYTES)) {
      return null;
    }
    int length = input.getChar(0);
    int maxLength = keys == null ? MAX_HANDSHAKE_BYTES : input.capacity() - Short.BYTES;
    if (length > maxLength) {
      throw new MalformedDataException("a frame has " + length + " bytes, above " + maxLength);
    }
    if (!fillInput(source, Short.BYTES + length)) {
      return null;
    }
    ((Buffer) input).clear();
    byte[] frame =
        keys == null
            ? handshake.readMessage(
                Arrays.copyOfRange(input.array(), Short.BYTES, Short.BYTES + length))
            : ChaChaPoly.open(keys[1], receivedCount++, EMPTY, input.array(), Short.BYTES, length);
    if (frame == null) {
      throw new MalformedDataException("a frame is not authentic, or is from another network");
    }
    if (keys == null) {
      advanceHandshake();
    }
    return frame;
  }

  private boolean fillInput(ByteBuffer source, int requiredBytes) {
    int count = Math.max(0, Math.min(source.remaining(), requiredBytes - input.position()));
    source.get(input.array(), input.position(), count);
    ((Buffer) input).position(input.position() + count);
    return input.position() >= requiredBytes;
  }

  private void advanceHandshake() {
    if (++handshakeMessageCount == 2) {
      keys = handshake.splitKeys();
    }
  }
}
