package org.driftpost.core.crypto;

import java.util.Arrays;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The SymmetricState of Noise section 5.2. Its arrays are replaced, never modified. */
final class SymmetricState {
  private byte[] chainingKey;
  private byte[] hash;
  private byte @Nullable [] key;
  private long nonce;

  SymmetricState(byte[] protocolName) {
    hash =
        protocolName.length <= Sha256.HASH_BYTES
            ? Arrays.copyOf(protocolName, Sha256.HASH_BYTES)
            : Sha256.hash(protocolName);
    chainingKey = hash;
  }

  SymmetricState(SymmetricState original) {
    chainingKey = original.chainingKey;
    hash = original.hash;
    key = original.key;
    nonce = original.nonce;
  }

  void mixHash(byte[] data) {
    hash = Sha256.hash(hash, data);
  }

  void mixKey(byte[] input) {
    byte[][] blocks = Kdf.deriveBlocks(chainingKey, input, 2);
    chainingKey = blocks[0];
    key = blocks[1];
    nonce = 0;
  }

  void mixKeyAndHash(byte[] input) {
    byte[][] blocks = Kdf.deriveBlocks(chainingKey, input, 3);
    chainingKey = blocks[0];
    mixHash(blocks[1]);
    key = blocks[2];
    nonce = 0;
  }

  byte[] encryptAndHash(byte[] plaintext) {
    byte[] ciphertext =
        key == null ? plaintext : ChaChaPoly.seal(key, nonce++, hash, plaintext, plaintext.length);
    mixHash(ciphertext);
    return ciphertext;
  }

  byte[] decryptAndHash(byte[] ciphertext) {
    byte[] plaintext =
        key == null
            ? ciphertext
            : ChaChaPoly.open(key, nonce++, hash, ciphertext, 0, ciphertext.length);
    if (plaintext == null) {
      throw new MalformedDataException("the handshake message is not authentic");
    }
    mixHash(ciphertext);
    return plaintext;
  }

  byte[][] splitKeys() {
    return Kdf.deriveBlocks(chainingKey, new byte[0], 2);
  }

  byte[] getHash() {
    return hash.clone();
  }
}
