package org.driftpost.core.channel.state;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.predicates.IntPredicate;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.channel.wire.AddressSpace;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.channel.wire.Zones;

/** What the two ends of a channel know of each other's packed {@link Zones}. */
public final class ZoneState {
  private static final int MAX_FORMER_COUNT = 3;

  /** How long a contact that confirms no change is assumed to use a former zone. */
  private static final int UNCONFIRMED_EPOCHS = 7;

  public int peer = Zones.UNKNOWN;

  /** When the contact sealed the packet that {@link #peer} came from. */
  public long peerSeconds;

  /** The zones of this node that the contact knows, or is being told. */
  public int announced = Zones.UNKNOWN;

  public long updateDueSeconds = Epochs.NEVER;
  public int updateCount;

  /** For each zone that this node has left, the last address space that the contact may use. */
  int[] formerSpaces = Packet.NO_IDS;

  /** Replaces {@link #announced} in {@code epoch}, and keeps the zones that it loses as former. */
  public void announceZones(int ownZones, int epoch) {
    if (ownZones != announced) {
      IntArrayList spaces = IntArrayList.from(formerSpaces);
      spaces.add(
          AddressSpace.pack(epoch + UNCONFIRMED_EPOCHS, Zones.getTrip(announced)),
          AddressSpace.pack(epoch + UNCONFIRMED_EPOCHS, Zones.getHome(announced)));
      spaces.removeAll((IntPredicate) space -> Zones.covers(ownZones, AddressSpace.getZone(space)));
      formerSpaces =
          Arrays.copyOfRange(
              spaces.buffer, Math.max(0, spaces.size() - MAX_FORMER_COUNT), spaces.size());
      announced = ownZones;
    }
  }

  /** Records that the contact knew {@link #announced} in {@code epoch}. */
  public void confirmZones(int epoch) {
    updateDueSeconds = Epochs.NEVER;
    for (int index = 0; index < formerSpaces.length; index++) {
      formerSpaces[index] =
          Math.min(
              formerSpaces[index],
              AddressSpace.pack(epoch, AddressSpace.getZone(formerSpaces[index])));
    }
  }

  public boolean isUpdatePending() {
    return updateDueSeconds != Epochs.NEVER;
  }

  void forgetPeer() {
    peer = Zones.UNKNOWN;
    peerSeconds = 0;
    updateDueSeconds = Epochs.NEVER;
  }

  void encode(ByteBuffer output) {
    output
        .putInt(peer)
        .putInt((int) peerSeconds)
        .putInt(announced)
        .putInt((int) updateDueSeconds)
        .put((byte) updateCount);
  }

  void decode(ByteBuffer input) {
    peer = input.getInt();
    peerSeconds = Fields.getSeconds(input);
    announced = input.getInt();
    updateDueSeconds = Fields.getSeconds(input);
    updateCount = input.get();
  }

  /** Sets the zones that a new device of the contact is told. */
  public void startWithZones(int ownZones) {
    announced = ownZones;
  }

  /** Ignores zones without a home. Returns whether {@link #peer} changed. */
  public boolean setPeerZones(int zones) {
    boolean changed = Zones.getHome(zones) != Zones.NONE && zones != peer;
    peer = changed ? zones : peer;
    return changed;
  }

  public boolean acceptPeerZones(int zones, long sealedSeconds) {
    peerSeconds = sealedSeconds;
    return setPeerZones(zones);
  }

  public void startUpdate(long dueSeconds) {
    updateCount = 0;
    updateDueSeconds = dueSeconds;
  }

  public void countUpdate(long nextDueSeconds) {
    updateCount++;
    updateDueSeconds = nextDueSeconds;
  }

  public void scheduleUpdate(long dueSeconds) {
    updateDueSeconds = dueSeconds;
  }

  public void ignorePacketsBefore(long sealedSeconds) {
    peerSeconds = sealedSeconds;
  }
}
