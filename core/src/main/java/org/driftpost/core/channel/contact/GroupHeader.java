package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.fact.LogSummary;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Ed25519;

/**
 * The notice that invites to a group, or returns one to a restored node.
 *
 * @param isDenied whether the creator does not count the recipient as a member
 * @param creatorKey empty if the creator sends it, and for a list
 * @param creatorName the sender's name for the creator
 * @param nameVersion an office's {@link GroupRecord#nameVersion}, or 0
 */
record GroupHeader(
    long logId,
    boolean isList,
    boolean isFromCreator,
    boolean isDenied,
    boolean isManaged,
    boolean isClosed,
    int tag,
    byte[] signatureKey,
    byte[] creatorKey,
    String name,
    LogSummary summary,
    String creatorName,
    long nameVersion) {
  static final int MAX_NAME_BYTES = 108;

  private static final int LIST = 1;
  private static final int FROM_CREATOR = 2;
  private static final int DENIED = 4;
  private static final int MANAGED = 8;
  private static final int CLOSED = 16;

  /** Omits the active members, and cuts the creator's name, if they do not fit. */
  byte[] encode() {
    byte[] body = encode(summary, "");
    LogSummary fitting =
        body.length <= Messenger.MAX_MESSAGE_BYTES ? summary : summary.withoutActiveBinds();
    int spareBytes = Messenger.MAX_MESSAGE_BYTES - encode(fitting, "").length;
    return encode(fitting, ContactNames.truncate(creatorName, spareBytes));
  }

  private byte[] encode(LogSummary encodedSummary, String encodedCreatorName) {
    int flags =
        (isList ? LIST : 0)
            | (isFromCreator ? FROM_CREATOR : 0)
            | (isDenied ? DENIED : 0)
            | (isManaged ? MANAGED : 0)
            | (isClosed ? CLOSED : 0);
    return Fields.encode(
        output -> {
          output.put((byte) NoticeCodes.HEADER).putLong(logId).put((byte) flags);
          Fields.putVariable(output.putInt(tag).put(signatureKey), creatorKey);
          Fields.putString(output, ContactNames.truncate(name, MAX_NAME_BYTES));
          encodedSummary.encode(output);
          Fields.putString(output, encodedCreatorName);
          if (nameVersion != 0) {
            Fields.putVarints(output, nameVersion);
          }
        });
  }

  /** Reads what follows the notice's code, and skips any further bytes. */
  static GroupHeader decode(ByteBuffer input) {
    long logId = input.getLong();
    int flags = input.get();
    return new GroupHeader(
        logId,
        (flags & LIST) != 0,
        (flags & FROM_CREATOR) != 0,
        (flags & DENIED) != 0,
        (flags & MANAGED) != 0,
        (flags & CLOSED) != 0,
        input.getInt(),
        Fields.getBytes(input, Ed25519.KEY_BYTES),
        Fields.getVariable(input),
        Fields.getString(input),
        LogSummary.decode(input),
        Fields.getString(input),
        input.hasRemaining() ? Fields.getLongVarint(input) : 0);
  }
}
