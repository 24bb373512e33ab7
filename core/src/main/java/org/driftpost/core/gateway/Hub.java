package org.driftpost.core.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.gateway.Credentials.Member;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.jspecify.annotations.Nullable;

/** Passes packets, which it cannot read, from the gateways that dial it to their recipients. */
final class Hub {
  static final int MAX_PACKET_BYTES = SecureStream.MAX_FRAME_BYTES - 1 - Long.BYTES;

  /** Files are deleted at this interval, so that a busy queue reuses its last one. */
  private static final long SWEEP_MILLIS = 2000;

  private static final long IDLE_SWEEP_MILLIS = 600_000;

  /** Bounds the gateways that only the shared key admits. */
  static final int MAX_UNLISTED_COUNT = 1024;

  private final Gateway gateway;
  private final HubQueues queues;
  private final Map<Long, HubSession> sessionsById = new LinkedHashMap<>();

  /** With a shared key: the gateways that have connected since the start. */
  private final Map<Long, Member> unlistedMembers = new LinkedHashMap<>();

  /** By sender, the packets that have arrived while {@link #frozen}. */
  private final Map<Long, List<Runnable>> deferredAppends = new TreeMap<>();

  private boolean frozen;
  private long sweepMillis;
  private long deliveredCount;
  private long droppedCount;

  Hub(Gateway gateway, HubQueues queues) {
    this.gateway = gateway;
    this.queues = queues;
    sweepMillis = gateway.getNowMillis() + IDLE_SWEEP_MILLIS;
  }

  /** Replaces an earlier connection of the gateway, which has usually broken in silence. */
  Session startSession(GatewayConnection connection) {
    Member member = connection.getMember();
    HubSession previous = sessionsById.get(member.getId());
    if (previous != null
        && previous.connection.getPeerInstanceId() != connection.getPeerInstanceId()) {
      // After a restart nobody reads this. A gateway that does shares its code with another.
      previous.connection.failWithNotice(Frame.REPLACED, GatewayConnection.Failure.DUPLICATE);
    } else if (previous != null) {
      previous.connection.fail(GatewayConnection.Failure.DUPLICATE);
    }
    HubSession session = new HubSession(connection, member.getId());
    if (gateway.credentials.usesSharedKey()) {
      introduceMember(member, session);
    }
    sessionsById.put(member.getId(), session);
    return session;
  }

  private void introduceMember(Member member, HubSession session) {
    Member known = unlistedMembers.remove(member.getId());
    session.newMemberIds.addAll(unlistedMembers.keySet());
    if (unlistedMembers.size() == MAX_UNLISTED_COUNT) {
      unlistedMembers.remove(unlistedMembers.keySet().iterator().next());
    }
    unlistedMembers.put(member.getId(), member);
    if (known == null || known.zone() != member.zone()) {
      sessionsById.values().forEach(other -> other.newMemberIds.add(member.getId()));
    }
  }

  /** See {@link Gateway#setHubFrozen}. */
  void setFrozen(boolean newFrozen) {
    frozen = newFrozen;
    deferredAppends.values().forEach(appends -> appends.forEach(Runnable::run));
    deferredAppends.clear();
  }

  /** Returns the next deadline. */
  long runTimers(long nowMillis) {
    if (nowMillis >= sweepMillis) {
      queues.deleteUnusedSegments();
      sweepMillis = nowMillis + IDLE_SWEEP_MILLIS;
    }
    return sweepMillis;
  }

  void close() {
    queues.deleteUnusedSegments();
  }

  void addGauges(Map<String, Long> gauges) {
    gauges.put("hub_gateways", (long) sessionsById.size());
    gauges.put("hub_queued_packets", queues.getPacketCount());
    gauges.put("hub_queue_bytes", queues.getDiskBytes());
    gauges.put("hub_queue_age_hours", (long) queues.getOldestAgeHours());
    gauges.put("hub_waiting_recipients", queues.countWaitingRecipients());
    gauges.put("hub_delivered_packets", deliveredCount);
    gauges.put("hub_dropped_packets", droppedCount);
  }

  private void scheduleSweep() {
    sweepMillis = Math.min(sweepMillis, gateway.getNowMillis() + SWEEP_MILLIS);
  }

  private boolean isMember(long id) {
    Credentials credentials = gateway.credentials;
    return (credentials.usesSharedKey() ? unlistedMembers : credentials.getListedGateways())
        .containsKey(id);
  }

  private final class HubSession implements Session {
    /** Bounds the memory for a gateway that names unknown recipients. */
    private static final int MAX_DROPPED_COUNT = 1024;

    final GatewayConnection connection;
    final Set<Long> newMemberIds = new LinkedHashSet<>();
    private final Set<Long> droppedRecipientIds = new LinkedHashSet<>();
    private final long id;
    private boolean drained;

    HubSession(GatewayConnection connection, long id) {
      this.connection = connection;
      this.id = id;
    }

    @Override
    public void handleFrame(byte kind, FieldReader body) {
      if (kind != Frame.PACKET) {
        return;
      }
      long recipientId = Frame.readFixedLong(body);
      byte[] packet = body.readRemaining();
      if (packet.length < Siv.OVERHEAD_BYTES) {
        throw body.createError("a packet has only " + packet.length + " bytes");
      }
      if (frozen) {
        deferredAppends
            .computeIfAbsent(id, senderId -> new ArrayList<>())
            .add(() -> appendPacket(recipientId, packet));
      } else {
        appendPacket(recipientId, packet);
      }
    }

    private void appendPacket(long recipientId, byte[] packet) {
      if (!isMember(recipientId)
          || !queues.tryAppend(id, recipientId, packet, sessionsById.containsKey(recipientId))) {
        droppedCount++;
        // The next sweep lets a disk that has failed be tried again.
        scheduleSweep();
        if (droppedRecipientIds.size() < MAX_DROPPED_COUNT) {
          droppedRecipientIds.add(recipientId);
        }
      }
    }

    @Override
    public @Nullable Frame pollFrame() {
      // A gateway must know a sender before that sender's packets.
      while (!newMemberIds.isEmpty()) {
        Member member = unlistedMembers.get(removeFirstId(newMemberIds));
        if (member != null) {
          FieldWriter frame = Frame.start(Frame.MEMBER);
          frame.writeUnsigned(Credentials.encodeZone(member.zone())).writeBytes(member.publicKey());
          return new Frame(frame.toByteArray());
        }
      }
      if (!droppedRecipientIds.isEmpty()) {
        return new Frame(
            Frame.encode(Frame.DROPPED, removeFirstId(droppedRecipientIds), new byte[0]));
      }
      HubQueues.Packet packet = queues.pollPacket(id);
      if (packet != null) {
        return new Frame(
            Frame.encode(Frame.PACKET, packet.senderId(), packet.bytes()),
            delivered -> handleOutcome(packet, delivered));
      }
      boolean wasDrained = drained;
      drained = true;
      return wasDrained ? null : new Frame(new byte[] {Frame.DRAINED});
    }

    private void handleOutcome(HubQueues.Packet packet, boolean delivered) {
      queues.handleOutcome(packet, delivered);
      deliveredCount += delivered ? 1 : 0;
      scheduleSweep();
    }

    @Override
    public void handleClose() {
      sessionsById.remove(id, this);
    }
  }

  private static long removeFirstId(Set<Long> ids) {
    long id = ids.iterator().next();
    ids.remove(id);
    return id;
  }
}
