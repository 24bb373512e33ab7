package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;

/**
 * Workers change their contacts and groups and write to them, under crashes, cut links and
 * restores. In most runs they never meet, and depend on two carriers, or on a gateway in each of
 * two zones. In others they meet only each other.
 */
final class ConversationRun {
  private enum Action {
    EDIT_GROUP,
    LEAVE_GROUP,
    INTRODUCE,
    BLOCK,
    REPLACE_PHONE,
    DELETE,
    CANCEL,
    RESEND,
    RESTORE,
    OUTAGE,
    SECOND_INVITATION,
    BLOCK_AND_UNBLOCK,
    TRIP,
    POWER_OFF,
    WRONG_DATE
  }

  private static final Set<Action> EXTENDED_ACTIONS =
      EnumSet.range(Action.SECOND_INVITATION, Action.WRONG_DATE);

  private static final List<String> OWNERS = List.of("office", "ben", "cai", "dawa", "eli");
  private static final int CAPACITY_BYTES = 400_000;
  private static final int STEP_COUNT = 40;

  /**
   * The longest chain: a recovery, a roster exchange, an acceptance, the members' handshake, a
   * refusal, and the re-send with its receipt. Two more are the margin.
   */
  private static final int DEADLINE_ROUND_TRIPS = 8;

  /** After the timeout of a restored node's wait: a refusal, and the re-send with its receipt. */
  private static final int ROUND_TRIPS_AFTER_TIMEOUT = 3;

  /** Half a round trip. A receipt waits for up to three privacy delays. */
  private static final long ONE_WAY_MILLIS = 3000L * Topology.SHORT_DELAY_SECONDS;

  final Owners owners;
  final ConvergenceChecker convergence;

  private final SimulationContext context;
  private final Topology topology;
  private final boolean extended;
  private final boolean isDense;
  private final boolean hasGateways;
  private final boolean phonesMeet;

  /** Whether the phones meet each other in the round trips, and no carrier. */
  private final boolean isDirectOnly;

  private final int stepCount;
  private final List<Action> actions = new ArrayList<>();
  private final List<Device> devices = new ArrayList<>();
  private final List<Device> carriers = new ArrayList<>();
  private final List<Phone> phones;
  private final ConversationChecker checker;
  private final AlarmChecker alarms;
  private final Trips trips;
  private final Set<Device> poweredOff = new HashSet<>();
  private long firstStepMillis = SimulationContext.START_MILLIS;

  ConversationRun(SimulationContext context, Simulator.Kind kind) {
    this.context = context;
    boolean onlyRestores = kind == Simulator.Kind.RESTORES;
    extended = kind == Simulator.Kind.EXTENDED;
    isDense = kind == Simulator.Kind.DENSE;
    hasGateways = context.drawChance(extended ? 0.5 : 0.25);
    phonesMeet = context.drawChance(0.4);
    isDirectOnly = phonesMeet && !hasGateways && context.drawChance(0.6);
    topology = Topology.getEnrolled(context, hasGateways ? 2 : 1, hasGateways);
    // Each run enables only some actions, since one kind can mask the effects of another.
    for (Action action : Action.values()) {
      boolean frequent = action == Action.RESTORE || action == Action.EDIT_GROUP;
      if (EXTENDED_ACTIONS.contains(action)
          ? extended && context.drawChance(0.6)
          : context.drawChance(frequent ? (isDense ? 0.8 : 0.5) : 0.3)) {
        actions.add(action);
      }
    }
    if (!hasGateways) {
      actions.remove(Action.TRIP);
    }
    if (kind == Simulator.Kind.ALARMS && context.random.nextBoolean()) {
      actions.add(Action.WRONG_DATE);
    }
    if (onlyRestores) {
      actions.clear();
      actions.add(Action.RESTORE);
    }
    if (isDense) {
      actions.addAll(Collections.nCopies(1 + actions.size() / 3, Action.RESTORE));
    }
    stepCount = onlyRestores ? 2 * STEP_COUNT : STEP_COUNT;
    context.log("%s; direct encounters: %s; only those: %s", actions, phonesMeet, isDirectOnly);
    owners = new Owners(context);
    phones = owners.phones;
    checker = new ConversationChecker(context, phones, owners.postsByText);
    convergence = new ConvergenceChecker(context, owners);
    owners.sendsAlarms = kind == Simulator.Kind.ALARMS;
    alarms = new AlarmChecker(context, owners);
    trips = new Trips(context, topology);
  }

  void run() {
    createDevices();
    try {
      runSteps();
      checkFinalState();
    } catch (Violation violation) {
      for (Phone phone : phones) {
        context.log("%s has %s", phone, phone.describeContacts());
        StoredRoster.listFacts(phone.device).forEach(fact -> context.log("%s has %s", phone, fact));
      }
      throw violation;
    }
  }

  /** Creates the carriers, and 3 to 5 phones that have accepted the office's invitations. */
  void createDevices() {
    for (int i = 0; i < 2; i++) {
      carriers.add(addDevice("carrier" + i, hasGateways ? i : 0).createCarrier(hasGateways));
    }
    phones.add(createPhone(OWNERS.get(0), ""));
    for (String owner : OWNERS.subList(1, context.random.nextInt(3, OWNERS.size() + 1))) {
      owners.invite(createPhone(owner, ""), null);
    }
  }

  private void runSteps() {
    if (context.drawChance(isDense ? 0.6 : 0.85)) {
      runRoundTrip();
    }
    if (extended && context.drawChance(0.1)) {
      owners.addIdleChannels(context.drawElement(phones));
    }
    if (actions.contains(Action.POWER_OFF)) {
      runDaysWithPowerOffs();
    }
    for (int step = 0; step < stepCount; step++) {
      runStep();
    }
    if (context.drawChance(0.3)) {
      new ForwardingChecker(context, topology, hasGateways).check(context.drawElement(carriers));
    }
  }

  void checkFinalState() {
    converge(Integer.MAX_VALUE);
    int firstProbeIndex = owners.postCount;
    if (actions.contains(Action.TRIP) && context.random.nextBoolean()) {
      trips.startStatedTrip(context.drawElement(phones).device, 2 * SimulationContext.DAY_MILLIS);
      runRoundTrip();
    }
    phones.forEach(alarms::acknowledgeAlarms);
    sendProbes();
    converge(firstProbeIndex);
    advanceTime(SimulationContext.DAY_MILLIS);
    owners.checkErasures();
  }

  private Device addDevice(String name, int site) {
    Device device = new Device(context, topology, name, Role.PHONE, CAPACITY_BYTES, site);
    devices.add(device);
    return device;
  }

  private Phone createPhone(String owner, String suffix) {
    int site = hasGateways ? context.random.nextInt(2) : 0;
    Phone phone = new Phone(addDevice(owner + suffix, site).createNode(), owner);
    if (context.checksReconciliation) {
      phone.device.observers.add(new ReconciliationChecker(phone.device));
    }
    return phone;
  }

  private void runStep() {
    Phone phone = context.drawElement(phones);
    GroupModel group = owners.groups.isEmpty() ? null : context.drawElement(owners.groups);
    int draw = context.random.nextInt(isDense ? 150 : 100);
    Device faulty = draw < 30 ? context.drawElement(devices) : phone.device;
    faulty.scheduleDiskFault(true);
    if (draw < 30) {
      meet(faulty, context.drawOther(devices, faulty), LinkGroup.Conditions.draw(context));
      meet(phone.device, context.drawElement(carriers), LinkGroup.Conditions.draw(context));
    } else if (draw < 35) {
      advanceTime(context.drawSkewed((int) (6 * SimulationContext.HOUR_MILLIS)));
    } else if (draw < 45) {
      phones.stream().filter(other -> context.drawChance(0.7)).forEach(owners::confirmContacts);
    } else if (group == null || (draw < 47 && owners.groups.size() < 3)) {
      owners.createGroup(phones.get(context.drawChance(0.7) ? 0 : 1));
    } else if (draw < 60) {
      owners.send(group.announceOnly ? group.creator : phone, group.name, group);
    } else if (draw < 66 || actions.isEmpty()) {
      owners.send(phone, context.drawOther(phones, phone).owner, null);
    } else {
      runAction(context.drawElement(actions), phone, group);
    }
    alarms.acknowledgeAlarms(phone);
    faulty.endDiskFault();
    checkReconciliation();
    checkAlarms();
    checker.checkChangedPhones();
    owners.recordReturnedBlocks();
    // Some faults need an action to have taken effect everywhere before the next one.
    if (context.drawChance(draw < 66 ? 0.01 : isDense ? 0.07 : 0.12)) {
      converge(Integer.MAX_VALUE);
    }
  }

  private void checkAlarms() {
    if (owners.sendsAlarms) {
      phones.forEach(alarms::checkPhone);
    }
  }

  private void checkReconciliation() {
    if (context.checksReconciliation) {
      Phone reloaded = context.drawChance(0.25) ? context.drawElement(phones) : null;
      for (Phone phone : phones) {
        new ReconciliationChecker(phone.device).checkAfterStep(phone == reloaded);
      }
    }
  }

  private void runAction(Action action, Phone phone, GroupModel group) {
    switch (action) {
      case EDIT_GROUP -> owners.toggleMember(group, context.drawOther(phones, group.creator));
      case LEAVE_GROUP -> owners.leaveGroup(phone, group);
      case INTRODUCE -> owners.introduce(phone);
      case BLOCK -> {
        if (context.drawChance(0.6)) {
          owners.block(phone);
        } else {
          phones.forEach(owners::unblock);
        }
      }
      case DELETE -> owners.delete(phone);
      case RESEND -> owners.resend(phone, EnumSet.allOf(SentMessage.State.class));
      case CANCEL -> {
        List<Post> posts = owners.listPosts(post -> true);
        if (!posts.isEmpty()) {
          owners.cancel(posts.get(posts.size() - 1 - context.drawSkewed(posts.size())));
        }
      }
      case REPLACE_PHONE -> {
        // The first two phones create the groups, which nobody can take over.
        if (phones.indexOf(phone) > 1
            && phones.stream().noneMatch(other -> other.replaced)
            && phone.peers.contains(phones.get(0))
            && phones.get(0).findConnected(phone) != null) {
          replacePhone(phone);
        }
      }
      case RESTORE -> {
        for (Phone other : phones) {
          if (other.backup != null && context.drawChance(0.4)) {
            restorePhone(other, other.backup);
          } else if (context.drawChance(0.6)) {
            owners.backUp(other);
          }
        }
      }
      case SECOND_INVITATION -> owners.inviteAgain(phone);
      case BLOCK_AND_UNBLOCK -> {
        owners.block(phone);
        if (context.random.nextBoolean()) {
          runRoundTrip();
        }
        owners.unblock(phone);
      }
      case TRIP -> {
        trips.startOrEndTrip(phone.device);
        if (context.random.nextBoolean()) {
          runRoundTrip();
        }
      }
      case POWER_OFF ->
          runPowerOff(devices.stream().filter(each -> context.drawChance(0.6)).toList());
      case WRONG_DATE -> runWrongDate(phone, group);
      case OUTAGE -> {
        if (context.nowMillis < firstStepMillis + 6 * SimulationContext.DAY_MILLIS) {
          context.log("everything in transit expires");
          advanceTime(4 * SimulationContext.DAY_MILLIS);
        }
      }
    }
  }

  /** The phone is used under a date that is up to a year too late, which is then corrected. */
  private void runWrongDate(Phone phone, GroupModel group) {
    long errorMillis = (1 + context.drawSkewed(365 * 24)) * SimulationContext.HOUR_MILLIS;
    context.recordEvent(Statistic.CLOCK_FAULTS, "%s has clock error %s", phone, errorMillis);
    setClockError(phone.device, errorMillis);
    for (int step = context.random.nextInt(1, 5); step > 0; step--) {
      // A restore forgets a later date in the order of messages: journal/bugs/CK4.md.
      switch (context.random.nextInt(actions.contains(Action.RESTORE) ? 2 : 0, 5)) {
        case 0 -> owners.send(phone, context.drawOther(phones, phone).owner, null);
        case 1 -> owners.send(group.announceOnly ? group.creator : phone, group.name, group);
        case 2 -> owners.toggleMember(group, context.drawOther(phones, group.creator));
        default -> meet(phone.device, context.drawOther(devices, phone.device), LinkGroup.PERFECT);
      }
    }
    context.log("%s has the right date", phone);
    setClockError(phone.device, 0);
  }

  private void setClockError(Device device, long errorMillis) {
    device.clock.setError(errorMillis, 0);
    if (context.drawChance(0.3)) {
      device.endDiskFault();
      device.cyclePower();
    }
    device.callNode(Node::runDueTasks);
  }

  Phone replacePhone(Phone phone) {
    context.log("%s is replaced", phone);
    Phone replacement = createPhone(phone.owner, "-new");
    owners.replacePhone(phone, replacement);
    return replacement;
  }

  void restorePhone(Phone phone, Phone.Backup backup) {
    owners.restore(phone, backup);
    phone.inbox = Set.of();
    phone.inbox = checker.readInbox(phone).keySet();
  }

  /** Lets the confirmed time of some devices fall behind, since it advances only with uptime. */
  private void runDaysWithPowerOffs() {
    List<Device> affected = devices.stream().filter(each -> context.drawChance(0.6)).toList();
    for (int day = context.drawSkewed(12); day > 0; day--) {
      runPowerOff(affected);
      runRoundTrip();
      advanceTime(context.random.nextLong(12 * SimulationContext.HOUR_MILLIS));
    }
    firstStepMillis = context.nowMillis;
  }

  /** Switches {@code affected} off for 8 to 16 hours, in which the other devices keep meeting. */
  private void runPowerOff(List<Device> affected) {
    context.recordEvent(Statistic.POWER_OFFS, "%s are switched off", affected);
    for (Device device : affected) {
      device.endDiskFault();
      if (context.random.nextBoolean()) {
        device.callNode(Node::close);
        device.cyclePower();
      }
    }
    poweredOff.addAll(affected);
    meetPeers();
    advanceTime(context.random.nextLong(8, 17) * SimulationContext.HOUR_MILLIS);
    poweredOff.clear();
    for (Device device : affected) {
      device.cyclePower();
      device.moveTo(device.site);
    }
  }

  /** Sends to every group and on every channel. With converged rosters, audiences are exact. */
  private void sendProbes() {
    for (GroupModel group : owners.groups) {
      List<Phone> members = convergence.listMembers(group);
      List<Phone> outsiders = convergence.listOutsiders(group);
      for (Phone author : group.announceOnly ? List.of(group.creator) : phones) {
        Post post = owners.send(author, group.name, group);
        if (post == null) {
          if (members.contains(author) && members.stream().anyMatch(author::mayConnectIndirectly)) {
            throw new Violation("roster", "%s cannot write to %s", author, group);
          }
        } else if (members.contains(author)) {
          members.forEach(member -> post.requiredReaders.add(member.owner));
          post.forbiddenReaders.addAll(outsiders);
        } else if (outsiders.contains(author)) {
          post.forbiddenReaders.addAll(members);
        }
      }
    }
    for (Phone phone : phones) {
      for (Phone peer : phone.peers) {
        if (owners.send(phone, peer.owner, null) == null) {
          throw new Violation("contact", "%s cannot write to %s", phone, peer);
        }
      }
    }
  }

  /** Runs round trips without faults until nothing is pending. */
  void converge(int firstProbeIndex) {
    context.count(Statistic.CONVERGENCE_CHECKS);
    if (actions.contains(Action.TRIP) && firstProbeIndex == Integer.MAX_VALUE) {
      // A device that is not yet a contact knows only the home zone.
      phones.forEach(phone -> trips.endTrip(phone.device));
    }
    int deadline = DEADLINE_ROUND_TRIPS;
    for (int roundTrip = 1; ; roundTrip++) {
      context.count(Statistic.ROUND_TRIPS_TO_CONVERGE);
      runRoundTrip();
      List<Violation> pending = listPending(firstProbeIndex);
      // After one round trip, a change may still be on its way from a member to the others.
      if (pending.isEmpty() && (roundTrip > 1 || firstProbeIndex < Integer.MAX_VALUE)) {
        // New channels add members whose rosters must converge too, before any roster is expected.
        convergence.recordChannels();
        pending = listPending(firstProbeIndex);
        pending = pending.isEmpty() ? convergence.listUnreturnedFacts() : pending;
        if (pending.isEmpty()) {
          convergence.recordConvergence();
          pending = listPending(firstProbeIndex);
        }
        if (pending.isEmpty()) {
          owners.checkUndoneBlocks();
          return;
        }
      }
      if (roundTrip == DEADLINE_ROUND_TRIPS && convergence.awaitsOnlyRosterTimeout()) {
        context.count(Statistic.EXEMPT_DELAYED_A_DAY_AFTER_A_RESTORE);
        advanceTime(SimulationContext.DAY_MILLIS);
        deadline += ROUND_TRIPS_AFTER_TIMEOUT;
      } else if (roundTrip == deadline) {
        pending.forEach(violation -> context.log("%s", violation.getMessage()));
        throw pending.get(0);
      }
    }
  }

  private List<Violation> listPending(int firstProbeIndex) {
    List<Violation> pending = convergence.listPending(firstProbeIndex);
    return pending.isEmpty() && owners.sendsAlarms ? alarms.listPending() : pending;
  }

  /** In each direction, a carrier collects from every phone, and then delivers to every phone. */
  private void runRoundTrip() {
    context.log("a round trip starts");
    for (int direction = 0; direction < 2; direction++) {
      for (Phone phone : phones) {
        owners.confirmContacts(phone);
        owners.resend(phone, Set.of(SentMessage.State.REFUSED));
      }
      meetPeers();
      checkReconciliation();
      checkAlarms();
      advanceTime(ONE_WAY_MILLIS);
    }
  }

  private void meetPeers() {
    if (!isDirectOnly) {
      meetCarriers();
      return;
    }
    context.count(Statistic.ROUNDS_WITHOUT_CARRIERS);
    for (int index = 0; index < phones.size(); index++) {
      for (Phone other : phones.subList(0, index)) {
        meet(other.device, phones.get(index).device, LinkGroup.PERFECT);
      }
    }
  }

  void meetCarriers() {
    for (int pass = 0; pass < 2; pass++) {
      for (Phone phone : phones) {
        meetCarrier(phone);
      }
      if (pass == 0) {
        meet(carriers.get(0), carriers.get(1), LinkGroup.PERFECT);
      }
    }
  }

  /** Lets {@code phone} alone meet its carrier. */
  void meetCarrier(Phone phone) {
    meet(phone.device, carriers.get(phone.device.site), LinkGroup.PERFECT);
  }

  /** Runs an encounter, if the run's topology lets these two meet. */
  private void meet(Device first, Device second, LinkGroup.Conditions conditions) {
    if (poweredOff.contains(first) || poweredOff.contains(second)) {
      return;
    }
    LinkProperties link =
        conditions.equals(LinkGroup.PERFECT)
            ? LinkGroup.FAST_LINK
            : context.drawElement(LinkGroup.LINKS);
    if (isDirectOnly && (carriers.contains(first) || carriers.contains(second))) {
      return;
    }
    boolean gateways = hasGateways && carriers.containsAll(List.of(first, second));
    boolean mayMeet = phonesMeet || carriers.contains(first) || carriers.contains(second);
    if (context.countIf(gateways, Statistic.GATEWAY_LINKS)
        || (mayMeet && first.site == second.site)) {
      first.moveTo(first.site);
      second.moveTo(second.site);
      if (gateways) {
        LinkGroup.runGatewayLink(first, second, conditions);
      } else {
        LinkGroup.runEncounter(first, second, conditions, link);
      }
      checker.checkChangedPhones();
      owners.recordReturnedBlocks();
    }
  }

  void advanceTime(long millis) {
    context.nowMillis += millis;
    devices.stream()
        .filter(device -> !poweredOff.contains(device))
        .forEach(device -> device.callNode(Node::runDueTasks));
  }
}
