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
    FieldWriter writer = new FieldWriter();
    // A phone only decrypts with a replaced generation, and a relay only verifies.
    (secrets == null
            ? generation.removeRecords()
            : new KeyGeneration(generation.getNumber(), generation.getStartSeconds()))
        .encode(writer);
    return writer.writeBytes(secrets == null ? new byte[0] : secrets.encode()).toByteArray();
  }

  static HeldKeys decode(byte[] bytes) {
    FieldReader reader = new FieldReader("replaced keys", bytes);
    KeyGeneration generation = KeyGeneration.decode(reader);
    byte[] secrets = reader.readRemaining();
    return new HeldKeys(generation, secrets.length == 0 ? null : KeySet.decode(secrets));
  }
}
