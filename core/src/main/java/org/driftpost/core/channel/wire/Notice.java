package org.driftpost.core.channel.wire;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/**
 * The body of a notice packet.
 *
 * @param invitation the keys of an introduced device; null unless the type is an introduction
 * @param name the introducer's name for that contact
 * @param replacedKeyHashes identify the contact's devices that have been replaced
 * @param isRepeat whether the node repeats the notice without its owner's action
 * @param issuedSeconds in a repeat, when the owner took that action
 * @param holderTags mark the replaced devices that the introducer has as other contacts
 */
public record Notice(
    Type type,
    @Nullable Invitation invitation,
    String name,
    long[] replacedKeyHashes,
    boolean isRepeat,
    long issuedSeconds,
    long[] holderTags) {
  /** The ordinal is the wire code. */
  public enum Type {
    INTRODUCTION_TO_RESPONDER,
    INTRODUCTION_TO_INITIATOR,
    REPLACEMENT,
    /** Takes the sequence number of a cancelled message, so that no gap is shown. */
    CANCELLATION
  }

  public static final int MAX_REPLACED_KEYS = 3;
  private static final int REPEAT_BYTES = 1 + Integer.BYTES;
  private static final int MAX_NAME_BYTES =
      Messenger.MAX_MESSAGE_BYTES - 3 - Invitation.ENCODED_BYTES - MAX_REPLACED_KEYS * Long.BYTES;

  public Notice(Type type, @Nullable Invitation invitation, String name, long[] replacedKeyHashes) {
    this(type, invitation, name, replacedKeyHashes, false, 0, Fields.NO_LONGS);
  }

  /** Keeps the time of a notice that is a repeat already, unless {@code sentSeconds} is earlier. */
  public Notice copyAsRepeat(long sentSeconds) {
    long seconds = isRepeat ? Math.min(issuedSeconds, sentSeconds) : sentSeconds;
    return new Notice(type, invitation, name, replacedKeyHashes, true, seconds, holderTags);
  }

  public Notice copyWithKeys(long[] keyHashes) {
    return new Notice(type, invitation, name, keyHashes, isRepeat, issuedSeconds, holderTags);
  }

  public Notice copyWithHolderTags(long[] tags) {
    return new Notice(type, invitation, name, replacedKeyHashes, isRepeat, issuedSeconds, tags);
  }

  public byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(Messenger.MAX_MESSAGE_BYTES).put((byte) type.ordinal());
    int tagBytes = holderTags.length == 0 ? 0 : 1 + holderTags.length * Long.BYTES;
    int suffixBytes = isRepeat || tagBytes > 0 ? REPEAT_BYTES + tagBytes : 0;
    if (invitation != null) {
      invitation.encode(output);
      Fields.putString(output, ContactNames.truncate(name, MAX_NAME_BYTES - suffixBytes));
    }
    Fields.putLongList(output, replacedKeyHashes);
    if (suffixBytes > 0) {
      output.put((byte) (isRepeat ? 1 : 0)).putInt((int) issuedSeconds);
    }
    if (tagBytes > 0) {
      Fields.putLongList(output, holderTags);
    }
    return Fields.toArray(output);
  }

  /** Returns null if {@code body} is malformed, or of a type that a later release added. */
  public static @Nullable Notice decode(byte[] body) {
    try {
      ByteBuffer input = ByteBuffer.wrap(body);
      int code = Fields.getUnsignedByte(input);
      if (code >= Type.values().length) {
        return null;
      }
      Type type = Type.values()[code];
      boolean introduces =
          type == Type.INTRODUCTION_TO_RESPONDER || type == Type.INTRODUCTION_TO_INITIATOR;
      // An introduction that release 0.1.0 stored ends after the name.
      return new Notice(
          type,
          introduces ? Invitation.decode(input) : null,
          introduces ? ContactNames.normalize(Fields.getString(input)) : "",
          input.hasRemaining() ? Fields.getLongList(input) : Fields.NO_LONGS,
          input.hasRemaining() && input.get() != 0,
          input.remaining() >= Integer.BYTES ? Fields.getSeconds(input) : 0,
          input.hasRemaining() ? Fields.getLongList(input) : Fields.NO_LONGS);
    } catch (BufferUnderflowException | RefusedException malformed) {
      return null;
    }
  }
}
