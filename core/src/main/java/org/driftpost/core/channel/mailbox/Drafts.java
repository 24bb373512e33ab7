package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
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
  private final Map<Channel, Integer> recordIds = new HashMap<>();

  public Drafts(ChannelStore store, Identity identity, Channels channels) {
    this.store = store;
    this.identity = identity;
    this.channels = channels;
    store.forEach(RecordType.DRAFT, this::loadDraft);
  }

  private void loadDraft(ByteBuffer input, int recordId) {
    Fields.getVersion(input, VERSION);
    Channel channel = channels.find(input.getLong());
    if (channel == null) {
      store.records.remove(recordId);
    } else {
      recordIds.put(channel, recordId);
    }
  }

  public byte[] readDraft(Channel channel) {
    Integer recordId = recordIds.get(channel);
    byte[] body = recordId == null ? new byte[FIXED_BYTES] : store.readBody(recordId).array();
    return Arrays.copyOfRange(body, FIXED_BYTES, body.length);
  }

  /** Appends to the draft of {@code target}. The result may exceed the limit of a single draft. */
  public void moveDraft(Channel source, Channel target) {
    byte[] draft = readDraft(source);
    saveDraft(source, new byte[0]);
    if (draft.length > 0) {
      byte[] prefix = readDraft(target);
      try {
        putDraft(
            target,
            prefix.length == 0
                ? draft
                : ByteBuffer.allocate(prefix.length + 1 + draft.length)
                    .put(prefix)
                    .put(Messenger.DRAFT_SEPARATOR)
                    .put(draft)
                    .array());
      } catch (RefusedException storeIsFull) {
        // A draft must not prevent the change of the contact.
      }
    }
  }

  public void saveDraft(Channel channel, byte[] draft) {
    if (draft.length > Messenger.MAX_DRAFT_BYTES) {
      throw new RefusedException(
          "text_too_long",
          "the draft has " + draft.length + " bytes; the limit is " + Messenger.MAX_DRAFT_BYTES);
    }
    putDraft(channel, draft);
  }

  private void putDraft(Channel channel, byte[] draft) {
    int recordId = recordIds.getOrDefault(channel, -1);
    if (draft.length > 0) {
      store.requireSpace(draft.length);
      byte[] body =
          Fields.encode(output -> output.put((byte) VERSION).putLong(channel.id).put(draft));
      recordIds.put(channel, store.put(recordId, RecordType.DRAFT, body, 0));
    } else if (recordIds.remove(channel) != null) {
      store.records.remove(recordId);
    } else {
      return;
    }
    identity.requestErasure();
    channels.markChanged(channel);
  }
}
