package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.driftpost.core.channel.contact.TeamFreeze.Effect;
import org.driftpost.core.channel.contact.TeamFreeze.Report;
import org.driftpost.core.channel.contact.TeamFreeze.State;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.fact.Position;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;

/**
 * Freezes the roster of a team once a member knows that the creator's device is replaced, and tells
 * the other members; see docs/protocol/stolen-devices.md. Every change only stages.
 */
final class TeamFreezes implements StateNotices.Source {
  /** Bounds how far a report's wrong or false time can roll a roster back. */
  private static final int MAX_REPORT_AGE_SECONDS = Device.SILENCE_SECONDS;

  /** Bound what devices can add before any fact shows them to be members. */
  private static final int MAX_UNKNOWN_TEAM_COUNT = 256;

  private static final int MAX_UNKNOWN_SENDER_COUNT = 64;

  /** The key of a lost disk's own report. No member has this ID, so that report has no effect. */
  private static final long LOST_SENDER_ID = 0;

  private final ChannelStore store;
  private final Identity identity;
  private final NodeClock clock;
  private final GroupStore groups;
  private final FactStore facts;
  private final DeviceRules rules;
  private final Consumer<GroupRecord> marker;
  private final Map<LogId, TeamFreeze> freezes = new TreeMap<>();

  /** {@code marker} marks whatever depends on a group or on any of its facts. */
  TeamFreezes(
      ChannelStore store,
      Identity identity,
      NodeClock clock,
      GroupStore groups,
      FactStore facts,
      DeviceRules rules,
      Consumer<GroupRecord> marker) {
    this.store = store;
    this.identity = identity;
    this.clock = clock;
    this.groups = groups;
    this.facts = facts;
    this.rules = rules;
    this.marker = marker;
    store.forEach(
        RecordType.TEAM_FREEZE,
        (input, recordId) -> {
          TeamFreeze freeze = TeamFreeze.decode(input);
          freeze.recordId = recordId;
          freezes.put(freeze.logId, freeze);
          updateEffect(freeze, group -> {});
        });
  }

  /** Follows new facts of the log, before anything reads them. */
  void handleFacts(LogId logId) {
    TeamFreeze freeze = freezes.get(logId);
    if (freeze != null) {
      updateEffect(freeze, marker);
    }
  }

  /** Starts or withdraws this node's own report. */
  void reconcileGroup(GroupRecord group) {
    if (!canFreeze(group)) {
      return;
    }
    Roster roster = Roster.of(group, rules);
    TeamFreeze freeze = getFreeze(group.logId);
    Report own = freeze.reportsBySender.get(rules.ownId());
    long originId = findOriginId(roster.getCreatorId());
    long version = Math.max(own == null ? 0 : own.version(), getFirstVersion()) + 1;
    if (originId == 0 && own != null && own.state() != State.WITHDRAWN) {
      store.requireSpace(0);
      // The owner's answer to a report also covers the copies that other members have passed on.
      decline(freeze, own.originId());
      freeze.reportsBySender.remove(LOST_SENDER_ID);
      put(freeze, own.withState(State.WITHDRAWN, version));
    } else if (originId != 0
        && (own == null || own.state() == State.WITHDRAWN)
        // A backup lacks facts that precede the report.
        && !group.isCatchingUp()
        && !roster.listOwnBinds().isEmpty()) {
      store.requireSpace(0);
      long position = roster.getHeadPosition(identity.getIncarnation());
      put(
          freeze,
          new Report(
              rules.ownId(), version, State.ACTIVE, originId, position, clock.getWallSeconds()));
    }
    applyLostPosition(freeze);
    updateForwardedReport(freeze, roster);
  }

  private void updateForwardedReport(TeamFreeze freeze, Roster roster) {
    if (freeze.reportsBySender.isEmpty()) {
      return;
    }
    Report known = freeze.reportsBySender.get(TeamFreeze.FORWARDING_SENDER_ID);
    Report next =
        freeze.selectForwardedReport(roster.log().withVoidFacts(fact -> false), rules.ownId());
    if (known != null) {
      // The lower stated position keeps each earlier recipient.
      next =
          next == null
              ? known.withState(State.WITHDRAWN, known.version())
              : next.withState(State.ACTIVE, known.version())
                  .withSource(Math.min(known.statedPosition(), next.statedPosition()), false);
    }
    if (next != null && !next.equals(known)) {
      store.requireSpace(0);
      put(freeze, next.withState(next.state(), Math.max(next.version(), getFirstVersion()) + 1));
    }
  }

  /** Moves the own report back to the position of the lost disk's report that it repeats. */
  private void applyLostPosition(TeamFreeze freeze) {
    Report own = freeze.reportsBySender.get(rules.ownId());
    Report lost = freeze.reportsBySender.get(LOST_SENDER_ID);
    if (own != null
        && lost != null
        && own.state() == State.ACTIVE
        && lost.state() == State.ACTIVE
        && lost.position() < own.position()) {
      store.requireSpace(0);
      put(
          freeze,
          new Report(
              rules.ownId(),
              Math.max(own.version(), getFirstVersion()) + 1,
              State.ACTIVE,
              own.originId(),
              lost.position(),
              lost.seconds()));
    }
  }

  private long getFirstVersion() {
    return Position.pack(identity.getIncarnation(), 0);
  }

  /** An office's groups end by its revocation, and a list has no other writer. */
  private boolean canFreeze(GroupRecord group) {
    return !group.isList && !group.isManaged && group.logId.issuerId() != rules.ownId();
  }

  /** Returns the device that says that the creator's is replaced, or 0. A block stays private. */
  private long findOriginId(long creatorId) {
    ContactRecord creator = rules.findContact(creatorId);
    if (creator != null && creator.deviceId != creatorId) {
      return rules.ownId();
    }
    List<Fact> holds =
        creator == null ? rules.facts().listUserRetirements(creatorId) : rules.listHolds(creator);
    return holds.stream()
        .filter(Fact::isRetire)
        .mapToLong(retire -> retire.getLog().issuerId())
        .findFirst()
        .orElse(0);
  }

  /** Returns false unless a report has an effect on the group, which then ends. */
  boolean tryDecline(long groupId) {
    GroupRecord group = groups.find(groupId);
    if (group == null
        || group.freezeEffect.senderId() == 0
        || Roster.of(group, rules).isOffered()) {
      return false;
    }
    store.requireSpace(0);
    TeamFreeze freeze = getFreeze(group.logId);
    decline(freeze, 0);
    save(freeze);
    return true;
  }

  /** Declines the active reports that go back to {@code originId}, or all if it is 0. */
  private static void decline(TeamFreeze freeze, long originId) {
    freeze.reportsBySender.replaceAll(
        (senderId, report) ->
            report.state() == State.ACTIVE
                    && senderId != TeamFreeze.FORWARDING_SENDER_ID
                    && (originId == 0 || report.originId() == originId)
                ? report.withState(State.DECLINED, report.version())
                : report);
  }

  /** Lets frozen teams reach a device that the owner has accepted. */
  void trustDevice(long deviceId) {
    for (TeamFreeze freeze : freezes.values()) {
      GroupRecord group = groups.find(freeze.logId);
      if (group != null && group.freezeEffect.heldDeviceIds().contains(deviceId)) {
        freeze.acceptedDeviceIds.add(deviceId);
        save(freeze);
      }
    }
  }

  @Override
  public void collectNotices(Device device, List<byte[]> bodies) {
    for (TeamFreeze freeze : freezes.values()) {
      Report own = freeze.reportsBySender.get(rules.ownId());
      GroupRecord group = own == null ? null : groups.find(freeze.logId);
      if (own != null && group != null && isRecipient(Roster.of(group, rules), device.getId())) {
        bodies.add(encodeNotice(NoticeCodes.FREEZE, freeze.logId, own));
      }
      Report forwarded = freeze.reportsBySender.get(TeamFreeze.FORWARDING_SENDER_ID);
      if (forwarded != null && isForwardedTo(freeze.logId, forwarded, device.getId())) {
        bodies.add(encodeNotice(NoticeCodes.FORWARDED_FREEZE, freeze.logId, forwarded));
      }
      Report stated = freeze.reportsBySender.get(device.getId());
      if (stated != null && stated.state() == State.ACTIVE && device.getPeerIncarnation() != 0) {
        bodies.add(encodeNotice(NoticeCodes.RETURNED_FREEZE, freeze.logId, stated));
      }
    }
  }

  private static byte[] encodeNotice(int code, LogId logId, Report report) {
    return Fields.encode(
        output ->
            report.encode(output.put((byte) code).putLong(logId.id()).putLong(logId.issuerId())));
  }

  /**
   * Returns whether the device's addition precedes the report, and is above its reporter's head.
   */
  private boolean isForwardedTo(LogId logId, Report report, long deviceId) {
    GroupRecord group = groups.find(logId);
    Roster roster = group == null ? null : Roster.of(group, rules);
    Member member =
        roster != null && isRecipient(roster, deviceId) ? roster.findActiveMember(deviceId) : null;
    Fact bind = member == null ? null : member.findBind();
    return bind != null
        && bind.getPosition() > report.statedPosition()
        && (bind.getPosition() <= report.position() || report.state() == State.WITHDRAWN);
  }

  private static boolean isRecipient(Roster roster, long deviceId) {
    return deviceId != roster.getCreatorId()
        && roster.findActiveMember(deviceId) != null
        && roster.isTrusted(deviceId);
  }

  @Override
  public boolean handlesCode(int code) {
    return code == NoticeCodes.FREEZE
        || code == NoticeCodes.RETURNED_FREEZE
        || code == NoticeCodes.FORWARDED_FREEZE;
  }

  @Override
  public void applyNotice(Device device, byte[] body, Arrival arrival) {
    ByteBuffer input = ByteBuffer.wrap(body, 1, body.length - 1);
    long id = input.getLong();
    TeamFreeze freeze = getFreeze(new LogId(input.getLong(), id));
    Report stated = Report.decode(device.getId(), input);
    stated = stated.withSource(stated.position(), body[0] == NoticeCodes.FORWARDED_FREEZE);
    Report previous = freeze.reportsBySender.get(stated.getKey());
    if (body[0] == NoticeCodes.RETURNED_FREEZE) {
      applyReturnedReport(freeze, stated);
    } else if (previous == null
        ? canAdd(freeze, device.getId())
        : previous.version() < stated.version()) {
      long position =
          Math.max(stated.position(), findLastPositionBefore(freeze.logId, stated.seconds()));
      if (previous != null && isRepetition(previous, stated)) {
        position = Math.min(position, previous.position());
      }
      put(
          freeze,
          new Report(
              stated.senderId(),
              stated.version(),
              stated.state(),
              stated.originId(),
              position,
              stated.seconds(),
              stated.position(),
              stated.isForwarded()));
    }
  }

  /** A restored member that reports again counts the thief's facts as earlier ones. */
  private static boolean isRepetition(Report previous, Report next) {
    return previous.state() == State.ACTIVE
        && Position.getIncarnation(previous.version()) != Position.getIncarnation(next.version());
  }

  /** Stores the lowest position that a member has returned, for {@link #reconcileGroup}. */
  private void applyReturnedReport(TeamFreeze freeze, Report returned) {
    Report known = freeze.reportsBySender.get(LOST_SENDER_ID);
    Report own = freeze.reportsBySender.get(rules.ownId());
    if (canAdd(freeze, returned.senderId())
        && (own == null || own.state() == State.ACTIVE || own.version() < returned.version())
        && (known == null || returned.position() < known.position())) {
      put(
          freeze,
          new Report(
              LOST_SENDER_ID,
              returned.version(),
              State.ACTIVE,
              returned.originId(),
              returned.position(),
              returned.seconds()));
    }
  }

  /** A restored node can get the report before the team and its facts. */
  private boolean canAdd(TeamFreeze freeze, long senderId) {
    return !rules.facts().getLog(freeze.logId).listMembers(senderId).isEmpty()
        || (freeze.reportsBySender.size() < MAX_UNKNOWN_SENDER_COUNT
            && freezes.keySet().stream().filter(id -> groups.find(id) == null).count()
                < MAX_UNKNOWN_TEAM_COUNT);
  }

  /** The reporter may lack a true fact. One that was here before the report stays in force. */
  private long findLastPositionBefore(LogId logId, long reportSeconds) {
    long nowSeconds = clock.getWallSeconds();
    long limitSeconds =
        Math.min(nowSeconds, Math.max(reportSeconds, nowSeconds - MAX_REPORT_AGE_SECONDS));
    return rules.facts().getLog(logId).getFacts().stream()
        .filter(fact -> facts.getArrivalSeconds(fact) < limitSeconds)
        .mapToLong(Fact::getPosition)
        .max()
        .orElse(0);
  }

  private TeamFreeze getFreeze(LogId logId) {
    TeamFreeze freeze = freezes.get(logId);
    return freeze != null ? freeze : new TeamFreeze(logId);
  }

  private void put(TeamFreeze freeze, Report report) {
    freeze.reportsBySender.put(report.getKey(), report);
    save(freeze);
  }

  private void save(TeamFreeze freeze) {
    freeze.recordId =
        store.put(freeze.recordId, RecordType.TEAM_FREEZE, Fields.encode(freeze::encode), 0);
    freezes.put(freeze.logId, freeze);
    updateEffect(freeze, marker);
    GroupRecord group = groups.find(freeze.logId);
    if (group != null) {
      // The report may be due to the members.
      marker.accept(group);
    }
  }

  private void updateEffect(TeamFreeze freeze, Consumer<GroupRecord> changeMarker) {
    GroupRecord group = groups.find(freeze.logId);
    if (group == null || !canFreeze(group)) {
      return;
    }
    FactLog log = rules.facts().getLog(freeze.logId);
    Effect effect = freeze.computeEffect(log.withVoidFacts(fact -> false));
    if (!effect.equals(group.freezeEffect)) {
      // A void fact names no device, so the dependents differ before and after.
      changeMarker.accept(group);
      group.freezeEffect = effect;
      rules.facts().setVoidFacts(freeze.logId, effect.voidFacts()::contains);
      changeMarker.accept(group);
    }
  }
}
