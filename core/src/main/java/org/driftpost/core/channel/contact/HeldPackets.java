package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.store.RecordType;

/**
 * Packets that have overtaken what makes them valid, such as their writer's roster entry. One is
 * neither shown nor acknowledged before that arrives, and is erased at its expiry.
 */
public final class HeldPackets implements ChannelService {
  private static final int VERSION = 1;

  /** More than the entries of one team. */
  private static final int MAX_CONTACT_COUNT = 320;

  private static final int MAX_COUNT = 4 * MAX_CONTACT_COUNT;

  private record Held(int recordId, long contactId, long deviceHash, Packet packet) {}

  private final ChannelContext context;
  private final List<Held> all = new ArrayList<>(0);

  public HeldPackets(ChannelContext context) {
    this.context = context;
    store().forEach(RecordType.HELD_PACKET, this::load);
  }

  @Override
  public ChannelContext context() {
    return context;
  }

  private void load(ByteBuffer input, int recordId) {
    Fields.getVersion(input, VERSION);
    long contactId = input.getLong();
    long deviceHash = input.getLong();
    Packet packet = Packet.decode(input, Fields.getSeconds(input));
    if (packet == null) {
      throw new MalformedDataException("the held packet of record " + recordId + " is malformed");
    }
    all.add(new Held(recordId, contactId, deviceHash, packet));
  }

  /** Stages the packet, and returns false if there is no space for it. */
  boolean add(Channel contact, Packet packet) {
    List<Held> earlier = new ArrayList<>(all);
    earlier.removeIf(held -> held.contactId() != contact.id);
    if (earlier.stream().anyMatch(held -> held.packet().messageId == packet.messageId)) {
      return true;
    }
    packet.hasExplicitId = true;
    int length = 1 + 8 + 8 + 4 + packet.getEncodedBytes();
    if (all.size() >= MAX_COUNT
        || earlier.size() >= MAX_CONTACT_COUNT
        || !store().reserveSpace(length)) {
      return false;
    }
    ByteBuffer output = ByteBuffer.allocate(length).put((byte) VERSION).putLong(contact.id);
    output.putLong(computeDeviceHash(contact)).putInt((int) packet.expirySeconds);
    packet.encode(output, packet.expirySeconds);
    int recordId = store().put(-1, RecordType.HELD_PACKET, output.array(), 0);
    all.add(new Held(recordId, contact.id, computeDeviceHash(contact), packet));
    return true;
  }

  /**
   * Offers each packet to {@code handler}. Removes those for which it returns true, those that have
   * expired, and those whose device is cut off. Returns whether it removed any.
   */
  boolean release(BiPredicate<Channel, Packet> handler) {
    int heldCount = all.size();
    for (Held held : new ArrayList<>(all)) {
      Channel contact = channels().find(held.contactId());
      if (contact == null
          || contact.removed
          || computeDeviceHash(contact) != held.deviceHash()
          || held.packet().expirySeconds <= clock().getConfirmedSeconds()
          || (contact.isOpen()
              && channels()
                  .callIsolated(contact, false, () -> handler.test(contact, held.packet())))) {
        store().records.remove(held.recordId());
        all.remove(held);
        identity().requestErasure();
      }
    }
    return all.size() < heldCount;
  }

  private static long computeDeviceHash(Channel contact) {
    byte[] key = contact.session.peerStaticKey;
    return key == null ? 0 : Fields.hash64(key);
  }
}
