package org.driftpost.core.channel.contact;

import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.device.KeyPolicy;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.protocol.Connections;
import org.driftpost.core.channel.protocol.Reconcilable;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;

/** Loads the contacts, groups and facts, and wires the classes of this package. */
public final class ContactBook {
  private final Changes changes;
  private final long ownId;
  private final ContactStore contacts;
  private final GroupStore groups;
  private final FactStore facts;
  private final MemberContacts memberContacts;
  private final StoredDirectory directory;
  private final KeyRules keyRules;
  private final Traffic traffic;
  private final Reconcilable reconciler;
  private final ContactCommands commands;

  public ContactBook(
      ChannelStore store,
      Changes changes,
      Identity identity,
      NodeClock clock,
      RandomSource random,
      Devices devices,
      Invitations invitations,
      Connections connections,
      ZoneResolver zones) {
    this.changes = changes;
    ownId = Device.computeId(identity.getPublicKey());
    contacts = new ContactStore(store, changes, this::markContact);
    groups = new GroupStore(store, this::markGroup);
    facts = new FactStore(store, this::markFacts);
    PeerLogStore peers = new PeerLogStore(store);
    DeviceRules rules = new DeviceRules(facts.getIndex(), contacts, ownId);
    GroupSigner signer = new GroupSigner(identity, clock, zones, devices, rules);
    ContactBinder binder = new ContactBinder(store, changes, invitations, rules);
    FactSender sender = new FactSender(identity, groups, peers, rules);
    HeaderReceiver headers = new HeaderReceiver(random, groups, signer);
    FactReceiver receiver =
        new FactReceiver(
            store, changes, facts, peers, new EarlyNotices(store), headers, sender, signer);
    memberContacts = new MemberContacts(store, random, groups, binder, signer);
    GroupReconciler groupReconciler =
        new GroupReconciler(store, changes, groups, facts, peers, signer, memberContacts);
    directory = new StoredDirectory(groups, binder, signer, receiver);
    keyRules = new KeyRules(identity, devices, groups, binder, rules);
    traffic = new FactTraffic(sender, receiver);
    reconciler =
        new ContactReconciler(changes, contacts, groups, binder, receiver, groupReconciler);
    commands =
        new ContactCommands(
            connections,
            new GroupCommands(store, random, groups, signer, groupReconciler, directory),
            directory);
  }

  public Directory getDirectory() {
    return directory;
  }

  public Traffic getTraffic() {
    return traffic;
  }

  public Reconcilable getReconcilable() {
    return reconciler;
  }

  public ContactCommands getCommands() {
    return commands;
  }

  /** {@code missingCounter} returns how many messages of a conversation have not arrived. */
  public ContactViews createViews(LongUnaryOperator missingCounter) {
    return new ContactViews(memberContacts, missingCounter);
  }

  public KeyPolicy getKeyPolicy(long deviceId) {
    return keyRules.getPolicy(deviceId);
  }

  /** Returns whether the device is that of the contact to which health reports go. */
  public boolean isOperator(long deviceId) {
    ContactRecord operator = contacts.findByName(NetworkFile.OPERATOR_CONTACT);
    return operator != null && operator.deviceId == deviceId;
  }

  private void markContact(ContactRecord contact, Set<Long> deviceIds) {
    getDependents().markContact(contact, deviceIds);
  }

  private void markGroup(GroupRecord group) {
    getDependents().markGroup(group);
  }

  private void markFacts(List<Fact> added) {
    getDependents().markFacts(added);
  }

  private Dependents getDependents() {
    return new Dependents(changes, facts.getIndex(), contacts, groups, ownId);
  }
}
