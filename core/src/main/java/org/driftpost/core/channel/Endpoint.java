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
  /** Loads the channels, inbox and outbox; stages a new identity if {@code create} is set. */
  public Endpoint(
      boolean create,
      NetworkFile network,
      RecordStore store,
      NodeClock clock,
      RandomSource random,
      NodeListener listener,
      Counters counters,
      Carrier carrier) {}

  public Messenger getMessenger() {
    throw new UnsupportedOperationException();
  }

  /** Appends the addresses to test against one announcement, the likeliest first. */
  public void collectExpectedAddresses(Role announcer, LongArrayList addresses) {
    throw new UnsupportedOperationException();
  }

  /** Appends the further addresses that are worth a test because {@code address} matched. */
  public void collectFollowingAddresses(long address, LongArrayList addresses) {
    throw new UnsupportedOperationException();
  }

  /** Stages the delivery of an envelope, and returns whether it was authentic and stored. */
  public boolean acceptEnvelope(byte[] buffer, int offset) {
    throw new UnsupportedOperationException();
  }

  /** Stages that another device took or fetched this node's envelope at {@code address}. */
  public void handleEnvelopeSent(long address) {
    throw new UnsupportedOperationException();
  }

  /** The salts are secret to the link and the round; the peer passes them swapped. */
  public DirectExchange startDirectExchange(byte[] ownSalt, byte[] peerSalt) {
    throw new UnsupportedOperationException();
  }

  /** Stages what is due: receipts, re-sends, zone updates, expiry, key erasure. Cheap if none. */
  public void runDueTasks() {
    throw new UnsupportedOperationException();
  }

  /** Stages the recovery from an old or damaged disk. */
  public void handleRestore() {
    throw new UnsupportedOperationException();
  }

  public int getChannelCount() {
    throw new UnsupportedOperationException();
  }
}
