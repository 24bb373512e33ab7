package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.contact.Directory;

/** A merge of two contacts moves no message, so a conversation is stored under several IDs. */
final class Aliases {
  private Aliases() {}

  /** Returns the values of all IDs of the conversation. */
  static <T> List<T> selectValues(Directory directory, Map<Long, T> values, long conversationId) {
    List<T> selected = new ArrayList<>(1);
    for (long id : directory.listAliases(conversationId)) {
      T value = values.get(id);
      if (value != null) {
        selected.add(value);
      }
    }
    return selected;
  }
}
