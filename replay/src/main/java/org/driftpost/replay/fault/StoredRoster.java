package org.driftpost.replay.fault;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Objects;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Group;
import org.driftpost.core.channel.state.GroupMember;
import org.driftpost.core.channel.state.Groups;
import org.driftpost.core.platform.NodeListener;
import org.jspecify.annotations.Nullable;

/** Reads a group from its creator's disk, which unlike the API tells a removal from an absence. */
final class StoredRoster {
  private final Channels channels;
  private final @Nullable Group group;

  StoredRoster(GroupModel model) {
    Contact contact = model.creator.findGroup(model);
    ChannelStore store =
        new ChannelStore(model.creator.device.openDiskImage(), createUnusedCarrier());
    channels = new Channels(store, () -> 0, NodeListener.NONE);
    group =
        new Groups(store, channels)
            .getAll().stream()
                .filter(channel -> contact != null && channel.id == contact.id())
                .map(Channel::getGroup)
                .findFirst()
                .orElse(null);
  }

  private static Carrier createUnusedCarrier() {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          throw new UnsupportedOperationException("loading called " + method.getName());
        };
    Class<?>[] types = {Carrier.class};
    return (Carrier) Proxy.newProxyInstance(Carrier.class.getClassLoader(), types, handler);
  }

  boolean isCaughtUp() {
    return group != null && !group.isCatchingUp();
  }

  /** Returns whether an entry, signed in a team, states the membership that {@code change} has. */
  boolean holdsEntry(GroupModel.Entry change) {
    return group != null
        && group.members.stream()
            .filter(member -> group.announceOnly || member.getEntry() != null)
            .anyMatch(
                member -> member.isCurrent() == change.member && isOwner(member, change.owner));
  }

  private boolean isOwner(GroupMember member, String owner) {
    Channel contact = channels.find(member.contactId);
    return contact != null && Objects.equals(Phone.getBaseName(contact.name), owner);
  }
}
