package org.driftpost.replay.fault;

import static org.driftpost.replay.fault.Violation.failIf;

import java.util.ArrayList;
import java.util.HashMap;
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

  /** They live at two adjoining sites. The first is the office. */
  private final List<Device> phones = new ArrayList<>();

  private final Map<Device, KeyHolder> holdersByPhone = new HashMap<>();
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
      phones.add(createDevice("phone" + i, i % 2).createNode());
      holdersByPhone.put(phones.get(i), holders.get(i % 2));
    }
    office = phones.get(0);
  }

  void run() {
    long maxWaitMillis = context.drawElement(List.of(1, 24, 240)) * SimulationContext.HOUR_MILLIS;
    double rotationShare = context.random.nextDouble(0.4);
    for (int step = 0; step < STEP_COUNT; step++) {
      Device phone = context.drawElement(phones);
      phone.scheduleDiskFault(true);
      if (context.drawChance(rotationShare)) {
        rotateKeys();
      } else if (context.drawChance(0.4)) {
        context.nowMillis += context.random.nextLong(maxWaitMillis);
        phones.forEach(device -> device.callNode(Node::runDueTasks));
      } else if (context.drawChance(0.1)) {
        enrollColleague(phone);
      } else {
        meetUnderFaults(phone, context.drawOther(phones, phone));
      }
      phone.endDiskFault();
    }
    context.nowMillis =
        Math.max(context.nowMillis, lastSwitchMillis + 2 * SimulationContext.DAY_MILLIS);
    Device source = office;
    for (Device phone : phones.subList(1, phones.size())) {
      checkCatchUp(phone, source);
      source = isRevoked(phone) ? source : phone;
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
    return !holders.contains(holdersByPhone.get(phone));
  }

  /** Revokes a village's code. Some of its phones get the new one, and the others are stolen. */
  private void rotateKeys() {
    context.count(Statistic.KEY_ROTATIONS);
    boolean hasPhones = context.drawChance(0.15);
    int site = hasPhones ? context.random.nextInt(2) : context.random.nextInt(2, SITE_COUNT);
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
    int generationCount = network.getKeySchedule().generations().size();
    int fileBytes = network.getEncodedLength();
    failIf(generationCount > 2, "keys", "the network file has %s generations", generationCount);
    if (fileBytes > maxFileBytes) {
      throw new Violation("keys", "the file has %s bytes, over %s", fileBytes, maxFileBytes);
    }
    office.retryCall(node -> node.updateNetwork(network));
    for (Device phone : phones) {
      if (revoked.equals(holdersByPhone.get(phone))
          && (phone == office || context.random.nextBoolean())) {
        context.log("%s gets the new code", phone);
        EnrollmentCode code =
            new KeyAuthority(topology.signingKey, network).issueCode(holders.get(site));
        phone.retryCall(node -> node.enroll(code));
        holdersByPhone.put(phone, holders.get(site));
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
    claimants.forEach(claimant -> LinkGroup.meetReliably(claimant, issuer));
    claimants.removeIf(claimant -> getState(claimant) != State.ENROLLED);
    if (claimants.size() != 1) {
      throw new Violation(
          "enrollment", "a one-time code of %s enrolls %s phones", issuer, claimants.size());
    }
    phones.addAll(claimants);
    holdersByPhone.put(claimants.get(0), holdersByPhone.get(issuer));
  }

  private void meetUnderFaults(Device first, Device second) {
    first.colocateWith(second);
    LinkGroup.runEncounter(
        first, second, LinkGroup.Conditions.draw(context), context.drawElement(LinkGroup.LINKS));
  }

  private void checkCatchUp(Device phone, Device source) {
    int serialNumber = network.getSerialNumber();
    int missedCount = serialNumber - phone.getNode().getStatus().networkSerialNumber();
    for (int i = 0; i < DEADLINE_ENCOUNTERS; i++) {
      LinkGroup.meetReliably(phone, source);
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

  /** The office writes to an absent phone. Exactly the enrolled phones must carry the message. */
  private void checkCarriers() {
    byte[] secret = context.createRandomSource().nextBytes(32);
    office.moveTo(0);
    Messenger messenger = office.getMessenger();
    messenger.importChannel("absent", secret, true, office.getNode().getStatus().currentZone());
    for (Device phone : phones.subList(1, phones.size())) {
      long id = messenger.send("absent", new byte[1], Envelope.MAX_TTL_SECONDS, null);
      LinkGroup.meetReliably(office, phone);
      SentMessage.State state = Objects.requireNonNull(messenger.findSentMessage(id)).state();
      if ((state == SentMessage.State.QUEUED) != isRevoked(phone)) {
        throw new Violation(
            "keys", "%s is %s, and leaves a message %s", phone, getState(phone), state);
      }
    }
  }

  private static State getState(Device phone) {
    return phone.getNode().getStatus().enrollment().state();
  }
}
