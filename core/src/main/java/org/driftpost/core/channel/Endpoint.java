package org.driftpost.core.channel;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.channel.address.AddressTable;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.contact.ContactDevices;
import org.driftpost.core.channel.contact.ContactManager;
import org.driftpost.core.channel.contact.ContactMerger;
import org.driftpost.core.channel.contact.ContactViews;
import org.driftpost.core.channel.contact.Conversations;
import org.driftpost.core.channel.contact.GroupManager;
import org.driftpost.core.channel.contact.GroupMessageMigration;
import org.driftpost.core.channel.contact.GroupNotices;
import org.driftpost.core.channel.contact.GroupSender;
import org.driftpost.core.channel.contact.HeldPackets;
import org.driftpost.core.channel.contact.ListDelivery;
import org.driftpost.core.channel.contact.ListOwner;
import org.driftpost.core.channel.contact.ListSender;
import org.driftpost.core.channel.contact.ListSubscriber;
import org.driftpost.core.channel.contact.MessageRouter;
import org.driftpost.core.channel.contact.PairHandshakes;
import org.driftpost.core.channel.contact.Reconnections;
import org.driftpost.core.channel.contact.ReferralNotices;
import org.driftpost.core.channel.contact.Referrals;
import org.driftpost.core.channel.contact.SentMessageViews;
import org.driftpost.core.channel.contact.SentReports;
import org.driftpost.core.channel.contact.StoredMessenger;
import org.driftpost.core.channel.contact.TeamContacts;
import org.driftpost.core.channel.contact.TeamRosters;
import org.driftpost.core.channel.contact.TeamSync;
import org.driftpost.core.channel.direct.DirectDelivery;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.channel.mailbox.Drafts;
import org.driftpost.core.channel.mailbox.Inbox;
import org.driftpost.core.channel.mailbox.Outbox;
import org.driftpost.core.channel.mailbox.Receipts;
import org.driftpost.core.channel.mailbox.Timeouts;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ContactSearch;
import org.driftpost.core.channel.protocol.HandshakeHandler;
import org.driftpost.core.channel.protocol.Handshaker;
import org.driftpost.core.channel.protocol.KeyUpdater;
import org.driftpost.core.channel.protocol.LossCheck;
import org.driftpost.core.channel.protocol.Maintenance;
import org.driftpost.core.channel.protocol.MarkerSender;
import org.driftpost.core.channel.protocol.MessageComposer;
import org.driftpost.core.channel.protocol.MessageHandler;
import org.driftpost.core.channel.protocol.PacketBuilder;
import org.driftpost.core.channel.protocol.Receiver;
import org.driftpost.core.channel.protocol.ResetHandler;
import org.driftpost.core.channel.protocol.Scheduler;
import org.driftpost.core.channel.protocol.Transmitter;
import org.driftpost.core.channel.protocol.UnsentResets;
import org.driftpost.core.channel.protocol.ZoneUpdater;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Groups;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.channel.state.ZoneResolver;
import org.driftpost.core.channel.wire.DirectSlots;
import org.driftpost.core.channel.wire.Epochs;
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
  private static final int MAX_RECEIVING_ZONES = 4;

  final Channels channels;
  final PacketBuilder packets;
  private final ChannelContext context;
  private final Outbox outbox;
  final AddressTable addresses;
  final Receiver receiver;
  private final DirectDelivery direct;
  private final UnsentResets unsentResets;
  private final Scheduler scheduler;
  private final Transmitter transmitter;
  private final Maintenance maintenance;
  private final MessageComposer composer;

  private final GroupManager groups;
  private final MarkerSender markers;
  private final LossCheck losses;
  private final ReferralNotices referralNotices;
  private final GroupMessageMigration groupMigration;
  private final Messenger messenger;

  /** Loads the channels, inbox and outbox; stages a new identity if {@code create} is set. */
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
    AddressingPolicy policy = AddressingPolicy.create(network);
    ZoneResolver zones = new ZoneResolver(policy, network.getZoneMap(), carrier);
    Timeouts timeouts = new Timeouts(policy, clock, random, zones);

    channels = new Channels(store, random, listener);
    Identity identity = new Identity(store, random, create, channels);
    Groups groupChannels = new Groups(store, channels);
    Inbox inbox = new Inbox(store, clock, identity, channels);
    outbox = new Outbox(store, clock, carrier, identity, channels, groupChannels);
    Drafts drafts = new Drafts(store, identity, channels);
    Receipts receipts = new Receipts(store, channels, timeouts);
    context =
        new ChannelContext(
            store,
            clock,
            random,
            listener,
            counters,
            carrier,
            policy,
            zones,
            timeouts,
            identity,
            channels,
            groupChannels,
            inbox,
            outbox,
            drafts,
            receipts);

    groupMigration = new GroupMessageMigration(context);
    Handshaker handshaker = new Handshaker(context);
    KeyUpdater keyUpdater = new KeyUpdater(context, handshaker);
    packets = new PacketBuilder(context, keyUpdater);
    unsentResets = new UnsentResets(context);
    transmitter = new Transmitter(context, packets, unsentResets);
    transmitter.reloadEnvelopes();
    // The time of each channel's last packet is not stored, and may be this second.
    channels.getAll().forEach(channel -> channel.markSealed(clock.getNowSeconds()));
    channels.getRemoved().forEach(channel -> channel.markSealed(clock.getNowSeconds()));
    ZoneUpdater zoneUpdater =
        new ZoneUpdater(context, transmitter, new ContactSearch(context, transmitter));

    addresses = new AddressTable(clock, random, policy, zones, channels);
    MessageHandler messages = new MessageHandler(context, transmitter);
    losses = new LossCheck(context, transmitter);
    ResetHandler resets = new ResetHandler(context, handshaker, transmitter, losses);
    HandshakeHandler handshakes = new HandshakeHandler(context, handshaker, transmitter, resets);

    scheduler = new Scheduler(context, transmitter, handshaker, zoneUpdater);
    maintenance = new Maintenance(context, handshaker, scheduler);
    composer = new MessageComposer(context, transmitter);

    referralNotices = new ReferralNotices(context, transmitter);
    ContactMerger merger = new ContactMerger(context, transmitter);
    ContactDevices devices = new ContactDevices(context, referralNotices, merger, losses);
    PairHandshakes pairs = new PairHandshakes(context, handshaker, handshakes, devices);
    ContactManager contacts =
        new ContactManager(
            context,
            handshaker,
            resets,
            scheduler,
            composer,
            network,
            devices,
            pairs,
            new SentReports(context, composer));
    maintenance.setMergeResumer(contacts::resumeMerges);
    Referrals referrals = new Referrals(context, devices, pairs);
    GroupNotices notices = new GroupNotices(context, transmitter);
    TeamRosters rosters = new TeamRosters(context, devices);
    TeamSync teams = new TeamSync(context, referrals, rosters, notices);
    ListOwner listOwner = new ListOwner(context, notices);
    ListSubscriber subscriber = new ListSubscriber(context, referrals, notices, messages);
    ListSender lists = new ListSender(context, transmitter, listOwner);
    markers = new MarkerSender(context, transmitter);
    HeldPackets held = new HeldPackets(context);
    MessageRouter router =
        new MessageRouter(
            context, messages, held, referrals, teams, listOwner, subscriber, notices, losses);
    Reconnections reconnections =
        new Reconnections(context, handshakes, contacts, devices, merger, pairs);
    Receiver.Handlers handlers = new Receiver.Handlers(router, reconnections, subscriber, pairs);
    receiver = new Receiver(context, addresses, zoneUpdater, keyUpdater, handlers);
    GroupSender sender = new GroupSender(context, transmitter, lists, notices);
    direct =
        new DirectDelivery(
            context,
            addresses,
            receiver,
            handshakes,
            packets,
            new ListDelivery(context, sender, notices));
    sender.reserveRecipientIndexes();
    TeamContacts teamContacts = new TeamContacts(context, referrals, devices, pairs, contacts);
    groups =
        new GroupManager(
            context,
            composer,
            contacts,
            pairs,
            rosters,
            teamContacts,
            teams,
            listOwner,
            subscriber,
            notices,
            sender,
            router);
    ContactViews views = new ContactViews(context);
    SentMessageViews sentViews = new SentMessageViews(context, composer, sender);
    messenger =
        new StoredMessenger(
            context,
            maintenance,
            contacts,
            composer,
            groups,
            views,
            sentViews,
            new Conversations(context, views, sentViews));
  }

  public Messenger getMessenger() {
    return messenger;
  }

  /** Appends the addresses to test against one announcement, the likeliest first. */
  public void collectExpectedAddresses(Role announcer, LongArrayList expected) {
    maintenance.runDeferredTasks();
    if (maintenance.isReady()) {
      addresses.collectExpected(announcer, expected);
    }
  }

  /** Appends the zones that contacts may still address to this node, the likeliest first. */
  public void collectReceivingZones(IntArrayList receivingZones) {
    addresses.collectZones(MAX_RECEIVING_ZONES, receivingZones);
  }

  /** Appends the expected addresses of announcement lists, which must never be requested. */
  public void collectListAddresses(LongArrayList expected) {
    addresses.collectListed(expected);
  }

  /**
   * Appends the addresses that are tested only against this node's copies: those that are new since
   * the last call, or all of them.
   */
  public void collectLocalAddresses(boolean includesCollected, LongArrayList expected) {
    if (maintenance.isReady()) {
      addresses.collectLocal(includesCollected, expected);
    }
  }

  /** Appends the further addresses that are worth a test because {@code address} matched. */
  public void collectFollowingAddresses(long address, LongArrayList following) {
    addresses.collectFollowing(address, following);
  }

  /** Stages the delivery of an envelope, and returns whether it was authentic and stored. */
  public boolean acceptEnvelope(byte[] buffer, int offset) {
    maintenance.runDeferredTasks();
    return maintenance.isReady() && receiver.acceptEnvelope(buffer, offset);
  }

  /** Stages that a copy of this node's envelope at {@code address} leaves, or may have left. */
  public void handleEnvelopeSent(long address) {
    outbox.handleEnvelopeSent(address);
    transmitter.handleEnvelopeSent(address);
    unsentResets.handleEnvelopeSent(address);
  }

  /** Stages a receipt: a valid vaccine matched this node's envelope at {@code address}. */
  public void handleVaccine(long address) {
    outbox.handleVaccine(address);
  }

  /** Stages new envelopes for all unacknowledged messages and handshakes, after an erasure. */
  public void resealPending() {
    for (Channel channel : channels.getAll()) {
      outbox.withdrawEnvelopes(channel);
      markers.forgetMarkers(channel);
      if (!channel.session.handshakes.isEmpty() || channel.zones.isUpdatePending()) {
        channel.session.scheduleHandshakes(0);
        channel.zones.setFirstSearchErased(channel.zones.searchCount == 1);
        channel.zones.scheduleUpdate(channel.zones.isUpdatePending() ? 0 : Epochs.NEVER);
        context.store().commitIfStagingIsFull();
        if (context.store().reserveSpace(0)) {
          channels.save(channel);
        }
      }
    }
    // The erasure may have taken the only copies of their receipts and vaccines.
    context.inbox().selectUnexpired().forEach(context.receipts()::requestAcknowledgment);
    channels.setNextDueSeconds(0);
    context.groups().requestScan();
    runDueTasks();
  }

  /**
   * The salts are secret to the link and the round; the peer passes them swapped. The link's rate
   * selects the number and size of the padded slots.
   */
  public DirectExchange startDirectExchange(byte[] ownSalt, byte[] peerSalt, LinkProperties link) {
    unsentResets.handleEncounter();
    DirectSlots slots =
        context.policy().padsDirectDelivery()
            ? DirectSlots.createPadded(link)
            : DirectSlots.createUnpadded(link);
    return new DirectExchange(direct, maintenance, slots, ownSalt, peerSalt);
  }

  /**
   * Stages what is due: receipts, re-sends, zone updates and expiry. Cheap if nothing is. Once a
   * day it erases old keys, which commits.
   */
  public void runDueTasks() {
    resumeDeletion();
    maintenance.runDeferredTasks();
    if (maintenance.isReady()) {
      groupMigration.runDueTasks();
      maintenance.runDailyTasks();
      groups.runDueTasks();
      for (OutboxEntry entry : outbox.takeDueCancellations()) {
        context.store().commitIfStagingIsFull();
        channels.runIsolated(
            entry.channel,
            () -> {
              composer.sendCancellation(entry);
              groups.handleWithdrawal(entry);
            });
      }
      referralNotices.runDueTasks();
      losses.runDueTasks();
      unsentResets.runDueTasks();
      scheduler.runDueTasks();
      addresses.checkRanking();
    }
  }

  /** Stages the count markers that are due. Call it when a peer is about to take envelopes. */
  public void sendDueMarkers() {
    if (maintenance.isReady()) {
      markers.sendDueMarkers();
    }
  }

  /** Erases and commits what an interrupted deletion has left on disk. Cheap if there is none. */
  public void resumeDeletion() {
    maintenance.resumeDeletion();
  }

  /** Returns the names of the contacts and groups whose tasks a bug has failed. */
  public List<String> listSuspendedNames() {
    return channels.getSuspended().stream()
        .map(channel -> channel.name)
        .collect(Collectors.toList());
  }

  /** Keeps the suspensions of the endpoint that this one replaces after a reload. */
  public void copySuspensions(Endpoint previous) {
    channels.copySuspensions(previous.channels);
  }

  public void resumeSuspended() {
    channels.resumeSuspended();
  }

  /** Starts the recovery from an old or damaged disk. Commits only if the disk has free space. */
  public void handleRestore() {
    maintenance.handleRestore();
  }

  /**
   * Returns a number that changes when a handshake adds keys. An announcement that was tested
   * before the change may hold further envelopes for this node.
   */
  public int getKeyVersion() {
    return channels.keyVersion;
  }
}
