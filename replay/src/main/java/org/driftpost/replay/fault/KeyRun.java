package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;

/**
 * The operator revokes codes and rotates keys, while phones miss rotations, crash, and enroll each
 * other. Every phone that is not revoked must then catch up, and every other one must be shut out.
 */
final class KeyRun {
  private static final int SITE_COUNT = 6;
  private static final int STEP_COUNT = 40;
  private static final int CAPACITY_BYTES = 200_000;

  /** One encounter for the file, and one because its installation ends the first. */
  private static final int DEADLINE_ENCOUNTERS = 2;

  /** The revoked number, and the record that the new code needs in the current generation. */
  private static final int BYTES_PER_REVOCATION = 128;

  private final SimulationContext context;
  private final Topology topology;

  /** The current holder of each site's village code. */
  private final List<KeyHolder> holders = new ArrayList<>();

  /** Each phone, with the holder whose code it has. Phones live at two adjoining sites. */
  private final Map<Device, KeyHolder> phones = new LinkedHashMap<>();

  private final Device office;
  private NetworkFile network;
  private long lastSwitchMillis;
  private int maxFileBytes;

  KeyRun(SimulationContext context) {
    this.context = context;
    topology = Topology.getEnrolled(context, SITE_COUNT, false);
    network = topology.network;
    for (int site = 0; site < SITE_COUNT; site++) {
      holders.add(createHolder(network.getZoneMap().findSite(Topology.getPosition(site)), site));
    }
    for (int i = 0; i < 5; i++) {
      phones.put(createDevice("phone" + i, i % 2).createNode(), holders.get(i % 2));
    }
    office = phones.keySet().iterator().next();
  }

  void run() {
    long maxWaitMillis = context.drawElement(List.of(1, 24, 240)) * SimulationContext.HOUR_MILLIS;
    double rotationShare = context.random.nextDouble(0.4);
    for (int step = 0; step < STEP_COUNT; step++) {
      Device phone = context.drawElement(List.copyOf(phones.keySet()));
      phone.scheduleDiskFault(true);
      if (context.drawChance(rotationShare)) {
        rotateKeys();
      } else if (context.drawChance(0.4)) {
        context.nowMillis += context.random.nextLong(maxWaitMillis);
        phones.keySet().forEach(device -> device.callNode(Node::runDueTasks));
      } else if (context.drawChance(0.1)) {
        enrollColleague(phone);
      } else {
        meetUnderFaults(phone, context.drawOther(List.copyOf(phones.keySet()), phone));
      }
      phone.endDiskFault();
    }
    context.nowMillis =
        Math.max(context.nowMillis, lastSwitchMillis + 2 * SimulationContext.DAY_MILLIS);
    Device source = office;
    for (Device phone : phones.keySet()) {
      if (phone != office) {
        checkCatchUp(phone, source);
        source = isRevoked(phone) ? source : phone;
      }
    }
    checkCarriers();
  }

  private static KeyHolder createHolder(int number, int site) {
    return new KeyHolder(number, KeyHolder.Kind.VILLAGE, List.of(Topology.getPosition(site)));
  }

  private Device createDevice(String name, int site) {
    return new Device(context, topology, name, Role.PHONE, CAPACITY_BYTES, site);
  }

  private boolean isRevoked(Device phone) {
    return !holders.contains(phones.get(phone));
  }

  /** Revokes a village's code. Some of its phones get the new one, and the others are stolen. */
  private void rotateKeys() {
    context.count(Statistic.KEY_ROTATIONS);
    int site =
        context.drawChance(0.15)
            ? context.random.nextInt(2)
            : context.random.nextInt(2, SITE_COUNT);
    KeyHolder revoked =
        holders.set(site, createHolder(context.random.nextInt(Integer.MAX_VALUE), site));
    long switchMillis =
        context.nowMillis + context.drawElement(List.of(0, 2, 14)) * SimulationContext.DAY_MILLIS;
    lastSwitchMillis = Math.max(lastSwitchMillis, switchMillis);
    NetworkBuilder builder =
        NetworkBuilder.startUpdate(topology.signingKey, network)
            .revokeCertificate(revoked.number())
            .addKeyGeneration(switchMillis / 1000)
            .removeExpiredKeyGenerations(context.nowMillis / 1000);
    holders.forEach(builder::addKeyHolder);
    network = builder.build();
    context.log(
        "file %s revokes site %s from %s",
        network.getSerialNumber(), site, switchMillis - SimulationContext.START_MILLIS);
    // The first update has records of one generation, and no file needs more than two.
    maxFileBytes =
        maxFileBytes == 0 ? 2 * network.getEncodedLength() : maxFileBytes + BYTES_PER_REVOCATION;
    int generationCount = network.getKeySchedule().getGenerations().size();
    if (network.getEncodedLength() > maxFileBytes || generationCount > 2) {
      throw new Violation(
          "keys",
          "the network file has %s generations in %s bytes; expected at most %s",
          generationCount,
          network.getEncodedLength(),
          maxFileBytes);
    }
    office.retryCall(node -> node.updateNetwork(network));
    for (Device phone : List.copyOf(phones.keySet())) {
      if (revoked.equals(phones.get(phone)) && (phone == office || context.random.nextBoolean())) {
        context.log("%s gets the new code", phone);
        EnrollmentCode code =
            new KeyAuthority(topology.signingKey, network).issueCode(holders.get(site));
        phone.retryCall(node -> node.enroll(code));
        phones.put(phone, holders.get(site));
      }
    }
  }

  /** Two phones scan one code, and the issuer crashes in between. Exactly one must be enrolled. */
  private void enrollColleague(Device issuer) {
    List<EnrollmentCode> codes = new ArrayList<>();
    if (isRevoked(issuer) || !issuer.retryCall(node -> codes.add(node.createOneTimeCode()))) {
      return;
    }
    context.count(Statistic.ONE_TIME_ENROLLMENTS);
    List<Device> claimants = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      Device claimant = createDevice("colleague" + phones.size() + "." + i, issuer.homeSite);
      claimant.code = codes.get(0);
      claimants.add(claimant.createNode());
      meetUnderFaults(claimant, issuer);
      issuer.crash();
    }
    claimants.forEach(claimant -> LinkGroup.meetReliably(context, claimant, issuer, () -> {}));
    claimants.removeIf(claimant -> getState(claimant) != State.ENROLLED);
    if (claimants.size() != 1) {
      throw new Violation(
          "enrollment", "a one-time code of %s enrolls %s phones", issuer, claimants.size());
    }
    phones.put(claimants.get(0), phones.get(issuer));
  }

  private void meetUnderFaults(Device first, Device second) {
    first.colocateWith(second);
    new LinkGroup(context, LinkGroup.Conditions.draw(context))
        .addLink(first, second, context.drawElement(LinkGroup.LINKS))
        .run(() -> {});
  }

  private void checkCatchUp(Device phone, Device source) {
    int serialNumber = network.getSerialNumber();
    int missedCount = serialNumber - phone.getNode().getStatus().networkSerialNumber();
    for (int i = 0; i < DEADLINE_ENCOUNTERS; i++) {
      LinkGroup.meetReliably(context, phone, source, () -> {});
    }
    State state = getState(phone);
    boolean current = phone.getNode().getStatus().networkSerialNumber() == serialNumber;
    boolean revoked = context.countIf(isRevoked(phone), Statistic.REVOKED_PHONES);
    State expected = revoked ? State.REVOKED : State.ENROLLED;
    if (state != expected || !(revoked || current)) {
      throw new Violation(
          "keys", "%s is %s, expected %s; has the last file: %s", phone, state, expected, current);
    }
    context.countIf(missedCount > 1 && !revoked, Statistic.MISSED_ROTATIONS_CAUGHT_UP);
  }

  /**
   * The office writes to a phone that it never meets. Exactly the enrolled phones must carry it.
   */
  private void checkCarriers() {
    byte[] secret = context.createRandomSource().nextBytes(32);
    office.moveTo(0);
    office
        .getNode()
        .getMessenger()
        .importChannel("absent", secret, true, office.getNode().getStatus().currentZone());
    for (Device phone : phones.keySet()) {
      if (phone != office) {
        Messenger messenger = office.getMessenger();
        long id = messenger.send("absent", new byte[1], Envelope.MAX_TTL_SECONDS, null);
        LinkGroup.meetReliably(context, office, phone, () -> {});
        SentMessage.State state = Objects.requireNonNull(messenger.findSentMessage(id)).state();
        if ((state == SentMessage.State.QUEUED) != isRevoked(phone)) {
          throw new Violation(
              "keys", "%s is %s, and leaves a message %s", phone, getState(phone), state);
        }
      }
    }
  }

  private static State getState(Device phone) {
    return phone.getNode().getStatus().enrollment().state();
  }
}
