package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.driftpost.core.channel.direct.DirectLists;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupProgress;
import org.driftpost.core.channel.state.OutboxEntry;

/** Selects what a list's owner and a member exchange when they meet. */
public record ListDelivery(ChannelContext context, GroupSender sender, GroupNotices notices)
    implements ChannelService, DirectLists {
  @Override
  public List<Channel> listOwners() {
    List<Channel> owners = new ArrayList<>(0);
    for (Channel channel : groups().getAll()) {
      Group list = channel.getGroup();
      Channel owner = list.announceOnly && list.isActive() ? channels().find(list.ownerId) : null;
      if (owner != null && channel.isOpen() && !owners.contains(owner)) {
        owners.add(owner);
      }
    }
    return owners;
  }

  @Override
  public List<OutboxEntry> createCopies(Channel contact) {
    List<OutboxEntry> copies = new ArrayList<>(0);
    for (Channel channel : groups().getAll()) {
      int index =
          channel.isTeam() || channel.pendingMessages.isEmpty()
              ? -1
              : channel.getGroup().findIndex(contact.id);
      for (int i = 0; index >= 0 && i < channel.pendingMessages.size(); i++) {
        OutboxEntry entry = channel.pendingMessages.get(i);
        if (lacksMessage(entry, index) && !entry.getProgress().copies.containsKey(contact.id)) {
          copies.add(GroupSender.createCopy(entry, index, contact));
        }
      }
    }
    return copies;
  }

  @Override
  public boolean isDue(OutboxEntry copy) {
    OutboxEntry entry = Objects.requireNonNull(copy.parent);
    return lacksMessage(entry, entry.channel.getGroup().findIndex(copy.channel.id));
  }

  private boolean lacksMessage(OutboxEntry entry, int index) {
    Group list = entry.channel.getGroup();
    GroupProgress progress = entry.getProgress();
    return entry.isPending(clock().getWallSeconds())
        && progress.isRecipient(index)
        && progress.isOutstanding(index)
        && entry.channel.isOpen()
        && !list.isCatchingUp()
        && sender.canSendTo(list, list.members.get(index))
        && notices.findRecipient(entry.channel, list.members.get(index)) != null;
  }
}
