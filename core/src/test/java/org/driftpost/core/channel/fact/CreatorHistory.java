package org.driftpost.core.channel.fact;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.driftpost.core.channel.fact.RosterChange.ContactState;
import org.driftpost.core.channel.wire.Fields;

/**
 * One member at a creator that restores backups, as in journal/models/device_fact_model.py. It
 * records the real order of the owner's commands, which no node knows.
 */
final class CreatorHistory {
  enum Step {
    ADD_OR_REMOVE,
    REPLACE,
    CONNECT,
    BACKUP,
    RESTORE,
    RESTORE_WITH_SLOW_CLOCK,
    RECEIVE,
    LEAVE
  }

  static final LogId LOG_ID = new LogId(7, 11);
  static final long SUBJECT = 13;

  private record Disk(FactLog log, long deviceId, Set<Long> retiredIds, Set<Long> dismissedIds) {}

  /** Of all disks, in the order of signing. */
  final List<Fact> facts = new ArrayList<>();

  /** The size of {@link #facts} when the owner last replaced each device. */
  private final Map<Long, Integer> factCountsByReplacedId = new HashMap<>();

  boolean isMember;
  int restoreCount;
  private long incarnation;
  private Disk disk = new Disk(FactLog.createEmpty(LOG_ID), getDeviceId(0), Set.of(), Set.of());
  private Disk backup = disk;

  static byte[] getKey(int deviceIndex) {
    byte[] key = new byte[Fields.KEY_BYTES];
    key[0] = (byte) (deviceIndex + 1);
    return key;
  }

  static long getDeviceId(int deviceIndex) {
    return Fields.hash64(getKey(deviceIndex));
  }

  static Fact bind(FactIssuer issuer, long subject, int deviceIndex, long... earlierUsers) {
    Fact.Profile profile = new Fact.Profile(getKey(deviceIndex), 1, 0, 0, "");
    return issuer.bind(subject, getDeviceId(deviceIndex), position -> profile, earlierUsers);
  }

  /** Returns the device on which the subject is active, or 0. */
  static long findActiveDevice(FactLog log) {
    Member member = log.findMember(SUBJECT);
    return member != null && member.getStatus() == Member.Status.ACTIVE
        ? member.findBind().getDeviceId()
        : 0;
  }

  FactLog getLog() {
    return disk.log();
  }

  long getBoundDeviceId() {
    return disk.deviceId();
  }

  void apply(Step step, int argument) {
    Member member = disk.log().findMember(SUBJECT);
    switch (step) {
      case ADD_OR_REMOVE -> {
        if (member != null && member.isPresent()) {
          sign(issuer -> issuer.remove(SUBJECT));
          isMember = false;
        } else if (disk.deviceId() != 0 && !isHeld()) {
          sign(this::bindContact);
          isMember = true;
        }
      }
      case REPLACE -> {
        if (disk.deviceId() != 0) {
          factCountsByReplacedId.put(disk.deviceId(), facts.size());
          Set<Long> retiredIds = new HashSet<>(disk.retiredIds());
          retiredIds.add(disk.deviceId());
          disk = new Disk(disk.log(), 0, retiredIds, disk.dismissedIds());
        }
      }
      case CONNECT -> connect(getDeviceId(argument % 3));
      case BACKUP -> backup = disk;
      case RESTORE, RESTORE_WITH_SLOW_CLOCK -> {
        disk = backup;
        restoreCount++;
        incarnation =
            (step == Step.RESTORE ? 1000L + restoreCount : 1000L - restoreCount) << 16
                | restoreCount;
      }
      case RECEIVE -> {
        if (!facts.isEmpty()) {
          receive(List.of(facts.get(argument % facts.size())));
        }
      }
      case LEAVE -> {
        // Only a member's replaced device leaves here, which must not end the membership.
        for (Fact fact : member == null ? List.<Fact>of() : member.getFacts()) {
          if (fact.getKind() == Fact.Kind.BIND && !member.getHeads().contains(fact)) {
            merge(List.of(fact.createLeave(new byte[0])));
          }
        }
      }
    }
    reconcile();
  }

  void receive(List<Fact> received) {
    merge(received.stream().map(Fact::copyAsReceived).toList());
  }

  void reconcile() {
    for (boolean hasSigned = true; hasSigned; ) {
      Member member = disk.log().findMember(SUBJECT);
      long activeId = findActiveDevice(disk.log());
      ContactState state =
          disk.retiredIds().contains(activeId)
              ? ContactState.REPLACED
              : disk.deviceId() != 0 && !isHeld() ? ContactState.CONNECTED : ContactState.OTHER;
      RosterChange change =
          member == null ? RosterChange.NONE : RosterChange.select(member, state, incarnation);
      hasSigned = change != RosterChange.NONE;
      if (hasSigned) {
        sign(
            change == RosterChange.BIND
                ? this::bindContact
                : issuer -> issuer.retire(SUBJECT, activeId));
      }
    }
  }

  /** Returns false for a replacement that no fact and no surviving disk records, which is K59. */
  boolean isRecordedAsReplaced(long deviceId) {
    Integer factCount = factCountsByReplacedId.get(deviceId);
    return factCount != null
        && (disk.retiredIds().contains(deviceId)
            || facts.stream()
                .skip(factCount)
                .anyMatch(fact -> fact.isRetire() && fact.getDeviceId() == deviceId));
  }

  private void connect(long deviceId) {
    if (disk.deviceId() == 0) {
      Set<Long> retiredIds = new HashSet<>(disk.retiredIds());
      retiredIds.remove(deviceId);
      Set<Long> dismissedIds = new HashSet<>(disk.dismissedIds());
      createIndex().listRetirements(deviceId).forEach(fact -> dismissedIds.add(fact.getId()));
      disk = new Disk(disk.log(), deviceId, retiredIds, dismissedIds);
      factCountsByReplacedId.remove(deviceId);
    }
  }

  private boolean isHeld() {
    return !createIndex()
        .listHolds(new Binding(disk.deviceId(), List.of(), disk.dismissedIds(), null))
        .isEmpty();
  }

  private FactIndex createIndex() {
    FactIndex index = new FactIndex();
    index.merge(LOG_ID, disk.log().getFacts());
    return index;
  }

  private void bindContact(FactIssuer issuer) {
    for (int deviceIndex = 0; deviceIndex < 3; deviceIndex++) {
      if (getDeviceId(deviceIndex) == disk.deviceId()) {
        bind(issuer, SUBJECT, deviceIndex);
      }
    }
  }

  private void sign(Consumer<FactIssuer> signer) {
    FactIssuer issuer = FactIssuer.create(disk.log(), incarnation, null);
    signer.accept(issuer);
    facts.addAll(issuer.getIssued());
    merge(issuer.getIssued());
  }

  private void merge(List<Fact> added) {
    disk =
        new Disk(disk.log().merge(added), disk.deviceId(), disk.retiredIds(), disk.dismissedIds());
  }
}
