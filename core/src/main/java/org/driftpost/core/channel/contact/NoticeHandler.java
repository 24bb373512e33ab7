package org.driftpost.core.channel.contact;

import org.driftpost.core.channel.mailbox.Inbox;
import org.driftpost.core.channel.protocol.MessageHandler;
import org.driftpost.core.channel.protocol.PacketHandler;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.ReceiveChain;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;

/** Deduplicates and acknowledges a notice like a message, and applies it once. */
public final class NoticeHandler implements PacketHandler {
  /** A pending contact. */
  private static final int MAX_ADDED_BYTES = 1024;

  private final ChannelStore store;
  private final Counters counters;
  private final Inbox inbox;
  private final MessageHandler messages;
  private final Referrals referrals;
  private final GroupNoticeHandler groups;

  public NoticeHandler(
      ChannelStore store,
      Counters counters,
      Inbox inbox,
      MessageHandler messages,
      Referrals referrals,
      GroupNoticeHandler groups) {
    this.store = store;
    this.counters = counters;
    this.inbox = inbox;
    this.messages = messages;
    this.referrals = referrals;
    this.groups = groups;
  }

  @Override
  public Outcome handlePacket(ReceiveChain chain, Packet packet) {
    boolean isForGroup = GroupNotices.isGroupNotice(packet.body);
    boolean isNew = inbox.find(chain.channel, packet.messageId) == null;
    if (isNew
        && !store.reserveSpace(
            isForGroup ? GroupNoticeHandler.MAX_STAGED_BYTES : MAX_ADDED_BYTES)) {
      return Outcome.DEFERRED;
    }
    Outcome outcome = messages.handlePacket(chain, packet);
    if (isNew && outcome == Outcome.APPLIED) {
      boolean valid =
          isForGroup
              ? groups.applyNotice(chain.channel, packet)
              : referrals.applyNotice(chain.channel, packet.body);
      counters.add(Counter.PROTOCOL_ERRORS, valid ? 0 : 1);
    }
    return outcome;
  }
}
