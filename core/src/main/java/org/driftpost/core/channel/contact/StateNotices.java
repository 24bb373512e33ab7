package org.driftpost.core.channel.contact;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.protocol.Answer;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/**
 * Sends each notice of its sources to every incarnation of a device, until that acknowledges it.
 */
final class StateNotices implements Traffic {
  /** State that other devices must have a copy of. */
  interface Source {
    /** Appends the bodies of all notices that the device should have. It changes nothing. */
    void collectNotices(Device device, List<byte[]> bodies);

    boolean handlesCode(int code);

    /** Returns the kind of the notices whose code it handles. */
    default Item.Kind getItemKind() {
      return Item.Kind.EXCLUSION;
    }

    /** Stages the notice, and changes nothing before it has read all of {@code body}. */
    void applyNotice(Device device, byte[] body, Arrival arrival);
  }

  private static final int VERSION = 1;

  /** The most by which one notice makes a source's record grow. */
  private static final int MAX_ADDED_BYTES = 512;

  private record Receipts(int recordId, long peerIncarnation, List<Long> noticeIds) {}

  private final ChannelStore store;
  private final Changes changes;
  private final List<Source> sources = new ArrayList<>(2);

  /** By device ID. Never iterated. */
  private final Map<Long, Receipts> receipts = new HashMap<>(0);

  StateNotices(ChannelStore store, Changes changes) {
    this.store = store;
    this.changes = changes;
    store.forEach(
        RecordType.NOTICE_RECEIPTS,
        (input, recordId) -> {
          Fields.getVersion(input, VERSION);
          receipts.put(input.getLong(), new Receipts(recordId, input.getLong(), Ids.decode(input)));
        });
  }

  void addSource(Source source) {
    sources.add(source);
  }

  @Override
  public void collectDue(Device device, List<Item> due) {
    listDue(device).forEach(body -> due.add(createItem(body)));
  }

  @Override
  public @Nullable Item findDue(Device device, long itemId) {
    byte[] body = findBody(device, id -> id == itemId);
    return body == null ? null : createItem(body);
  }

  @Override
  public Packet createPacket(Device device, Item item, long sealedSeconds) {
    return Packet.createNotice(
        Objects.requireNonNull(findBody(device, id -> id == item.id()), "not due"), sealedSeconds);
  }

  @Override
  public boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    byte[] body = findBody(device, id -> (int) id == shortId);
    if (body != null && incarnation == device.getPeerIncarnation()) {
      recordPossession(device, body);
    }
    return body != null;
  }

  @Override
  public @Nullable Outcome handlePacket(Device device, Packet packet, Arrival arrival) {
    for (Source source : sources) {
      if (source.handlesCode(packet.getNoticeCode())) {
        if (!store.reserveSpace(MAX_ADDED_BYTES)) {
          return Outcome.DEFERRED;
        }
        try {
          source.applyNotice(device, packet.body(), arrival);
        } catch (BufferUnderflowException malformed) {
          // Nothing has changed.
        }
        return Outcome.APPLIED;
      }
    }
    return null;
  }

  /** On a full store the receipt stays in memory, so that a restart only repeats the notice. */
  void recordPossession(Device device, byte[] body) {
    List<Long> noticeIds =
        listAll(device).stream().map(Packet::computeNoticeId).collect(Collectors.toList());
    List<Long> acknowledgedIds = listAcknowledgedIds(device);
    long addedId = Packet.computeNoticeId(body);
    noticeIds.removeIf(id -> id != addedId && !acknowledgedIds.contains(id));
    Receipts previous = receipts.get(device.getId());
    long incarnation = device.getPeerIncarnation();
    store.reserveSpace(0);
    int recordId =
        store.records.tryPut(
            previous == null ? -1 : previous.recordId(),
            RecordType.NOTICE_RECEIPTS,
            Fields.encode(output -> encode(output, device.getId(), incarnation, noticeIds)));
    receipts.put(device.getId(), new Receipts(recordId, incarnation, noticeIds));
    changes.markDevice(device.getId());
  }

  private static void encode(
      ByteBuffer output, long deviceId, long incarnation, List<Long> noticeIds) {
    Ids.encode(output.put((byte) VERSION).putLong(deviceId).putLong(incarnation), noticeIds);
  }

  private List<Long> listAcknowledgedIds(Device device) {
    Receipts known = receipts.get(device.getId());
    return known != null && known.peerIncarnation() == device.getPeerIncarnation()
        ? known.noticeIds()
        : List.of();
  }

  private List<byte[]> listAll(Device device) {
    List<byte[]> bodies = new ArrayList<>(0);
    sources.forEach(source -> source.collectNotices(device, bodies));
    return bodies;
  }

  private List<byte[]> listDue(Device device) {
    List<byte[]> bodies = listAll(device);
    bodies.removeIf(body -> listAcknowledgedIds(device).contains(Packet.computeNoticeId(body)));
    return bodies;
  }

  private byte @Nullable [] findBody(Device device, LongPredicate isId) {
    for (byte[] body : listDue(device)) {
      if (isId.test(Packet.computeNoticeId(body))) {
        return body;
      }
    }
    return null;
  }

  private Item createItem(byte[] body) {
    return Item.createNotice(
        body,
        sources.stream()
            .filter(source -> source.handlesCode(body[0]))
            .map(Source::getItemKind)
            .findFirst()
            .orElse(Item.Kind.EXCLUSION));
  }
}
