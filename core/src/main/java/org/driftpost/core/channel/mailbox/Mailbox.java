package org.driftpost.core.channel.mailbox;

import java.util.Arrays;
import java.util.List;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.protocol.Receipts;
import org.driftpost.core.channel.protocol.Reconcilable;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** Loads and connects the parts that store, send and receive messages, and runs their tasks. */
public final class Mailbox implements Reconcilable {
  private final NodeClock clock;
  private final Changes changes;
  private final Directory directory;
  private final MailboxState state;
  private final Cursors cursors;
  private final HoldCommands holdCommands;
  private final GroupOrders orders;
  private final Drafts drafts;
  private final Inbox inbox;
  private final Outbox outbox;
  private final HeldMessages held;
  private final MessageReceiver receiver;
  private final Composer composer;
  private final AttemptDates attemptDates;
  private final Conversations conversations;
  private final MessageCommands commands;
  private final AlarmCommands alarms;
  private final AlarmForwarder alarmForwarder;
  private final RejoinResender rejoinResender;
  private final DepartureNotices departureNotices;
  private final ListMessages listMessages;
  private final List<Traffic> traffic;

  /** {@code coverage} is first called after the constructor has returned. */
  public Mailbox(
      ChannelStore store,
      NodeClock clock,
      RandomSource random,
      Carrier carrier,
      NodeListener listener,
      Identity identity,
      Changes changes,
      Devices devices,
      Receipts receipts,
      Directory directory,
      ListMessages.Coverage coverage) {
    this.clock = clock;
    this.changes = changes;
    this.directory = directory;
    state = new MailboxState(store);
    cursors = new Cursors(store, state);
    orders = new GroupOrders(store, random);
    drafts = new Drafts(store, identity, changes, directory);
    Gaps gaps = new Gaps(store, devices, directory);
    inbox = new Inbox(store, clock, identity, changes, directory, state, cursors, gaps);
    outbox = new Outbox(store, clock, identity, changes, directory, state, cursors);
    holdCommands = new HoldCommands(store, cursors, inbox, outbox);
    held = new HeldMessages(store, identity);
    receiver =
        new MessageReceiver(
            store, clock, changes, listener, devices, receipts, directory, state, inbox, held);
    composer =
        new Composer(
            store, clock, random, identity, changes, directory, state, orders, outbox, inbox);
    attemptDates = new AttemptDates(store, clock, outbox, composer);
    MessageViews views =
        new MessageViews(store, clock, carrier, directory, state, gaps, inbox, outbox, composer);
    conversations =
        new Conversations(clock, changes, directory, inbox, outbox, gaps, drafts, views);
    commands =
        new MessageCommands(
            store, changes, directory, state, inbox, outbox, gaps, drafts, composer, views);
    alarms = new AlarmCommands(clock, directory, state, inbox, outbox, views);
    alarmForwarder = new AlarmForwarder(store, clock, directory, state, outbox, composer);
    rejoinResender = new RejoinResender(clock, directory, outbox, composer, alarmForwarder);
    departureNotices = new DepartureNotices(changes, directory, state);
    Routes routes = new Routes(directory);
    listMessages = new ListMessages(store, clock, directory, routes, outbox, orders, receiver);
    MessageTraffic messages =
        new MessageTraffic(
            store, clock, changes, directory, routes, outbox, inbox, receiver, coverage);
    traffic =
        Arrays.asList(
            messages,
            new AlarmAcknowledgments(
                store, clock, changes, directory, routes, outbox, inbox, messages),
            departureNotices,
            new Voids(changes, directory, routes, outbox),
            new LossQueries(clock, changes, receipts, routes, outbox, inbox));
  }

  /** Returns the sources of messages, and of the notices about them. */
  public List<Traffic> listTraffic() {
    return traffic;
  }

  public MessageCommands getCommands() {
    return commands;
  }

  public AlarmCommands getAlarms() {
    return alarms;
  }

  public Conversations getConversations() {
    return conversations;
  }

  public HoldCommands getHoldCommands() {
    return holdCommands;
  }

  public Cursors getCursors() {
    return cursors;
  }

  public Drafts getDrafts() {
    return drafts;
  }

  public ListMessages getListMessages() {
    return listMessages;
  }

  /** Returns whether a message is listed in the conversation. */
  public boolean hasMessages(long conversationId) {
    return inbox.hasMessages(conversationId) || outbox.hasMessages(conversationId);
  }

  @Override
  public void markAll() {
    outbox.handleClockCorrection();
    held.listDeviceIds().forEach(changes::markDevice);
  }

  @Override
  public void reconcileContact(long contactId) {
    inbox.handleConversationChanged(contactId);
    reconcileConversation(directory.resolveAlias(contactId));
  }

  @Override
  public void reconcileGroup(long groupId) {
    reconcileConversation(groupId);
    rejoinResender.reconcileGroup(groupId);
    if (!directory.contains(groupId)) {
      orders.remove(groupId);
    }
  }

  private void reconcileConversation(long id) {
    composer.followRoute(id);
    alarmForwarder.markDue();
    if (directory.isRemoved(id)) {
      drafts.deleteDraft(id);
    }
  }

  @Override
  public void reconcileDevice(long deviceId) {
    receiver.releaseHeld(deviceId);
    alarmForwarder.markDue();
  }

  @Override
  public byte @Nullable [] findLastNotice(long deviceId) {
    return departureNotices.findNotice(deviceId);
  }

  @Override
  public void handleRestoreRequest() {
    inbox.handleRestore();
    held.handleRestore();
    composer.handleRestore();
  }

  @Override
  public void handleRestore() {
    handleRestoreRequest();
    state.handleRestore(clock.getNowSeconds());
    orders.handleRestore(clock.getNowSeconds());
  }

  @Override
  public void runDueTasks() {
    outbox.saveUnsaved();
    attemptDates.runDueTasks();
    alarmForwarder.runDueTasks();
    if (state.updateConfirmedDate(clock)) {
      changes.markAllConversations();
    }
  }

  @Override
  public void runDailyTasks() {
    removeOldMessages();
    held.listDeviceIds().forEach(receiver::removeExpiredHeld);
    held.listDeviceIds().forEach(changes::markDevice);
  }

  /** Stages the removal of the messages past the retention. It may commit. */
  public void removeOldMessages() {
    inbox.removeOld();
    outbox.removeOld();
  }
}
