package org.driftpost.core.channel.mailbox;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.contact.Directory.Admission;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.ReceivedRanges;
import org.driftpost.core.channel.mailbox.RecipientTable.Slot;
import org.driftpost.core.channel.protocol.Answer;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.MessageHeader;
import org.driftpost.core.channel.wire.OrderKeys;
import org.driftpost.core.channel.wire.Packet;
import org.jspecify.annotations.Nullable;

/**
 * Tells a recipient that a number belongs to a cancelled message, and so is no gap, or that the
 * message was sent after all. Each incarnation of the recipient gets the latest counter.
 */
record Voids(Changes changes, Directory directory, Routes routes, Outbox outbox)
    implements Traffic {
  private static final byte CODE = 0;

  private record Notice(OutboxEntry entry, Slot slot, byte[] body) {
    long getId() {
      return Packet.computeNoticeId(body);
    }
  }

  @Override
  public void collectDue(Device device, List<Item> due) {
    listDue(device).forEach(notice -> due.add(Item.createNotice(notice.body(), Item.Kind.NOTICE)));
  }

  @Override
  public @Nullable Item findDue(Device device, long itemId) {
    Notice notice = find(device, (int) itemId);
    return notice == null || notice.getId() != itemId
        ? null
        : Item.createNotice(notice.body(), Item.Kind.NOTICE);
  }

  @Override
  public Packet createPacket(Device device, Item item, long sealedSeconds) {
    Notice notice = Objects.requireNonNull(find(device, (int) item.id()));
    return Packet.createNotice(notice.body(), sealedSeconds);
  }

  @Override
  public boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    Notice notice = find(device, shortId);
    if (notice != null && notice.slot().incarnation() == incarnation) {
      notice.entry().getDeliveries().add(notice.slot(), Deliveries.VOID_ACKNOWLEDGED);
      outbox.saveProgress(notice.entry());
    }
    return notice != null;
  }

  @Override
  public @Nullable Outcome handlePacket(Device device, Packet packet, Arrival arrival) {
    if (packet.getNoticeCode() != CODE) {
      return null;
    }
    try {
      return apply(device, ByteBuffer.wrap(packet.body(), 1, packet.body().length - 1));
    } catch (BufferUnderflowException malformed) {
      return Outcome.REFUSED;
    }
  }

  private Outcome apply(Device author, ByteBuffer input) {
    long stream = Fields.getStream(input);
    int sequence = Fields.getVarint(input);
    int counter = Fields.getVarint(input);
    long orderSeconds = Fields.getSeconds(input);
    boolean isPrivate = !input.hasRemaining();
    Admission admission =
        isPrivate
            ? directory.admitPrivate(author.getId())
            : directory.admitGroup(author.getId(), input.getLong());
    if (admission.verdict() == Admission.Verdict.HOLD) {
      return Outcome.DEFERRED;
    }
    if (admission.verdict() == Admission.Verdict.REFUSE
        || sequence > MessageHeader.MAX_SEQUENCE
        || counter < 0) {
      return Outcome.REFUSED;
    }
    long groupId = isPrivate ? ReceivedRanges.PRIVATE : admission.conversationId();
    author.getReceivedRanges().applyVoid(groupId, stream, sequence, counter, orderSeconds);
    changes.markConversation(admission.conversationId());
    return Outcome.APPLIED;
  }

  private @Nullable Notice find(Device device, int shortId) {
    OutboxEntry entry = outbox.findByVoid(shortId);
    return entry != null && isOpen(entry.getConversationId(), device)
        ? findDue(entry, device)
        : null;
  }

  private List<Notice> listDue(Device device) {
    List<Notice> due = new ArrayList<>(0);
    for (long conversationId : directory.listConversations(device.getId())) {
      for (OutboxEntry entry : outbox.listVoided(conversationId)) {
        Notice notice = isOpen(conversationId, device) ? findDue(entry, device) : null;
        if (notice != null) {
          due.add(notice);
        }
      }
    }
    return due;
  }

  /** The gaps are the device's, so a removed contact's voids leave once it has another contact. */
  private boolean isOpen(long conversationId, Device device) {
    return routes.isOpen(conversationId)
        || (directory.getKind(conversationId) == Directory.Kind.PRIVATE
            && directory.admitPrivate(device.getId()).verdict() == Admission.Verdict.ACCEPT);
  }

  private @Nullable Notice findDue(OutboxEntry entry, Device device) {
    Slot slot = routes.findTarget(entry, device);
    int settled = Deliveries.ACKNOWLEDGED | Deliveries.VOID_ACKNOWLEDGED;
    return slot == null || entry.getDeliveries().has(slot, settled)
        ? null
        : new Notice(entry, slot, encode(entry, directory));
  }

  /** Returns the notice for the message's present counter. */
  static byte[] encode(OutboxEntry entry, Directory directory) {
    OutboxEntry.Header header = entry.getHeader();
    return Fields.encode(
        output -> {
          Fields.putStream(output.put(CODE), header.stream());
          Fields.putVarints(output, header.sequence(), entry.getVoidCounter());
          output.putInt((int) OrderKeys.getSeconds(header.orderKey()));
          if (entry.isToGroup()) {
            output.putLong(directory.getBindHash(header.conversationId()));
          }
        });
  }
}
