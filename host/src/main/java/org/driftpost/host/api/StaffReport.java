package org.driftpost.host.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.StaffMember;
import org.jspecify.annotations.Nullable;

/** How the office's own messages have fared in each village. It uses no other traffic. */
final class StaffReport {
  private static final int PERIOD_SECONDS = 30 * 24 * 3600;
  private static final Set<SentMessage.State> PENDING_STATES =
      EnumSet.of(SentMessage.State.QUEUED, SentMessage.State.SENT);

  /** The office's messages to one worker. */
  private static final class Tally {
    int messageCount;
    int confirmedCount;
    int pendingCount;

    /** When the latest message was written that has expired unconfirmed, or 0. */
    long expiredSeconds;

    /** When the latest confirmed message was written, or 0. */
    long confirmedSeconds;

    void recordExpiry(SentMessage message) {
      expiredSeconds = Math.max(expiredSeconds, message.createdSeconds());
    }
  }

  private final Messenger messenger;
  private final Map<Long, Tally> talliesByContactId = new HashMap<>();

  StaffReport(Messenger messenger, long nowSeconds) {
    this.messenger = messenger;
    for (SentMessage message : messenger.listOutbox(null, Integer.MAX_VALUE)) {
      if (message.createdSeconds() < nowSeconds - PERIOD_SECONDS) {
        continue;
      }
      if (!message.resent()) {
        messenger.listRecipients(message.id()).forEach(recipient -> count(message, recipient));
      } else if (message.state() == SentMessage.State.UNCONFIRMED) {
        // The states are the latest attempt's. This one has expired for those that it awaits.
        messenger.listRecipients(message.id()).stream()
            .filter(recipient -> PENDING_STATES.contains(recipient.state()))
            .forEach(recipient -> getTally(recipient.contactId()).recordExpiry(message));
      }
    }
  }

  private void count(SentMessage message, SentMessage.Recipient recipient) {
    Tally tally = getTally(recipient.contactId());
    tally.messageCount += recipient.state() == SentMessage.State.CANCELLED ? 0 : 1;
    switch (recipient.state()) {
      case QUEUED, SENT -> tally.pendingCount++;
      case UNCONFIRMED -> tally.recordExpiry(message);
      case DELIVERED -> {
        tally.confirmedCount++;
        tally.confirmedSeconds = Math.max(tally.confirmedSeconds, message.createdSeconds());
      }
      case REFUSED, CANCELLED -> {}
    }
  }

  private Tally getTally(long contactId) {
    return talliesByContactId.computeIfAbsent(contactId, id -> new Tally());
  }

  ArrayNode toJson() {
    List<StaffMember> staff = new ArrayList<>(messenger.getOffice().listStaff());
    staff.sort(Comparator.comparing(StaffMember::contactName));
    Map<String, List<StaffMember>> staffByVillage = new TreeMap<>();
    for (StaffMember worker : staff) {
      staffByVillage
          .computeIfAbsent(worker.entry().village(), name -> new ArrayList<>())
          .add(worker);
    }
    ArrayNode villages = Json.createArray();
    staffByVillage.forEach((name, workers) -> villages.add(describeVillage(name, workers)));
    return villages;
  }

  /** A worker whose card is unused can confirm nothing, and so is not in the share. */
  private ObjectNode describeVillage(String name, List<StaffMember> workers) {
    Tally total = new Tally();
    List<Long> delays = new ArrayList<>();
    ArrayNode silent = Json.createArray();
    ArrayNode undecided = Json.createArray();
    ArrayNode reusedCards = Json.createArray();
    int unusedCardCount = 0;
    for (StaffMember worker : workers) {
      Contact.Problem problem =
          Objects.requireNonNull(messenger.findContact(worker.contactId())).problem();
      if (problem != null && problem.needsDecision()) {
        undecided.add(describeWorker(worker));
      }
      if (worker.isCardReused()) {
        reusedCards.add(describeWorker(worker));
      }
      if (worker.card() != null) {
        unusedCardCount++;
        continue;
      }
      Tally tally = getTally(worker.contactId());
      total.messageCount += tally.messageCount;
      total.confirmedCount += tally.confirmedCount;
      total.pendingCount += tally.pendingCount;
      worker.receiptDelaySeconds().stream().limit(tally.confirmedCount).forEach(delays::add);
      if (problem == Contact.Problem.UNANSWERED
          || tally.expiredSeconds > Math.max(tally.confirmedSeconds, worker.lastHeardSeconds())) {
        silent.add(describeWorker(worker));
      }
    }
    Collections.sort(delays);
    ObjectNode village =
        Json.createObject()
            .put("village", name)
            .put("worker_count", workers.size())
            .put("unused_card_count", unusedCardCount)
            .put("message_count", total.messageCount)
            .put("confirmed_count", total.confirmedCount)
            .put("pending_count", total.pendingCount)
            .put(
                "confirmed_share",
                total.messageCount == 0 ? null : (double) total.confirmedCount / total.messageCount)
            .put("median_delay_seconds", findPercentile(delays, 50))
            .put("p90_delay_seconds", findPercentile(delays, 90));
    village.set("silent", silent);
    village.set("reused_cards", reusedCards);
    return village.set("needs_decision", undecided);
  }

  private static ObjectNode describeWorker(StaffMember worker) {
    return Json.createObject()
        .put("id", worker.entry().id())
        .put("name", worker.contactName())
        .put("contact_id", JsonViews.formatId(worker.contactId()))
        .put("last_heard", JsonViews.formatOptionalTime(worker.lastHeardSeconds()));
  }

  /** Returns the nearest-rank percentile of ascending values, or null if there are none. */
  private static @Nullable Long findPercentile(List<Long> values, int percent) {
    return values.isEmpty() ? null : values.get((values.size() * percent + 99) / 100 - 1);
  }
}
