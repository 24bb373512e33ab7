package org.driftpost.replay.fault;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.contact.GroupSnapshot;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.RosterChange;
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

  /**
   * Returns the phones with a fact that the creator lacks and that ends the membership of {@code
   * owner}. Empty if the facts of all {@code phones} together do not end it.
   */
  List<Phone> listHoldersOfUnreturnedEnd(Phone creator, String owner, List<Phone> phones) {
    if (group == null) {
      return List.of();
    }
    FactLog known = FactLog.createEmpty(group.logId()).merge(listGroupFacts(creator.device));
    List<Long> subjects = creator.listContacts(owner).stream().map(Contact::id).toList();
    long incarnation = creator.device.readIncarnation();
    // The creator repeats an addition since its restore over any earlier end.
    Predicate<FactLog> hasMember =
        log ->
            log.getMembers().stream()
                .filter(member -> subjects.contains(member.getSubject()))
                .anyMatch(
                    member ->
                        member.isPresent()
                            || RosterChange.isAddedSinceRestore(member, incarnation));
    List<Phone> holders = new ArrayList<>();
    FactLog union = known;
    for (Phone phone : phones) {
      List<Fact> facts = listGroupFacts(phone.device);
      union = union.merge(facts);
      if (!hasMember.test(known.merge(facts))) {
        holders.add(phone);
      }
    }
    return hasMember.test(known) && !hasMember.test(union) ? holders : List.of();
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
