package org.driftpost.core.channel.list;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.KeyChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;

/**
 * The key under which the owner of a list seals its shared envelopes.
 *
 * @param version exceeds that of the list's earlier keys, and identifies this one
 * @param bindHash by which a member finds the list
 * @param signatureKey private; the members could otherwise write to each other
 * @param stream the default stream of its packets
 */
record ListKey(long version, long bindHash, byte[] signatureKey, long stream, SendChain chain) {
  static ListKey derive(byte[] secret, long version, long bindHash, long stream, int firstEpoch) {
    KeyChain keys = KeyChain.createRatcheted(secret, "driftpost list", firstEpoch);
    byte[] signatureKey = Kdf.derive(secret, "driftpost list signature");
    return new ListKey(version, bindHash, signatureKey, stream, new SendChain(keys));
  }

  /** The signature covers the address, so that a member cannot use up later addresses. */
  static byte[] computeDigest(Packet packet, long version, int epoch, int index) {
    byte[] position = ByteBuffer.allocate(16).putLong(version).putInt(epoch).putInt(index).array();
    return Kdf.derive(packet.encodeSignedContent(), "driftpost list message", position);
  }

  /** One count serves all zones. */
  static int getCountedSpace(int epoch) {
    return AddressSpace.pack(epoch, 0);
  }

  /** Returns the first epoch whose key opens nothing that has been sealed. */
  int getUnusedEpoch(long nowSeconds) {
    int epoch = chain.getEpoch(nowSeconds);
    return chain.getCount(getCountedSpace(epoch)) == 0 ? epoch : epoch + 1;
  }

  void encode(ByteBuffer output) {
    chain.encode(
        Fields.putStream(output.putLong(version).putLong(bindHash).put(signatureKey), stream));
  }

  static ListKey decode(ByteBuffer input) {
    return new ListKey(
        input.getLong(),
        input.getLong(),
        Fields.getBytes(input, Ed25519.KEY_BYTES),
        Fields.getStream(input),
        SendChain.decode(input));
  }
}
