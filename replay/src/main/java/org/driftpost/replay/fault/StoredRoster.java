package org.driftpost.replay.fault;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.contact.GroupSnapshot;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** Reads a group from its creator's disk, which unlike the API tells a removal from an absence. */
final class StoredRoster {
  private final @Nullable GroupSnapshot group;

  StoredRoster(GroupModel model) {
    Contact contact = model.creator.findGroup(model);
    ChannelStore store =
        new ChannelStore(model.creator.device.openDiskImage(), createUnusedCarrier());
    group = contact == null ? null : GroupSnapshot.read(store, contact.id());
  }

  /** Returns the facts on the device's disk. */
  static List<Fact> listFacts(Device device) {
    List<Fact> facts = new ArrayList<>();
    new ChannelStore(device.openDiskImage(), createUnusedCarrier())
        .forEach(
            RecordType.FACT,
            (input, recordId) ->
                facts.add(Fact.decodeStored(input.position(input.position() + 1))));
    return facts;
  }

  private static Carrier createUnusedCarrier() {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          throw new UnsupportedOperationException("loading called " + method.getName());
        };
    Class<?>[] types = {Carrier.class};
    return (Carrier) Proxy.newProxyInstance(Carrier.class.getClassLoader(), types, handler);
  }

  /** Returns the group's facts on the device's disk. */
  List<Fact> listGroupFacts(Device device) {
    return listFacts(device).stream()
        .filter(fact -> group != null && fact.getLog().equals(group.logId()))
        .toList();
  }

  boolean isCaughtUp() {
    return group != null && !group.isCatchingUp();
  }

  /** Returns whether the group's log states the membership that {@code change} has. */
  boolean holdsEntry(GroupModel.Entry change) {
    return group != null
        && group.presenceByName().entrySet().stream()
            .filter(member -> Phone.getBaseName(member.getKey()).equals(change.owner))
            .anyMatch(member -> member.getValue() == change.member);
  }
}
