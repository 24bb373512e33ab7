package org.driftpost.core.gateway;

import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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

  /** The devices that may be connected with one code. */
  private static final int MAX_INSTANCE_COUNT = 4;

  /** A connection that lags further behind a newer one of the same code is closed. */
  private static final int MAX_MIRRORED_BYTES = FrameWindow.MAX_BYTES;

  /** Above the time for which a stopped instance's last bytes can be on their way. */
  private static final long MIN_OVERLAP_MILLIS = 120_000;

  /** The instances that use one gateway's key. */
  private static final class Recipient {
    /** The newest first. */
    final ArrayDeque<HubSession> sessions = new ArrayDeque<>(1);

    /** First the one that last connected, or took a packet from the queues. */
    final LongArrayList instanceIds = new LongArrayList();

    /** The gateways of which this one is yet to get a {@link Frame#RESUME}. */
    final Set<Long> resumedIds = new LinkedHashSet<>();

    /** When the first of {@link #instanceIds} was last active. */
    long activeMillis = Long.MIN_VALUE;

    void markActive(long instanceId, long nowMillis) {
      activeMillis = nowMillis;
      instanceIds.removeElement(instanceId);
      instanceIds.insert(0, instanceId);
      instanceIds.resize(Math.min(MAX_INSTANCE_COUNT, instanceIds.size()));
    }
  }

  private final Gateway gateway;
  private final HubQueues queues;
  private final Map<Long, Recipient> recipientsById = new LinkedHashMap<>();

  /** With a shared key: the gateways that have connected since the start. */
  private final Map<Long, Member> unlistedMembers = new LinkedHashMap<>();

  /** By gateway, the packets and resumptions that have arrived while {@link #frozen}. */
  private final Map<Long, List<Runnable>> deferredAppends = new TreeMap<>();

  /** By recipient, the senders whose packets were dropped while it was absent or had a backlog. */
  private final Map<Long, Set<Long>> pausedSendersByRecipient = new HashMap<>();

  private boolean frozen;
  private long sweepMillis;
  private long deliveredCount;
  private long droppedCount;

  Hub(Gateway gateway, HubQueues queues) {
    this.gateway = gateway;
    this.queues = queues;
    sweepMillis = gateway.getNowMillis() + IDLE_SWEEP_MILLIS;
  }

  /**
   * The newest connection of a gateway takes its packets from the queues. An earlier one has
   * usually broken in silence, but it may be another device's with the same code, so it gets them
   * too.
   */
  Session startSession(GatewayConnection connection) {
    Member member = connection.getMember();
    long instanceId = connection.getPeerInstanceId();
    Recipient recipient = recipientsById.computeIfAbsent(member.getId(), id -> new Recipient());
    for (HubSession previous : new ArrayList<>(recipient.sessions)) {
      if (previous.connection.getPeerInstanceId() == instanceId) {
        previous.connection.fail(GatewayConnection.Failure.DUPLICATE);
      }
    }
    if (recipient.sessions.size() == MAX_INSTANCE_COUNT) {
      recipient.sessions.getLast().connection.fail(GatewayConnection.Failure.DUPLICATE);
    }
    recipient.sessions.forEach(HubSession::handleOtherInstance);
    HubSession session = new HubSession(connection, member.getId(), recipient);
    // A process that has restarted has a new ID, so one that returns was not replaced.
    // If this hub has restarted since it saw that ID, the instance's uptime shows the same.
    int index = recipient.instanceIds.indexOf(instanceId);
    session.sharingDetected =
        index > 0
            || (index < 0
                && recipient.activeMillis > connection.getPeerStartMillis() + MIN_OVERLAP_MILLIS);
    recipient.markActive(instanceId, gateway.getNowMillis());
    if (gateway.credentials.usesSharedKey()) {
      introduceMember(member, session);
    }
    recipient.sessions.addFirst(session);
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
      for (Recipient other : recipientsById.values()) {
        other.sessions.forEach(each -> each.newMemberIds.add(member.getId()));
      }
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
      recipientsById.keySet().removeIf(id -> !isMember(id) && !isConnected(id));
      // With a shared key, a recipient may not have connected since the start.
      pausedSendersByRecipient
          .keySet()
          .removeIf(id -> !isMember(id) && !gateway.credentials.usesSharedKey());
      sweepMillis = nowMillis + IDLE_SWEEP_MILLIS;
    }
    return sweepMillis;
  }

  void close() {
    queues.deleteUnusedSegments();
  }

  void addGauges(Map<String, Long> gauges) {
    gauges.put("hub_gateways", recipientsById.keySet().stream().filter(this::isConnected).count());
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

  private void addPausedSender(long recipientId, long senderId) {
    if (isMember(recipientId) || pausedSendersByRecipient.size() < MAX_UNLISTED_COUNT) {
      pausedSendersByRecipient
          .computeIfAbsent(recipientId, id -> new LinkedHashSet<>())
          .add(senderId);
    }
  }

  private void resumeSenders(long recipientId) {
    Set<Long> senderIds = pausedSendersByRecipient.remove(recipientId);
    for (long senderId : senderIds == null ? Set.<Long>of() : senderIds) {
      Recipient sender = recipientsById.get(senderId);
      if (sender != null) {
        sender.resumedIds.add(recipientId);
      }
    }
  }

  private boolean isConnected(long id) {
    Recipient recipient = recipientsById.get(id);
    return recipient != null && !recipient.sessions.isEmpty();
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
    private final Recipient recipient;

    /** The packets from the queues that are unconfirmed, oldest first. */
    private final ArrayDeque<HubQueues.Packet> sentPackets = new ArrayDeque<>();

    /** The frames of packets that a newer connection has taken from the queues. */
    private final ArrayDeque<byte[]> mirroredFrames = new ArrayDeque<>();

    boolean sharingDetected;
    private int mirroredBytes;
    private boolean drained;

    HubSession(GatewayConnection connection, long id, Recipient recipient) {
      this.connection = connection;
      this.id = id;
      this.recipient = recipient;
    }

    /** After a restart of the gateway nobody reads this connection, so no packet waits for it. */
    void handleOtherInstance() {
      sharingDetected = true;
      requeueSentPackets();
    }

    private void requeueSentPackets() {
      while (!sentPackets.isEmpty()) {
        queues.handleOutcome(sentPackets.removeLast(), false);
      }
    }

    private void addMirroredFrame(byte[] frame) {
      mirroredFrames.add(frame);
      mirroredBytes += frame.length;
      if (mirroredBytes > MAX_MIRRORED_BYTES) {
        connection.fail(GatewayConnection.Failure.DUPLICATE);
      }
    }

    @Override
    public void handleFrame(byte kind, FieldReader body) {
      boolean urgent = kind == Frame.URGENT_PACKET;
      if (kind != Frame.PACKET && !urgent) {
        return;
      }
      long recipientId = Frame.readFixedLong(body);
      byte[] packet = body.readRemaining();
      if (packet.length < Siv.OVERHEAD_BYTES) {
        throw body.createError("a packet has only " + packet.length + " bytes");
      }
      runOrDefer(() -> appendPacket(recipientId, packet, urgent));
    }

    /** Runs a change that other connections can see, unless the hub is frozen. */
    private void runOrDefer(Runnable change) {
      if (frozen) {
        deferredAppends.computeIfAbsent(id, senderId -> new ArrayList<>()).add(change);
      } else {
        change.run();
      }
    }

    private void appendPacket(long recipientId, byte[] packet, boolean urgent) {
      if (!isMember(recipientId)
          || !queues.tryAppend(id, recipientId, packet, urgent, isConnected(recipientId))) {
        droppedCount++;
        // The next sweep lets a disk that has failed be tried again.
        scheduleSweep();
        if (droppedRecipientIds.size() < MAX_DROPPED_COUNT) {
          droppedRecipientIds.add(recipientId);
        }
        // Otherwise the recipient can free no space, and a resumed sender would only loop.
        if (!isConnected(recipientId) || queues.hasPackets(recipientId)) {
          addPausedSender(recipientId, id);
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
      if (!recipient.resumedIds.isEmpty()) {
        long resumedId = removeFirstId(recipient.resumedIds);
        return new Frame(
            Frame.encode(Frame.RESUME, resumedId, new byte[0]),
            confirmed -> {
              if (!confirmed) {
                recipient.resumedIds.add(resumedId);
              }
            });
      }
      if (sharingDetected) {
        sharingDetected = false;
        return new Frame(new byte[] {Frame.CODE_SHARED});
      }
      if (!mirroredFrames.isEmpty()) {
        mirroredBytes -= mirroredFrames.getFirst().length;
        return new Frame(mirroredFrames.removeFirst());
      }
      HubQueues.Packet packet = recipient.sessions.peek() == this ? queues.pollPacket(id) : null;
      if (packet != null) {
        return createPacketFrame(packet);
      }
      if (pausedSendersByRecipient.containsKey(id) && !queues.hasPackets(id)) {
        runOrDefer(() -> resumeSenders(id));
      }
      boolean wasDrained = drained;
      drained = true;
      return wasDrained ? null : new Frame(new byte[] {Frame.DRAINED});
    }

    private Frame createPacketFrame(HubQueues.Packet packet) {
      byte[] frame = Frame.encode(Frame.PACKET, packet.senderId(), packet.bytes());
      for (HubSession other : new ArrayList<>(recipient.sessions)) {
        if (other != this) {
          other.addMirroredFrame(frame);
        }
      }
      sentPackets.add(packet);
      return new Frame(
          frame,
          confirmed -> {
            if (confirmed && sentPackets.remove(packet)) {
              queues.handleOutcome(packet, true);
              recipient.markActive(connection.getPeerInstanceId(), gateway.getNowMillis());
              deliveredCount++;
              scheduleSweep();
            }
          });
    }

    @Override
    public void handleClose() {
      requeueSentPackets();
      recipient.sessions.remove(this);
    }
  }

  private static long removeFirstId(Set<Long> ids) {
    long id = ids.iterator().next();
    ids.remove(id);
    return id;
  }
}
