package org.driftpost.core.channel.contact;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.protocol.Answer;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.protocol.Item;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Receipts;
import org.driftpost.core.channel.protocol.Traffic;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.model.Durations;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/**
 * Sends each notice of its sources to every incarnation of a device, until that confirms it.
 *
 * <p>Release 0.5.0 acknowledges a notice that it discards. So a recipient also acknowledges the
 * complement of the short ID, as a confirmation, and a notice without one is due again a day later.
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

  /**
   * What one incarnation of a device has answered.
   *
   * @param acknowledgedIds the unconfirmed notices that it has acknowledged
   * @param updatedSeconds when it last answered one
   */
  private record Answers(
      int recordId,
      long peerIncarnation,
      List<Long> confirmedIds,
      List<Long> acknowledgedIds,
      long updatedSeconds) {
    boolean contains(long noticeId) {
      return confirmedIds.contains(noticeId) || acknowledgedIds.contains(noticeId);
    }
  }

  private final ChannelStore store;
  private final Changes changes;
  private final NodeClock clock;
  private final Receipts receipts;
  private final List<Source> sources = new ArrayList<>(2);
  private final Map<Long, Answers> answersByDeviceId = new TreeMap<>();
  private long checkedSeconds;

  StateNotices(ChannelStore store, Changes changes, NodeClock clock, Receipts receipts) {
    this.store = store;
    this.changes = changes;
    this.clock = clock;
    this.receipts = receipts;
    store.forEach(RecordType.NOTICE_RECEIPTS, this::decode);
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
    byte[] body = findBody(device, itemId);
    return body == null ? null : createItem(body);
  }

  @Override
  public Packet createPacket(Device device, Item item, long sealedSeconds) {
    return Packet.createNotice(
        Objects.requireNonNull(findBody(device, item.id()), "not due"), sealedSeconds);
  }

  @Override
  public boolean handleAnswer(Device device, int shortId, Answer answer, long incarnation) {
    for (long noticeId : listIds(device)) {
      boolean isConfirmation = shortId == ~(int) noticeId;
      if (!isConfirmation && shortId != (int) noticeId) {
        continue;
      }
      Answers answers = getAnswers(device);
      boolean isKnown =
          isConfirmation ? answers.confirmedIds().contains(noticeId) : answers.contains(noticeId);
      if (incarnation == device.getPeerIncarnation() && !isKnown) {
        recordAnswer(device, noticeId, isConfirmation);
      }
      return true;
    }
    return false;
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
        receipts.requestAcknowledgment(device, ~(int) packet.getId());
        return Outcome.APPLIED;
      }
    }
    return null;
  }

  void recordPossession(Device device, byte[] body) {
    recordAnswer(device, Packet.computeNoticeId(body), true);
  }

  /** Makes the notices due again whose confirmation has not followed their acknowledgment. */
  void repeatUnconfirmed() {
    long nowSeconds = clock.getNowSeconds();
    // A corrected clock leaves either time in the future.
    if (Math.abs(nowSeconds - checkedSeconds) < Durations.HOUR_SECONDS) {
      return;
    }
    checkedSeconds = nowSeconds;
    answersByDeviceId.replaceAll(
        (deviceId, answers) -> {
          if (answers.acknowledgedIds().isEmpty()
              || Math.abs(nowSeconds - answers.updatedSeconds()) < Epochs.EPOCH_SECONDS) {
            return answers;
          }
          // The record stays, since a start runs this method again.
          changes.markDevice(deviceId);
          return new Answers(
              answers.recordId(), answers.peerIncarnation(), answers.confirmedIds(), List.of(), 0);
        });
  }

  /** On a full store the answer stays in memory, so that a restart only repeats the notice. */
  private void recordAnswer(Device device, long noticeId, boolean isConfirmation) {
    Answers previous = getAnswers(device);
    List<Long> confirmedIds = new ArrayList<>();
    List<Long> acknowledgedIds = new ArrayList<>();
    for (long id : listIds(device)) {
      if (previous.confirmedIds().contains(id) || (id == noticeId && isConfirmation)) {
        confirmedIds.add(id);
      } else if (previous.acknowledgedIds().contains(id) || id == noticeId) {
        acknowledgedIds.add(id);
      }
    }
    long incarnation = device.getPeerIncarnation();
    long nowSeconds = clock.getNowSeconds();
    byte[] record =
        Fields.encode(
            output -> {
              output.put((byte) VERSION).putLong(device.getId()).putLong(incarnation);
              Ids.encode(output, confirmedIds);
              Ids.encode(output, acknowledgedIds);
              output.putInt((int) nowSeconds);
            });
    store.reserveSpace(0);
    int recordId = store.records.tryPut(previous.recordId(), RecordType.NOTICE_RECEIPTS, record);
    answersByDeviceId.put(
        device.getId(),
        new Answers(recordId, incarnation, confirmedIds, acknowledgedIds, nowSeconds));
    changes.markDevice(device.getId());
  }

  private void decode(ByteBuffer input, int recordId) {
    Fields.getVersion(input, VERSION);
    answersByDeviceId.put(
        input.getLong(),
        new Answers(
            recordId,
            input.getLong(),
            Ids.decode(input),
            input.hasRemaining() ? Ids.decode(input) : List.of(),
            input.hasRemaining() ? Fields.getSeconds(input) : 0));
  }

  /** Returns those of the device's present incarnation. */
  private Answers getAnswers(Device device) {
    Answers known = answersByDeviceId.get(device.getId());
    long incarnation = device.getPeerIncarnation();
    return known != null && known.peerIncarnation() == incarnation
        ? known
        : new Answers(known == null ? -1 : known.recordId(), incarnation, List.of(), List.of(), 0);
  }

  private List<Long> listIds(Device device) {
    return listAll(device).stream().map(Packet::computeNoticeId).collect(Collectors.toList());
  }

  private List<byte[]> listAll(Device device) {
    List<byte[]> bodies = new ArrayList<>(0);
    sources.forEach(source -> source.collectNotices(device, bodies));
    return bodies;
  }

  private List<byte[]> listDue(Device device) {
    List<byte[]> bodies = listAll(device);
    bodies.removeIf(body -> getAnswers(device).contains(Packet.computeNoticeId(body)));
    return bodies;
  }

  private byte @Nullable [] findBody(Device device, long noticeId) {
    for (byte[] body : listDue(device)) {
      if (Packet.computeNoticeId(body) == noticeId) {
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
