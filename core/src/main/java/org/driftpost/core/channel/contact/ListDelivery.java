package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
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
      Group list = channel.getGroup();
      if (list.announceOnly
          && !channel.pendingMessages.isEmpty()
          && channel.isOpen()
          && !list.isCatchingUp()) {
        addCopies(channel, contact, copies);
      }
    }
    return copies;
  }

  private void addCopies(Channel channel, Channel contact, List<OutboxEntry> copies) {
    Group list = channel.getGroup();
    int index = list.findIndex(contact.id);
    if (index < 0
        || !sender.canSendTo(list, list.members.get(index))
        || notices.findRecipient(channel, list.members.get(index)) == null) {
      return;
    }
    for (OutboxEntry entry : channel.pendingMessages) {
      GroupProgress progress = entry.getProgress();
      if (entry.isPending(clock().getWallSeconds())
          && progress.isRecipient(index)
          && progress.isOutstanding(index)
          && !progress.copies.containsKey(contact.id)) {
        copies.add(GroupSender.createCopy(entry, index, contact));
      }
    }
  }
}
