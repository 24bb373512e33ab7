package org.driftpost.core.channel;

import com.carrotsearch.hppc.LongArrayList;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.time.NodeClock;

/** The end-to-end layer, as the node and its encounters see it. Not thread-safe. */
public final class Endpoint {
  private final Components components;
  private final Messenger messenger;

  /** Loads the channels, inbox and outbox; stages a new identity if {@code create} is set. */
  public Endpoint(
      boolean create,
      NetworkFile network,
      RecordStore store,
      NodeClock clock,
      RandomSource random,
      NodeListener listener,
      Counters counters,
      Carrier carrier) {
    components =
        new Components(
            new Services(network, store, clock, random, listener, counters, carrier), create);
    messenger = new StoredMessenger(components);
  }

  public Messenger getMessenger() {
    return messenger;
  }

  /** Appends the addresses to test against one announcement, the likeliest first. */
  public void collectExpectedAddresses(Role announcer, LongArrayList addresses) {
    if (components.maintenance.finishRestore()) {
      components.addresses.collectExpected(announcer, addresses);
    }
  }

  /** Appends the further addresses that are worth a test because {@code address} matched. */
  public void collectFollowingAddresses(long address, LongArrayList addresses) {
    components.addresses.collectFollowing(address, addresses);
  }

  /** Stages the delivery of an envelope, and returns whether it was authentic and stored. */
  public boolean acceptEnvelope(byte[] buffer, int offset) {
    return components.maintenance.finishRestore()
        && components.receiver.acceptEnvelope(buffer, offset);
  }

  /** Stages that another device took or fetched this node's envelope at {@code address}. */
  public void handleEnvelopeSent(long address) {
    components.outbox.markSent(address);
  }

  /** Stages a receipt: a valid vaccine matched this node's envelope at {@code address}. */
  public void handleVaccine(long address) {
    components.outbox.handleVaccine(address);
  }

  /** Stages new envelopes for all unacknowledged messages and handshakes, after an erasure. */
  public void resealPending() {
    for (Channel channel : components.channels.getAll()) {
      channel.pendingMessages.forEach(entry -> entry.chainId = 0);
      channel.handshakes.forEach(handshake -> handshake.dueSeconds = 0);
      channel.resendDueSeconds = 0;
    }
    components.channels.setNextDueSeconds(0);
    runDueTasks();
  }

  /** The salts are secret to the link and the round; the peer passes them swapped. */
  public DirectExchange startDirectExchange(byte[] ownSalt, byte[] peerSalt) {
    return new DirectSession(components, ownSalt, peerSalt);
  }

  /**
   * Stages what is due: receipts, re-sends, zone updates and expiry. Cheap if nothing is. Once a
   * day it erases old keys, which commits.
   */
  public void runDueTasks() {
    if (components.maintenance.finishRestore()) {
      components.maintenance.runDailyTasks();
      components.scheduler.runDueTasks();
      components.addresses.checkRanking();
    }
  }

  /** Stages the recovery from an old or damaged disk. */
  public void handleRestore() {
    components.maintenance.handleRestore();
  }

  public int getChannelCount() {
    return components.channels.getAll().size();
  }

  /**
   * Returns a number that changes when a handshake adds keys. An announcement that was tested
   * before the change may hold further envelopes for this node.
   */
  public int getKeyVersion() {
    return components.channels.getKeyVersion();
  }
}
