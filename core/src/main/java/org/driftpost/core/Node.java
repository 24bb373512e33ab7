package org.driftpost.core;

import org.driftpost.core.channel.Messenger;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * One Driftpost device. It performs no I/O of its own, starts no thread, and has no timers outside
 * encounters. Not thread-safe: the host serializes all calls on it and on its encounters.
 */
public final class Node implements AutoCloseable {
  /** Creates a node with a new identity in empty storage. */
  public static Node create(Platform platform, Role role, long storageBytes, NetworkFile network) {
    throw new UnsupportedOperationException();
  }

  /** Opens an existing node. Empty storage is an error, never a new identity. */
  public static Node open(Platform platform) {
    throw new UnsupportedOperationException();
  }

  /** Returns the owner's contacts and messages. Call it anew for each operation. */
  public Messenger getMessenger() {
    throw new UnsupportedOperationException();
  }

  public void setPosition(Position position) {
    throw new UnsupportedOperationException();
  }

  public void setTrip(int zone, long untilSeconds) {
    throw new UnsupportedOperationException();
  }

  /** Accepts the current wall clock as correct, on the owner's word. */
  public void confirmWallClock() {
    throw new UnsupportedOperationException();
  }

  /** Tells the node that its storage is an old copy. Call it right after {@link #open}. */
  public void handleRestore() {
    throw new UnsupportedOperationException();
  }

  public NetworkFile getNetwork() {
    throw new UnsupportedOperationException();
  }

  /** Installs a newer file of the same network, which then spreads through encounters. */
  public void updateNetwork(NetworkFile update) {
    throw new UnsupportedOperationException();
  }

  /** Returns a fresh discovery beacon, which looks random without the network key. */
  public byte[] createBeacon() {
    throw new UnsupportedOperationException();
  }

  /** Starts an encounter with a peer known to be in range; null at the encounter limit. */
  public @Nullable Encounter startEncounter(LinkProperties properties) {
    throw new UnsupportedOperationException();
  }

  /**
   * Handles a frame from a peer that has no open encounter. Returns a new encounter if the frame is
   * a beacon or a handshake of this network, and the encounter limit allows one.
   */
  public @Nullable Encounter acceptEncounter(LinkProperties properties, byte[] frame, int length) {
    throw new UnsupportedOperationException();
  }

  public NodeStatus getStatus() {
    throw new UnsupportedOperationException();
  }

  public Counters getCounters() {
    throw new UnsupportedOperationException();
  }

  /** Receives one carried envelope. */
  public interface EnvelopeVisitor {
    void visitEnvelope(long address, int destinationZone, int count);
  }

  /** Visits every carried envelope, for checkers and reports. */
  public void forEachEnvelope(EnvelopeVisitor visitor) {
    throw new UnsupportedOperationException();
  }

  /** Closes the encounters and commits what is staged. */
  @Override
  public void close() {
    throw new UnsupportedOperationException();
  }
}
