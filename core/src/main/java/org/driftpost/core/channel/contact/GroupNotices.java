package org.driftpost.core.channel.contact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.SendChain;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Kdf;

/** The bodies of the notices that a group's creator sends, and what a list's owner signs. */
public final class GroupNotices {
  // The first byte, which continues the codes of Notice.Type.
  static final int LIST_KEY = 4;
  static final int TEAM_ADDITION = 5;
  static final int TEAM_REMOVAL = 6;

  /** Two names of this size fit in one notice. */
  private static final int MAX_NAME_BYTES = 72;

  private GroupNotices() {}

  static boolean isGroupNotice(byte[] body) {
    return body.length > 0 && body[0] >= LIST_KEY && body[0] <= TEAM_REMOVAL;
  }

  /** The member gets the chain from {@code epoch} on, and so nothing of earlier days. */
  public static byte[] encodeListKey(Channel list, SendChain chain, int epoch, byte[] publicKey) {
    ByteBuffer output = startNotice(LIST_KEY, list).putInt(list.getGroup().keyId).put(publicKey);
    chain.keys.copyFrom(epoch).encode(output);
    return Fields.toArray(output);
  }

  /** Returns at least one notice. Each stands alone, so that a lost one costs only its members. */
  public static List<byte[]> encodeAdditions(
      Channel team, byte[] secret, int firstEpoch, List<Channel> members) {
    List<byte[]> bodies = new ArrayList<>();
    ByteBuffer output = startNotice(TEAM_ADDITION, team).put(secret).putShort((short) firstEpoch);
    int headerBytes = output.position();
    for (Channel member : members) {
      byte[] name = ContactNames.truncate(member.name, MAX_NAME_BYTES).getBytes(UTF_8);
      if (output.remaining() < Fields.KEY_BYTES + 2 + 1 + name.length) {
        bodies.add(Fields.toArray(output));
        output = ByteBuffer.allocate(output.capacity()).put(output.array(), 0, headerBytes);
      }
      output.put(getStaticKey(member)).putShort((short) Zones.getHome(member.zones.peer));
      Fields.putVariable(output, name);
    }
    bodies.add(Fields.toArray(output));
    return bodies;
  }

  public static byte[] encodeRemoval(Channel team, Channel member) {
    return Fields.toArray(startNotice(TEAM_REMOVAL, team).put(getStaticKey(member)));
  }

  /** Returns what identifies a list's message. It does not change when it is sealed again. */
  static byte[] encodeContent(Group list, Packet packet) {
    return ByteBuffer.allocate(4 + 2 + 3 * 4 + packet.body.length)
        .putInt(list.tag)
        .putShort((short) packet.stream)
        .putInt(packet.sequence)
        .putInt((int) packet.createdSeconds)
        .putInt((int) packet.expirySeconds)
        .put(packet.body)
        .array();
  }

  /** The signature also covers the address, so that a member cannot use up later addresses. */
  static byte[] computeSignedDigest(byte[] content, int keyId, int epoch, int index) {
    return Kdf.derive(
        content, "driftpost list message", Pack.intToBigEndian(new int[] {keyId, epoch, index}));
  }

  static byte[] deriveImportedSignatureKey(byte[] secret) {
    return Kdf.derive(secret, "driftpost import list signature");
  }

  private static byte[] getStaticKey(Channel member) {
    return Objects.requireNonNull(member.session.peerStaticKey, "a team member has no static key");
  }

  private static ByteBuffer startNotice(int type, Channel group) {
    ByteBuffer output =
        ByteBuffer.allocate(Messenger.MAX_MESSAGE_BYTES)
            .put((byte) type)
            .putInt(group.getGroup().tag);
    Fields.putString(output, ContactNames.truncate(group.name, MAX_NAME_BYTES));
    return output;
  }
}
