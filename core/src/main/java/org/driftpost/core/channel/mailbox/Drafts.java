package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordType;

/** One {@code DRAFT} record for each contact that has a draft. Every method only stages. */
public final class Drafts {
  private static final int VERSION = 1;
  private static final int FIXED_BYTES = 1 + 8;

  private final ChannelStore store;
  private final Identity identity;
  private final Channels channels;

  public Drafts(ChannelStore store, Identity identity, Channels channels) {
    this.store = store;
    this.identity = identity;
    this.channels = channels;
    store.records.forEach(
        RecordType.DRAFT,
        (recordId, buffer, offset, length) -> {
          ByteBuffer input = ByteBuffer.wrap(buffer, offset, length);
          Fields.getVersion(input, VERSION);
          Channel channel = channels.find(input.getLong());
          if (channel == null) {
            store.records.remove(recordId);
          } else {
            channel.setDraftRecordId(recordId);
          }
        });
  }

  public byte[] readDraft(Channel channel) {
    if (channel.draftRecordId < 0) {
      return new byte[0];
    }
    byte[] body = store.readBody(channel.draftRecordId).array();
    return Arrays.copyOfRange(body, FIXED_BYTES, body.length);
  }

  public void saveDraft(Channel channel, byte[] draft) {
    if (draft.length > Messenger.MAX_DRAFT_BYTES) {
      throw new RefusedException(
          "text_too_long",
          "the draft has " + draft.length + " bytes; the limit is " + Messenger.MAX_DRAFT_BYTES);
    }
    if (draft.length > 0) {
      store.requireSpace(draft.length);
      byte[] body =
          ByteBuffer.allocate(FIXED_BYTES + draft.length)
              .put((byte) VERSION)
              .putLong(channel.id)
              .put(draft)
              .array();
      channel.setDraftRecordId(store.put(channel.draftRecordId, RecordType.DRAFT, body, 0));
    } else if (channel.draftRecordId >= 0) {
      store.records.remove(channel.draftRecordId);
      channel.setDraftRecordId(-1);
    } else {
      return;
    }
    identity.requestErasure();
    channels.markChanged(channel);
  }
}
