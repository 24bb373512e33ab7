package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.LogHead;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.fact.PositionSet;
import org.driftpost.core.channel.wire.Fields;
import org.jspecify.annotations.Nullable;

/** The members' reports that a team's creator has lost its device, and their effect on the log. */
final class TeamFreeze {
  /** The sender of the report that this node forwards. No member has this ID: it has no effect. */
  static final long FORWARDING_SENDER_ID = 1;

  private static final int VERSION = 1;

  /** The ordinal is stored, and the first two are wire codes. */
  enum State {
    ACTIVE,
    WITHDRAWN,
    DECLINED
  }

  /**
   * One member's latest report.
   *
   * @param version a position of the sender's own, which orders its reports
   * @param originId the device whose owner has replaced the creator's, or has told the sender so
   * @param position of the last fact that is known to precede the report
   * @param statedPosition the reporter's own head, above which it tells no member
   * @param isForwarded whether the sender passes on another member's report
   */
  record Report(
      long senderId,
      long version,
      State state,
      long originId,
      long position,
      long seconds,
      long statedPosition,
      boolean isForwarded) {
    Report(long senderId, long version, State state, long originId, long position, long seconds) {
      this(senderId, version, state, originId, position, seconds, position, false);
    }

    /** A sender's own report and its forwarded one have independent versions. */
    long getKey() {
      return isForwarded ? ~senderId : senderId;
    }

    Report withState(State nextState, long nextVersion) {
      return new Report(
          senderId,
          nextVersion,
          nextState,
          originId,
          position,
          seconds,
          statedPosition,
          isForwarded);
    }

    Report withSource(long nextStatedPosition, boolean nextIsForwarded) {
      return new Report(
          senderId,
          version,
          state,
          originId,
          position,
          seconds,
          nextStatedPosition,
          nextIsForwarded);
    }

    void encode(ByteBuffer output) {
      output.put((byte) state.ordinal()).putLong(originId).putInt((int) seconds);
      Fields.putVarints(output, version, position);
    }

    static Report decode(long senderId, ByteBuffer input) {
      State state =
          State.values()[Math.min(Fields.getUnsignedByte(input), State.DECLINED.ordinal())];
      long originId = input.getLong();
      long seconds = Fields.getSeconds(input);
      long version = Fields.getLongVarint(input);
      return new Report(senderId, version, state, originId, Fields.getLongVarint(input), seconds);
    }
  }

  /**
   * What the reports do to the facts that follow them.
   *
   * @param voidFacts the changes of the members that were active
   * @param heldDeviceIds the added devices, which wait for the owner's acceptance
   * @param senderId the sender of a report that has an effect, or 0 if none has
   */
  record Effect(Set<Fact> voidFacts, Set<Long> heldDeviceIds, long senderId) {
    static final Effect NONE = new Effect(Set.of(), Set.of(), 0);
  }

  final LogId logId;

  /** By {@link Report#getKey}. */
  final Map<Long, Report> reportsBySender = new TreeMap<>();

  /** The devices that the owner has accepted although their addition follows a report. */
  final List<Long> acceptedDeviceIds = new ArrayList<>(0);

  int recordId = -1;

  TeamFreeze(LogId logId) {
    this.logId = logId;
  }

  /** No fact of {@code log} is void. */
  Effect computeEffect(FactLog log) {
    Set<Fact> voidFacts = new HashSet<>();
    Set<Long> heldDeviceIds = new HashSet<>();
    long senderId = 0;
    for (Report report : reportsBySender.values()) {
      LogHead head = new LogHead(report.position(), log.getInventory().leaves());
      if (report.state() == State.ACTIVE && wasMember(log, head, report.senderId())) {
        log.getMembers().forEach(each -> collect(report, head, each, voidFacts, heldDeviceIds));
        if (senderId == 0 && !(voidFacts.isEmpty() && heldDeviceIds.isEmpty())) {
          senderId = report.senderId();
        }
      }
    }
    return new Effect(voidFacts, heldDeviceIds, senderId);
  }

  /**
   * Returns what this node must forward, with the version 0, or null: the earliest report of
   * another member, if that member lacked facts that precede it. No fact of {@code log} is void.
   */
  @Nullable Report selectForwardedReport(FactLog log, long ownId) {
    PositionSet leaves = log.getInventory().leaves();
    return reportsBySender.values().stream()
        .filter(each -> each.senderId() != ownId && !each.isForwarded())
        .filter(each -> each.state() != State.WITHDRAWN)
        .filter(each -> wasMember(log, new LogHead(each.position(), leaves), each.senderId()))
        .min(Comparator.comparingLong(Report::position))
        .filter(each -> each.statedPosition() < each.position())
        .map(
            each ->
                new Report(
                    FORWARDING_SENDER_ID,
                    0,
                    State.ACTIVE,
                    // The recipient lets the creator remove the origin.
                    log.listMembers(each.originId()).isEmpty() ? each.senderId() : each.originId(),
                    each.position(),
                    each.seconds(),
                    each.statedPosition(),
                    false))
        .orElse(null);
  }

  private static boolean wasMember(FactLog log, LogHead head, long deviceId) {
    return log.listMembers(deviceId).stream()
        .map(member -> member.restrictTo(head))
        .map(past -> past == null ? null : past.findBind())
        .anyMatch(bind -> bind != null && bind.getDeviceId() == deviceId);
  }

  private void collect(
      Report report, LogHead head, Member member, Set<Fact> voidFacts, Set<Long> heldDeviceIds) {
    Member past = member.restrictTo(head);
    boolean wasActive = past != null && past.getStatus() == Member.Status.ACTIVE;
    // Otherwise a member, or the thief of its phone, could prevent its own removal.
    boolean isReporter =
        past != null && (past.isActiveOn(report.senderId()) || past.isActiveOn(report.originId()));
    for (Fact fact : member.select(each -> each.getPosition() > head.position())) {
      boolean isBind = fact.getKind() == Fact.Kind.BIND;
      if (wasActive && (isBind || !isReporter) && fact.getKind() != Fact.Kind.LEAVE) {
        voidFacts.add(fact);
      } else if (isBind
          && member.isActiveOn(fact.getDeviceId())
          && !acceptedDeviceIds.contains(fact.getDeviceId())) {
        heldDeviceIds.add(fact.getDeviceId());
      }
    }
  }

  void encode(ByteBuffer output) {
    output.put((byte) VERSION).putLong(logId.issuerId()).putLong(logId.id());
    Ids.encode(output, acceptedDeviceIds);
    for (Report report : reportsBySender.values()) {
      report.encode(output.putLong(report.senderId()));
      Fields.putVarints(output, report.statedPosition(), report.isForwarded() ? 1 : 0);
    }
  }

  static TeamFreeze decode(ByteBuffer input) {
    Fields.getVersion(input, VERSION);
    TeamFreeze freeze = new TeamFreeze(new LogId(input.getLong(), input.getLong()));
    freeze.acceptedDeviceIds.addAll(Ids.decode(input));
    while (input.hasRemaining()) {
      Report report =
          Report.decode(input.getLong(), input)
              .withSource(Fields.getLongVarint(input), Fields.getVarint(input) != 0);
      freeze.reportsBySender.put(report.getKey(), report);
    }
    return freeze;
  }
}
