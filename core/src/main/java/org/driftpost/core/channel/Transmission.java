package org.driftpost.core.channel;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The envelopes of a message that may still be delivered. */
final class Transmission {
  /** More than re-sends to two zones need. An older envelope is withdrawn and forgotten. */
  static final int MAX_ENVELOPE_COUNT = 8;

  static final int MAX_ENCODED_BYTES =
      8 + 4 + 4 + 5 * Fields.MAX_VARINT_BYTES + MAX_ENVELOPE_COUNT * (4 + 8);

  /** For each envelope, oldest first, its address space and its secret. */
  private long[] envelopes = Channel.NO_HASHES;

  // The latest envelope. The session ID is 0 while there is none that the contact can open.
  long sessionId;
  int generation;
  long sealedSeconds;
  int zones;
  int index;

  int timeoutCount;

  /** The contact's instance when the first copy left, or 0 if that is not known. */
  int recipientInstance;

  /** Whether it comes from the disk, whose flag for a copy that has left may lag. Not stored. */
  boolean loaded;

  int getEnvelopeCount() {
    return envelopes.length / 2;
  }

  int getSpace(int envelope) {
    return (int) envelopes[2 * envelope];
  }

  long computeAddress(int envelope) {
    return AddressSpace.computeAddress(getSpace(envelope), envelopes[2 * envelope + 1]);
  }

  byte[] createVaccine(int envelope) {
    return AddressSpace.createVaccine(getSpace(envelope), envelopes[2 * envelope + 1]);
  }

  void addEnvelope(int space, long secret) {
    envelopes = Arrays.copyOf(envelopes, envelopes.length + 2);
    envelopes[envelopes.length - 2] = space;
    envelopes[envelopes.length - 1] = secret;
  }

  void removeOldestEnvelope() {
    envelopes = Arrays.copyOfRange(envelopes, 2, envelopes.length);
  }

  void encode(ByteBuffer output) {
    output.putLong(sessionId).putInt((int) sealedSeconds).putInt(zones);
    Fields.putVarints(
        output, generation, index, timeoutCount, recipientInstance, getEnvelopeCount());
    for (int envelope = 0; envelope < getEnvelopeCount(); envelope++) {
      output.putInt(getSpace(envelope)).putLong(envelopes[2 * envelope + 1]);
    }
  }

  void decode(ByteBuffer input) {
    sessionId = input.getLong();
    sealedSeconds = Fields.getSeconds(input);
    zones = input.getInt();
    generation = Fields.getVarint(input);
    index = Fields.getVarint(input);
    timeoutCount = Fields.getVarint(input);
    recipientInstance = Fields.getVarint(input);
    for (int remaining = Fields.getVarint(input); remaining > 0; remaining--) {
      addEnvelope(input.getInt(), input.getLong());
    }
  }
}
