package org.driftpost.core.channel.mailbox;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordType;

/** One record for each conversation ID that has a draft. Every method only stages. */
public final class Drafts {
  private static final int VERSION = 1;
  private static final int FIXED_BYTES = 1 + 8;

  private final ChannelStore store;
  private final Identity identity;
  private final Changes changes;
  private final Directory directory;
  private final Map<Long, Integer> recordIds = new HashMap<>(0);

  Drafts(ChannelStore store, Identity identity, Changes changes, Directory directory) {
    this.store = store;
    this.identity = identity;
    this.changes = changes;
    this.directory = directory;
    store.forEach(
        RecordType.DRAFT,
        (input, recordId) -> {
          Fields.getVersion(input, VERSION);
          long conversationId = input.getLong();
          if (directory.contains(conversationId)) {
            recordIds.put(conversationId, recordId);
          } else {
            store.records.remove(recordId);
          }
        });
  }

  /** Joins the drafts of merged contacts, so the result may exceed the limit of a single one. */
  public byte[] readDraft(long conversationId) {
    ByteArrayOutputStream draft = new ByteArrayOutputStream();
    for (int recordId : Aliases.selectValues(directory, recordIds, conversationId)) {
      if (draft.size() > 0) {
        draft.write(Messenger.DRAFT_SEPARATOR);
      }
      byte[] body = store.readBody(recordId).array();
      draft.write(body, FIXED_BYTES, body.length - FIXED_BYTES);
    }
    return draft.toByteArray();
  }

  public void saveDraft(long conversationId, byte[] draft) {
    if (draft.length > Messenger.MAX_DRAFT_BYTES) {
      throw new RefusedException(
          "text_too_long",
          "the draft has " + draft.length + " bytes; the limit is " + Messenger.MAX_DRAFT_BYTES);
    }
    if (draft.length > 0) {
      store.requireSpace(draft.length);
    }
    deleteDraft(conversationId);
    if (draft.length > 0) {
      byte[] body =
          Fields.encode(output -> output.put((byte) VERSION).putLong(conversationId).put(draft));
      recordIds.put(conversationId, store.put(-1, RecordType.DRAFT, body, 0));
      changes.markConversation(conversationId);
    }
  }

  void deleteDraft(long conversationId) {
    for (long id : directory.listAliases(conversationId)) {
      Integer recordId = recordIds.remove(id);
      if (recordId != null) {
        store.records.remove(recordId);
        identity.requestErasure();
        changes.markConversation(conversationId);
      }
    }
  }
}
