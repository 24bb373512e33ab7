package org.driftpost.core.keys;

import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.KeySet;
import org.jspecify.annotations.Nullable;

/**
 * What a node has of one generation, and the body of a REPLACED_KEYS record.
 *
 * @param secrets null on a relay, and without an enrollment that is valid in the generation
 */
record HeldKeys(KeyGeneration generation, @Nullable KeySet secrets) {
  byte[] encode() {
    // A phone only decrypts with a replaced generation, and a relay only verifies.
    if (secrets == null) {
      return generation.removeRecords().encode(new FieldWriter()).toByteArray();
    }
    KeyGeneration header = new KeyGeneration(generation.number(), generation.startSeconds());
    return header.encode(new FieldWriter()).writeBytes(secrets.encode()).toByteArray();
  }

  static HeldKeys decode(byte[] bytes) {
    FieldReader reader = new FieldReader("replaced keys", bytes);
    KeyGeneration generation = KeyGeneration.decode(reader);
    byte[] secrets = reader.readRemaining();
    return new HeldKeys(generation, secrets.length == 0 ? null : KeySet.decode(secrets));
  }
}
