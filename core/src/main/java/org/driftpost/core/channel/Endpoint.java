package org.driftpost.core.channel;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.contact.ContactBook;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Channel;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.device.Handshaker;
import org.driftpost.core.channel.device.Invitations;
import org.driftpost.core.channel.device.KeyUpdater;
import org.driftpost.core.channel.device.PendingInvitation;
import org.driftpost.core.channel.device.Timeouts;
import org.driftpost.core.channel.device.ZoneResolver;
import org.driftpost.core.channel.direct.DirectDelivery;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.channel.grant.GrantForwarder;
import org.driftpost.core.channel.grant.GrantReceiver;
import org.driftpost.core.channel.list.ListPublisher;
import org.driftpost.core.channel.list.Lists;
import org.driftpost.core.channel.list.Subscriptions;
import org.driftpost.core.channel.mailbox.ListMessages;
import org.driftpost.core.channel.mailbox.Mailbox;
import org.driftpost.core.channel.messenger.Reconciler;
import org.driftpost.core.channel.messenger.Retention;
import org.driftpost.core.channel.messenger.StoredMessenger;
import org.driftpost.core.channel.protocol.BundleSealer;
import org.driftpost.core.channel.protocol.Connections;
import org.driftpost.core.channel.protocol.ContactSearch;
import org.driftpost.core.channel.protocol.Dispatcher;
import org.driftpost.core.channel.protocol.HandshakeHandler;
import org.driftpost.core.channel.protocol.HolderKeys;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.ItemSender;
import org.driftpost.core.channel.protocol.Maintenance;
import org.driftpost.core.channel.protocol.MarkerSender;
import org.driftpost.core.channel.protocol.PacketBuilder;
import org.driftpost.core.channel.protocol.Receipts;
import org.driftpost.core.channel.protocol.Receiver;
import org.driftpost.core.channel.protocol.Reconcilable;
import org.driftpost.core.channel.protocol.ResetHandler;
import org.driftpost.core.channel.protocol.Scheduler;
import org.driftpost.core.channel.protocol.Sealer;
import org.driftpost.core.channel.protocol.Traffics;
import org.driftpost.core.channel.protocol.Transmissions;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.protocol.UnsentResets;
import org.driftpost.core.channel.protocol.WorkBudget;
import org.driftpost.core.channel.protocol.ZoneUpdater;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.Suspensions;
import org.driftpost.core.channel.wire.DirectSlots;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;

/** The end-to-end layer, as the node and its encounters see it. Not thread-safe. */
public final class Endpoint {

  // Tests read the fields without a modifier.
  Channels channels;
  AddressTable addresses;
  ZoneResolver zones;
  PacketBuilder packets;
  Receiver receiver;
  Dispatcher dispatcher;
  Directory directory;
  private final AddressingPolicy policy;
  private final WorkBudget budget = new WorkBudget();
  private final Suspensions suspensions;
  private ContactBook contacts;
  private UnsentResets unsentResets;
  private Maintenance maintenance;
  private MarkerSender markers;
  private Lists lists;
  private Reconciler reconciler;
  private DirectDelivery direct;
  private StoredMessenger messenger;

  /** Loads the devices, contacts and messages; stages a new identity if {@code create} is set. */
  public Endpoint(
      boolean create,
      NetworkFile network,
      RecordStore records,
      NodeClock clock,
      RandomSource random,
      NodeListener listener,
      Counters counters,
      Carrier carrier) {
    ChannelStore store = new ChannelStore(records, carrier);
    Changes changes = new Changes(random, listener);
    policy = AddressingPolicy.create(network);
    suspensions = new Suspensions(records);
    channels = new Channels(store, changes, suspensions);
    Identity identity = new Identity(store, create, () -> channels.recoverPrivateKey(random));
    zones = new ZoneResolver(policy, network.getZoneMap(), carrier, this::isOperator);
    Timeouts timeouts = new Timeouts(policy, clock, random, zones);
    Handshaker handshaker = new Handshaker(channels, identity, clock, random, zones);
    Devices devices = new Devices(channels, identity, random, zones, handshaker);
    Invitations invitations =
        new Invitations(
            channels,
            identity,
            clock,
            random,
            zones,
            carrier,
            store,
            devices,
            handshaker,
            Invitation.computeNetworkId(network));

    Traffics traffics = new Traffics(suspensions);
    Receipts receipts = new Receipts(clock, store, channels, timeouts, traffics);
    KeyUpdater keyUpdater = new KeyUpdater(handshaker, channels, identity, clock, random);
    packets = new PacketBuilder(clock, zones, keyUpdater, receipts, network.getTextCodec());
    Sealer sealer = new Sealer(store, channels, clock, random, zones, carrier);
    Transmissions transmissions = new Transmissions(store, channels, carrier, clock);
    BundleSealer bundles =
        new BundleSealer(policy, sealer, packets, transmissions, listener, counters);
    ItemSender sender =
        new ItemSender(
            channels,
            clock,
            store,
            zones,
            bundles,
            transmissions,
            traffics,
            timeouts,
            changes,
            budget);
    dispatcher =
        new Dispatcher(store, channels, clock, carrier, traffics, transmissions, receipts, sender);
    unsentResets = new UnsentResets(channels, carrier, clock);
    Transmitter transmitter =
        new Transmitter(
            random,
            policy,
            receipts,
            clock,
            sealer,
            packets,
            unsentResets,
            zones,
            carrier,
            counters);
    ResetHandler resets = new ResetHandler(handshaker, transmitter, receipts, channels, clock);
    HolderKeys holderKeys =
        new HolderKeys(carrier, identity, clock, invitations, transmitter, dispatcher);
    HandshakeHandler handshakes =
        new HandshakeHandler(
            handshaker, invitations, transmitter, receipts, resets, holderKeys, identity, clock);
    Connections connections =
        new Connections(
            resets,
            dispatcher,
            carrier,
            store,
            channels,
            devices,
            handshaker,
            handshakes,
            identity,
            clock,
            zones);
    ContactSearch search =
        new ContactSearch(
            carrier, store, traffics, transmitter, dispatcher, timeouts, zones, clock);
    ZoneUpdater zoneUpdater =
        new ZoneUpdater(transmitter, search, receipts, channels, timeouts, zones, clock);
    addresses = new AddressTable(clock, random, policy, zones, channels);
    receiver =
        new Receiver(
            handshakes,
            traffics,
            transmitter,
            receipts,
            handshaker,
            store,
            channels,
            clock,
            carrier,
            addresses,
            dispatcher,
            zoneUpdater,
            keyUpdater,
            connections);
    Scheduler scheduler =
        new Scheduler(
            store,
            holderKeys,
            channels,
            clock,
            zones,
            sender,
            search,
            transmitter,
            handshaker,
            policy,
            receipts,
            dispatcher,
            connections,
            zoneUpdater,
            timeouts,
            budget);
    maintenance =
        new Maintenance(
            receipts,
            transmissions,
            store,
            channels,
            identity,
            clock,
            handshaker,
            invitations,
            dispatcher);
    markers = new MarkerSender(policy, store, sealer, transmissions, channels, clock, zones);

    contacts =
        new ContactBook(
            store,
            changes,
            identity,
            clock,
            random,
            devices,
            invitations,
            connections,
            receipts,
            zones,
            carrier,
            network);
    directory = contacts.getDirectory();
    Mailbox mailbox =
        new Mailbox(
            store,
            clock,
            random,
            carrier,
            listener,
            identity,
            changes,
            devices,
            receipts,
            directory,
            this::isCovered);
    ListMessages messages = mailbox.getListMessages();
    ListPublisher publisher =
        new ListPublisher(
            sealer,
            network.getTextCodec(),
            store,
            clock,
            zones,
            random,
            carrier,
            markers,
            timeouts,
            changes,
            devices,
            directory,
            messages,
            transmissions,
            listener);
    Subscriptions subscriptions =
        new Subscriptions(channels, clock, store, receipts, directory, messages);
    lists =
        new Lists(
            store,
            carrier,
            clock,
            publisher,
            subscriptions,
            changes,
            suspensions,
            devices,
            directory,
            messages);
    GrantForwarder grantForwarder = new GrantForwarder(store, changes, devices, directory, network);
    GrantReceiver grantReceiver =
        new GrantReceiver(store, changes, identity, devices, directory, carrier);
    // A group's facts and its key precede its messages.
    contacts.listTraffic().forEach(traffics::add);
    traffics.add(lists);
    mailbox.listTraffic().forEach(traffics::add);
    traffics.add(grantForwarder);
    traffics.add(grantReceiver);
    List<Reconcilable> parts =
        Arrays.asList(
            contacts.getReconcilable(),
            mailbox,
            lists,
            grantForwarder,
            grantReceiver,
            new Retention(maintenance, devices, contacts, mailbox));
    reconciler =
        new Reconciler(
            store,
            identity,
            clock,
            dispatcher,
            devices,
            unsentResets,
            transmissions,
            random,
            changes,
            suspensions,
            connections,
            scheduler,
            maintenance,
            parts,
            contacts::getKeyPolicy);
    direct =
        new DirectDelivery(
            store,
            channels,
            clock,
            addresses,
            dispatcher,
            zones,
            receipts,
            handshakes,
            traffics,
            carrier,
            receiver,
            packets,
            random,
            lists::listOwners);
    messenger =
        new StoredMessenger(
            store,
            clock,
            identity,
            changes,
            suspensions,
            reconciler,
            directory,
            contacts.getCommands(),
            contacts.getCommands().groupCommands(),
            contacts.getStaff(),
            grantForwarder,
            contacts.createViews(mailbox.getConversations()::countMissing),
            mailbox,
            lists);

    receipts.loadRecent();
    for (Channel channel : channels.getListening()) {
      transmitter.reloadUnsentHandshakes(channel);
    }
    // The time of the last packet to each device is not stored, and may be this second.
    devices.list().forEach(device -> device.markSealed(clock.getNowSeconds()));
  }

  private boolean isOperator(Channel channel) {
    Device device = channel.findDevice();
    return device != null && contacts.isOperator(device.getId());
  }

  private boolean isCovered(Item message, Device member) {
    return lists.isCovered(message, member);
  }

  /** Leaves large tasks to further calls, which {@link #hasRemainingWork} asks for. */
  public void enableWorkLimit() {
    budget.enableLimit();
    addresses.enableBackgroundWork();
  }

  /** Returns whether {@link #runBackgroundStep} and {@link #runDueTasks} are due again. */
  public boolean hasRemainingWork() {
    return budget.isExhausted()
        || (reconciler.isReady() && (addresses.hasBackgroundWork() || reconciler.isErasing()));
  }

  /** Returns false while the first lookup of an encounter would take much of the remaining work. */
  public boolean isReadyForEncounters() {
    return !reconciler.isReady() || !addresses.isIncomplete();
  }

  /** Does a part of the work that no encounter or command should wait for. */
  public void runBackgroundStep() {
    if (reconciler.isReady() && addresses.hasBackgroundWork()) {
      // It decides which channels are open.
      reconciler.runDeferredTasks();
      addresses.runBackgroundStep();
    } else if (reconciler.isErasing()) {
      reconciler.continueErasure();
    }
  }

  public Messenger getMessenger() {
    return messenger;
  }

  /** Appends the addresses to test against one announcement, the likeliest first. */
  public void collectExpectedAddresses(Role announcer, LongArrayList expected) {
    reconciler.runDeferredTasks();
    if (reconciler.isReady()) {
      addresses.collectExpected(announcer, expected);
    }
  }

  /**
   * Appends the expected addresses of {@code carried}: all, or those that are new since the last
   * call.
   */
  public void collectCarriedAddresses(
      boolean isFullScan, AddressTable.Carried carried, LongArrayList expected) {
    reconciler.runDeferredTasks();
    if (reconciler.isReady()) {
      addresses.collectCarried(isFullScan, carried, expected);
    }
  }

  /** Appends the further addresses that are worth a test because {@code address} matched. */
  public void collectFollowingAddresses(long address, LongArrayList following) {
    addresses.collectFollowing(address, following);
  }

  /** Stages the delivery of an envelope, and returns whether it was authentic and stored. */
  public boolean acceptEnvelope(byte[] buffer, int offset) {
    reconciler.runDeferredTasks();
    boolean isAccepted = reconciler.isReady() && receiver.acceptEnvelope(buffer, offset);
    if (isAccepted) {
      reconciler.applyChanges();
    }
    return isAccepted;
  }

  /**
   * Returns the index of the first of {@code candidates}, from {@code start}, at which {@link
   * #acceptEnvelope} may accept an envelope, or else the length. An accepted one may add addresses.
   */
  public int findFirstExpected(long[] candidates, int start) {
    reconciler.runDeferredTasks();
    return reconciler.isReady()
        ? addresses.findFirstCandidate(candidates, start)
        : candidates.length;
  }

  /** Stages that a copy of this node's envelope at {@code address} leaves, or may have left. */
  public void handleEnvelopeSent(long address) {
    dispatcher.handleEnvelopeSent(address);
    lists.handleEnvelopeSent(address);
    unsentResets.handleEnvelopeSent(address);
  }

  /** Stages a receipt: a valid vaccine matched this node's envelope at {@code address}. */
  public void handleVaccine(long address) {
    dispatcher.handleVaccine(address);
  }

  /** Stages new envelopes for all unacknowledged messages and handshakes, after an erasure. */
  public void resealPending() {
    reconciler.runDeferredTasks();
    maintenance.handleErasure();
    lists.handleErasure();
    runDueTasks();
  }

  /**
   * The salts are secret to the link and the round; the peer passes them swapped. The link's rate
   * selects the number and size of the padded slots.
   */
  public DirectExchange startDirectExchange(byte[] ownSalt, byte[] peerSalt, LinkProperties link) {
    unsentResets.handleEncounter();
    DirectSlots slots =
        policy.padsDirectDelivery()
            ? DirectSlots.createPadded(link)
            : DirectSlots.createUnpadded(link);
    return new DirectExchange(direct, reconciler, slots, ownSalt, peerSalt);
  }

  /**
   * Stages what is due: receipts, re-sends, zone updates and expiry. Cheap if nothing is. Once a
   * day it erases old keys, which commits.
   */
  public void runDueTasks() {
    reconciler.runDueTasks();
    addresses.checkRanking();
  }

  /**
   * Applies what is pending, then reconciles every contact, group and device again. Returns whether
   * that second pass changed nothing, as it must unless a change was left unmarked.
   */
  public boolean checkReconciled() {
    return reconciler.checkReconciled();
  }

  /** Stages what a change of the clock has made due. It adds no envelope. */
  public void runDeferredTasks() {
    reconciler.runDeferredTasks();
  }

  /** Stages the count markers that are due. Call it when a peer is about to take envelopes. */
  public void sendDueMarkers() {
    if (reconciler.isReady()) {
      markers.sendDueMarkers();
      lists.sendDueMarkers();
    }
  }

  /** Erases and commits what an interrupted deletion has left on disk. Cheap if there is none. */
  public void resumeDeletion() {
    reconciler.resumeDeletion();
  }

  /** Returns the names of the contacts and groups whose tasks a bug has failed. */
  public List<String> listSuspendedNames() {
    return suspensions.listIds().stream()
        .flatMap(id -> listConversations(id).stream())
        .map(directory::getName)
        .distinct()
        .collect(Collectors.toList());
  }

  /** Returns the conversation that a suspension of {@code id} affects most, if there is one. */
  private List<Long> listConversations(long id) {
    Channel channel = channels.find(id);
    if (channel instanceof PendingInvitation invitation) {
      return Collections.singletonList(invitation.getContactId());
    }
    List<Long> ids =
        channel == null
            ? Collections.singletonList(id)
            : directory.listConversations(channel.getSender().getId());
    return ids.subList(0, Math.min(1, ids.size()));
  }

  /**
   * Frees the contacts and messages, so that the heap need not hold those of the replacement beside
   * them. Afterwards the endpoint can only be passed to {@link #copySuspensions}.
   */
  @SuppressWarnings("NullAway") // Closed encounters and a gateway may still refer to the endpoint.
  public void releaseMemory() {
    channels = null;
    addresses = null;
    zones = null;
    packets = null;
    receiver = null;
    dispatcher = null;
    directory = null;
    contacts = null;
    unsentResets = null;
    maintenance = null;
    markers = null;
    lists = null;
    reconciler = null;
    direct = null;
    messenger = null;
  }

  /** Keeps the suspensions of the endpoint that this one replaces after a reload. */
  public void copySuspensions(Endpoint previous) {
    suspensions.copyFrom(previous.suspensions);
  }

  public void resumeSuspended() {
    List<Long> ids = suspensions.listIds();
    suspensions.clear();
    ids.stream().map(channels::find).filter(Objects::nonNull).forEach(channels::markRekeyed);
    if (!ids.isEmpty()) {
      reconciler.markAll();
    }
  }

  /** Starts the recovery from an old or damaged disk. Commits only if the disk has free space. */
  public void handleRestore() {
    reconciler.handleRestore();
  }

  /**
   * Returns a number that changes when a handshake adds keys, or a background step addresses. An
   * announcement that was tested before the change may hold further envelopes for this node.
   */
  public int getKeyVersion() {
    return channels.getKeyVersion() + addresses.getBackgroundStepCount();
  }
}
