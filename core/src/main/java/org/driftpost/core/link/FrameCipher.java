package org.driftpost.core.link;

import java.nio.ByteBuffer;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.util.Bytes;
import org.driftpost.core.crypto.ChaChaPoly;
import org.driftpost.core.crypto.Kdf;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and numbers frames, and rejects replayed ones. A frame is the masked low byte of its
 * packet number, then the ciphertext and tag.
 */
final class FrameCipher {
  static final int OVERHEAD_BYTES = 1 + ChaChaPoly.TAG_BYTES;

  /** A frame this far behind the newest is dropped. The other 224 byte values lie ahead. */
  private static final int REORDER_FRAMES = 32;

  private static final int MASK_KEY_BYTES = 16;
  private static final byte[] NO_ASSOCIATED_DATA = {};

  private final byte[] sendKey;
  private final byte[] receiveKey;
  private final SipHash sendMask;
  private final SipHash receiveMask;
  private byte[] sealed = {};
  private byte[] plaintext = {};
  private long nextSendNumber;
  private long largestReceivedNumber = -1;

  /** Bit i is set if packet {@code largestReceivedNumber - i} was received. */
  private int receivedBitmap;

  FrameCipher(byte[][] keys) {
    sendKey = keys[0];
    receiveKey = keys[1];
    sendMask = createMask(sendKey);
    receiveMask = createMask(receiveKey);
  }

  /** Replaces the plaintext at the start of {@code frame} by the frame, and returns its length. */
  int seal(byte[] frame, int plaintextLength) {
    long number = nextSendNumber++;
    int length = plaintextLength + OVERHEAD_BYTES;
    if (sealed.length < length - 1) {
      sealed = new byte[length - 1];
    }
    ChaChaPoly.sealInto(sendKey, number, NO_ASSOCIATED_DATA, frame, plaintextLength, sealed);
    System.arraycopy(sealed, 0, frame, 1, length - 1);
    frame[0] = (byte) (number ^ computeMask(sendMask, frame, length));
    return length;
  }

  /**
   * Returns a reused array that starts with the plaintext, or null if the frame is not authentic,
   * repeated or too old.
   */
  byte @Nullable [] open(byte[] frame, int length) {
    if (length <= OVERHEAD_BYTES) {
      return null;
    }
    long lowest = largestReceivedNumber - REORDER_FRAMES + 1;
    long number = lowest + (((frame[0] ^ computeMask(receiveMask, frame, length)) - lowest) & 0xff);
    int age = (int) (largestReceivedNumber - number);
    if (number < 0 || (age >= 0 && (receivedBitmap >>> age & 1) != 0)) {
      return null;
    }
    if (plaintext.length < length - OVERHEAD_BYTES) {
      plaintext = new byte[length - OVERHEAD_BYTES];
    }
    ByteBuffer ciphertext = ByteBuffer.wrap(frame, 1, length - 1);
    if (!ChaChaPoly.tryOpenInto(receiveKey, number, NO_ASSOCIATED_DATA, ciphertext, plaintext)) {
      return null;
    }
    if (age >= 0) {
      receivedBitmap |= 1 << age;
    } else {
      receivedBitmap = (-age < REORDER_FRAMES ? receivedBitmap << -age : 0) | 1;
      largestReceivedNumber = number;
    }
    return plaintext;
  }

  /** Returns a secret that both sides share, and that reveals neither transport key. */
  byte[] deriveSessionKey() {
    byte[] combined = sendKey.clone();
    Bytes.xorTo(combined.length, receiveKey, combined);
    return Kdf.derive(combined, "driftpost/1/link/session");
  }

  long getNextSendNumber() {
    return nextSendNumber;
  }

  long getLargestReceivedNumber() {
    return largestReceivedNumber;
  }

  private static SipHash createMask(byte[] key) {
    SipHash mask = new SipHash();
    mask.init(new KeyParameter(Kdf.derive(key, "driftpost/1/link/number-mask"), 0, MASK_KEY_BYTES));
    return mask;
  }

  private static long computeMask(SipHash mask, byte[] frame, int length) {
    mask.update(frame, length - Long.BYTES, Long.BYTES);
    return mask.doFinal();
  }
}
