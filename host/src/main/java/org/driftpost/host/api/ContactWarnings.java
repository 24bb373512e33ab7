package org.driftpost.host.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.Messenger;

/**
 * The status warnings about contacts. Clients poll the status, so this reads only the conversations
 * that have changed since its last call.
 */
final class ContactWarnings {
  private final Set<Long> undecidedIds = new HashSet<>();
  private final Map<Long, Integer> refusedCountsById = new HashMap<>();
  private long revision;

  void addWarnings(Messenger messenger, ArrayNode warnings) {
    readChanges(messenger);
    Warning.CONTACT_NEEDS_DECISION.addIf(!undecidedIds.isEmpty(), warnings, undecidedIds.size());
    int refusedCount = refusedCountsById.values().stream().mapToInt(Integer::intValue).sum();
    Warning.MESSAGES_REFUSED.addIf(refusedCount > 0, warnings, refusedCount);
  }

  private void readChanges(Messenger messenger) {
    Conversation.Listing listing = messenger.listConversations(revision);
    revision = listing.revision();
    if (listing.complete()) {
      undecidedIds.clear();
      refusedCountsById.clear();
    }
    for (Conversation conversation : listing.conversations()) {
      Contact contact = conversation.contact();
      undecidedIds.remove(contact.id());
      refusedCountsById.remove(contact.id());
      if (contact.state() == Contact.State.REMOVED) {
        continue;
      }
      if (contact.state() == Contact.State.INTRODUCED
          || (contact.problem() != null && contact.problem().needsDecision())) {
        undecidedIds.add(contact.id());
      }
      if (conversation.refusedCount() > 0) {
        refusedCountsById.put(contact.id(), conversation.refusedCount());
      }
    }
  }
}
