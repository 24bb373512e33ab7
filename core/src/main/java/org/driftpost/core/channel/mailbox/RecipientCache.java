package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.contact.Directory.Recipient;
import org.driftpost.core.channel.contact.GroupHead;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.wire.Fields;

/**
 * Computes the recipients of a group once for all messages that were written under the same facts,
 * since that takes over 10 ms for a list of 4,000. Any change discards the results.
 */
final class RecipientCache {
  /** Bounds the memory that a listing of messages with many different heads takes. */
  private static final int MAX_RESULT_COUNT = 32;

  private final Directory directory;
  private final Changes changes;
  private final Map<Long, Long> positions = new HashMap<>(0);
  private final Map<ByteBuffer, List<Recipient>> results = new HashMap<>(0);
  private long markCount;

  RecipientCache(Directory directory, Changes changes) {
    this.directory = directory;
    this.changes = changes;
  }

  /** The caller does not change the list. */
  List<Recipient> listRecipients(long groupId, GroupHead head) {
    if (markCount != changes.getMarkCount() || results.size() == MAX_RESULT_COUNT) {
      markCount = changes.getMarkCount();
      positions.clear();
      results.clear();
    }
    long position =
        positions.computeIfAbsent(groupId, id -> directory.getHead(id).log().position());
    // A head's time matters only for the facts that follow it.
    GroupHead key = head.log().position() < position ? head : head.withoutTime();
    return results.computeIfAbsent(
        ByteBuffer.wrap(Fields.encode(output -> key.encode(output.putLong(groupId)))),
        bytes -> directory.listRecipients(groupId, head));
  }
}
