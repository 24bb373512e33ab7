package org.driftpost.core.channel.mailbox;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.text.TextCodec;

/**
 * Messages that have overtaken what makes them valid, such as their author's {@code Bind}. One is
 * neither shown nor acknowledged before that arrives, and is erased at its expiry. The state word
 * is 1 if an earlier incarnation of this node could open it too.
 */
public final class HeldMessages {
  private static final int VERSION = 1;
  private static final int MAX_DEVICE_COUNT = 320;
  private static final int MAX_COUNT = 4 * MAX_DEVICE_COUNT;

  private record Held(int recordId, Packet packet) {}

  private final ChannelStore store;
  private final Identity identity;
  private final Map<Long, List<Held>> byDevice = new HashMap<>(0);
  private int count;

  HeldMessages(ChannelStore store, Identity identity) {
    this.store = store;
    this.identity = identity;
    store.forEach(RecordType.HELD_MESSAGE, this::load);
  }

  private void load(ByteBuffer input, int recordId) {
    Fields.getVersion(input, VERSION);
    long deviceId = input.getLong();
    Packet packet = Packet.decode(input, Fields.getSeconds(input), 0, TextCodec.BUILT_IN);
    if (packet == null || packet.message() == null) {
      throw new MalformedDataException("the held message of record " + recordId + " is malformed");
    }
    index(deviceId, new Held(recordId, packet));
  }

  /** Stages the message, and returns false if there is no space for it. */
  boolean tryAdd(long deviceId, Packet packet, boolean opensWithKeyFromBackup) {
    List<Held> earlier = byDevice.getOrDefault(deviceId, Collections.emptyList());
    long expirySeconds = packet.getMessage().expirySeconds();
    if (earlier.stream()
        .map(held -> held.packet().getMessage())
        .anyMatch(held -> held.id() == packet.getId() && held.expirySeconds() >= expirySeconds)) {
      return true;
    }
    Packet message =
        Packet.createMessage(packet.getMessage(), packet.body(), packet.sealedSeconds());
    long endSeconds = message.getEndSeconds();
    byte[] body =
        Fields.encode(
            output ->
                message.encode(
                    output.put((byte) VERSION).putLong(deviceId).putInt((int) endSeconds),
                    endSeconds,
                    0));
    if (count >= MAX_COUNT
        || earlier.size() >= MAX_DEVICE_COUNT
        || !store.reserveSpace(body.length)) {
      return false;
    }
    int recordId = store.put(-1, RecordType.HELD_MESSAGE, body, opensWithKeyFromBackup ? 1 : 0);
    index(deviceId, new Held(recordId, message));
    return true;
  }

  List<Long> listDeviceIds() {
    return byDevice.isEmpty() ? Collections.emptyList() : new ArrayList<>(byDevice.keySet());
  }

  /** Removes each message of the device for which {@code handler} returns true. */
  void release(long deviceId, BiPredicate<Packet, Boolean> handler) {
    List<Held> messages = byDevice.getOrDefault(deviceId, Collections.emptyList());
    for (Held held : new ArrayList<>(messages)) {
      if (handler.test(held.packet(), store.records.getState(held.recordId()) != 0)) {
        store.records.remove(held.recordId());
        identity.requestErasure();
        messages.remove(held);
        count--;
      }
    }
    if (messages.isEmpty()) {
      byDevice.remove(deviceId);
    }
  }

  void handleRestore() {
    byDevice
        .values()
        .forEach(messages -> messages.forEach(held -> store.records.setState(held.recordId(), 1)));
  }

  private void index(long deviceId, Held held) {
    byDevice.computeIfAbsent(deviceId, id -> new ArrayList<>()).add(held);
    count++;
  }
}
