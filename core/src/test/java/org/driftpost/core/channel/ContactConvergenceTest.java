package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.driftpost.core.channel.ContactModel.Message;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Contact.Problem;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random invitations, introductions, teams, replacements, blocks and restores on a lossy network.
 * {@link ContactModel} checks each step, and in the end all devices that consent are connected.
 */
class ContactConvergenceTest extends GroupFixture {

  private static final int STEP_COUNT = 70;
  private static final int NAME_COUNT = 12;
  private static final List<Integer> STEP_SECONDS = List.of(0, 1, 1, 600, 1200, 9000);

  /** With the hours between them, more than the longest interval of a handshake's repeats. */
  private static final int SETTLING_ROUND_COUNT = 8;

  /** Each step has its own seed, so a debugger can leave out those that a failure does not need. */
  final Set<Integer> skippedSteps = new HashSet<>();

  private final List<ContactModel> devices = new ArrayList<>();
  private final Map<ContactModel, MemoryStorage> backups = new HashMap<>();
  private final Map<String, Message> messages = new LinkedHashMap<>();
  private final List<String> invitations = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();
  private Random stepSeeds;
  private Random random;
  private boolean hasRestores;

  static IntStream listSeeds() {
    return IntStream.range(Integer.getInteger("firstSeed", 0), Integer.getInteger("endSeed", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void contactsKeepTheirIdentityAndConnect(int seed) {
    stepSeeds = new Random(seed * 0x9e3779b97f4a7c15L);
    hasRestores = seed % 2 == 1;
    endpoints.clear();
    for (int index = 0; index < 2 + seed % 3; index++) {
      devices.add(new ContactModel(createEndpoint(), "device" + index));
    }
    try {
      runScenario();
    } catch (AssertionError | RuntimeException failure) {
      devices.forEach(device -> trace.add(device.label + " " + describeContacts(device)));
      throw new AssertionError(
          "seed " + seed + ": " + failure.getMessage() + "\n" + String.join("\n", trace), failure);
    }
  }

  @Test
  void mergesOfRepeatedInvitationsKeepTheOrder() {
    contactsKeepTheirIdentityAndConnect(25719);
  }

  private void runScenario() {
    for (ContactModel device : devices.subList(1, devices.size())) {
      connect(devices.get(0).endpoint, "device0", device.endpoint, device.label);
    }
    devices.forEach(device -> backups.put(device, device.endpoint.storage.copy()));
    for (int step = 0; step < STEP_COUNT; step++) {
      random = new Random(stepSeeds.nextLong());
      clock.advanceSeconds(selectItem(STEP_SECONDS));
      if (skippedSteps.contains(step)) {
        continue;
      }
      trace.add("time " + clock.getWallMillis() / 1000);
      try {
        runRandomStep(selectItem(devices));
      } catch (RefusedException refusal) {
        trace.add("  refused: " + refusal.getMessage());
      }
      checkInvariants();
    }
    for (int round = 0; round < SETTLING_ROUND_COUNT; round++) {
      trace.add("settling round " + round);
      devices.forEach(this::resolveProblems);
      exchangeAndCheck(RECEIPT_HOURS / 3, 3);
    }
    checkConnections();
  }

  private void runRandomStep(ContactModel device) {
    switch (random.nextInt(24)) {
      case 0, 1 -> inviteDevice(device);
      case 2 -> acceptInvitation(device, selectItem(invitations));
      case 3 -> replaceContact(device);
      case 4, 5 -> introduceContacts(device);
      case 6 -> changeTeam(device);
      case 7, 8, 9, 10 -> decideContact(device, random.nextInt(5) > 0);
      case 11 -> removeContact(device);
      case 12 -> unblockContact(device);
      case 13 -> restartOrRestore(device);
      case 14, 15, 16, 17 -> sendMessage(device, selectItem(device.listPeople()));
      case 18, 19, 20 -> meetDevice(device, selectPeer(device));
      default -> exchangeWithFaults();
    }
  }

  private void inviteDevice(ContactModel device) {
    String name = selectName();
    recordStep(device, "invites " + name);
    String uri = device.getMessenger().createInvitation(name);
    device.releaseName(name);
    offerInvitation(device, uri);
  }

  private void replaceContact(ContactModel device) {
    Contact contact = selectItem(device.listPeople());
    recordStep(device, "replaces " + contact.name());
    device.releaseDevice(contact.id());
    offerInvitation(device, device.getMessenger().replaceContact(contact.name()));
  }

  private void offerInvitation(ContactModel inviter, String uri) {
    invitations.add(uri);
    if (random.nextInt(4) > 0) {
      checkInvariants();
      acceptInvitation(selectPeer(inviter), uri);
    }
  }

  private void acceptInvitation(ContactModel device, String uri) {
    String name = selectName();
    recordStep(device, "accepts invitation " + invitations.indexOf(uri) + " as " + name);
    Contact holder = device.getMessenger().findContact(name);
    device.getMessenger().acceptInvitation(name, uri);
    device.releaseName(name);
    if (holder != null && holder.problem() == Problem.REPLACEMENT_OFFERED) {
      device.releaseDevice(holder.id());
    }
  }

  private void introduceContacts(ContactModel device) {
    Contact first = selectItem(device.listPeople());
    Contact second = selectItem(device.listPeople());
    recordStep(device, "introduces " + first.name() + " and " + second.name());
    device.getMessenger().introduceContacts(first.name(), second.name());
  }

  private void changeTeam(ContactModel device) {
    List<String> names =
        device.listPeople().stream()
            .filter(contact -> contact.state() == Contact.State.ESTABLISHED)
            .filter(contact -> contact.problem() == null && random.nextInt(5) > 0)
            .map(Contact::name)
            .toList();
    recordStep(device, "sets its team to " + names);
    Contact team = device.getMessenger().findContact("team of " + device.label);
    if (team == null) {
      device.getMessenger().createGroup("team of " + device.label, names, false);
    } else {
      device.getMessenger().setGroupMembers(team.id(), names);
    }
  }

  private void decideContact(ContactModel device, boolean accepts) {
    Contact contact =
        selectItem(
            device.getMessenger().listContacts().stream()
                .filter(each -> each.state() == Contact.State.INTRODUCED || each.problem() != null)
                .toList());
    decideContact(device, contact, accepts);
  }

  private void decideContact(ContactModel device, Contact contact, boolean accepts) {
    recordStep(
        device, (accepts ? "confirms " : "declines ") + contact.name() + " " + contact.problem());
    if (accepts) {
      device.releaseDevice(contact.id());
      device.getMessenger().confirmContact(contact.id());
    } else {
      device.getMessenger().declineContact(contact.id());
      if (contact.state() == Contact.State.INTRODUCED) {
        device.releaseName(contact.name());
      }
    }
  }

  private void removeContact(ContactModel device) {
    Contact contact = selectItem(device.listPeople());
    recordStep(device, "removes " + contact.name());
    device.getMessenger().removeContact(contact.name());
  }

  private void unblockContact(ContactModel device) {
    Contact contact = selectItem(device.getMessenger().listBlockedContacts());
    recordStep(device, "unblocks " + contact.name());
    device.getMessenger().unblockContact(contact.id());
  }

  private void restartOrRestore(ContactModel device) {
    if (!hasRestores) {
      recordStep(device, "restarts");
      device.endpoint.restart();
    } else if (random.nextBoolean()) {
      recordStep(device, "backs up");
      backups.put(device, device.endpoint.storage.copy());
    } else {
      recordStep(device, "restores");
      device.endpoint.restore(backups.get(device));
      device.handleRestore();
    }
  }

  private String sendMessage(ContactModel device, Contact contact) {
    String text = Integer.toString(messages.size());
    recordStep(device, "sends " + text + " to " + contact.name());
    long id = device.endpoint.send(contact.name(), text);
    messages.put(text, new Message(device, id, contact.id(), new HashSet<>()));
    return text;
  }

  private void meetDevice(ContactModel device, ContactModel peer) {
    int recordCount = random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(10);
    recordStep(device, "meets " + peer.label + " for " + recordCount + " records");
    TestEndpoint.exchangeDirectly(device.endpoint, peer.endpoint, recordCount);
  }

  private void exchangeWithFaults() {
    trace.add("carriers lose and delay envelopes");
    for (TestEndpoint endpoint : endpoints) {
      endpoint.takeEnvelopes().stream()
          .filter(unused -> random.nextInt(5) > 0)
          .forEach(inFlight::add);
    }
    for (TestEndpoint endpoint : endpoints) {
      endpoint.fetch(inFlight.stream().filter(unused -> random.nextInt(3) > 0).toList());
    }
  }

  /** Confirms each offer and request, and declines a report that has no offer. */
  private void resolveProblems(ContactModel device) {
    for (Contact listed : device.getMessenger().listContacts()) {
      Contact contact = device.getMessenger().findContact(listed.id());
      if (contact != null && needsDecision(contact)) {
        decideContact(
            device,
            contact,
            contact.problem() != Problem.REPLACEMENT_REPORTED
                && contact.problem() != Problem.ROSTER_FROZEN);
        checkInvariants();
      }
    }
  }

  private static boolean needsDecision(Contact contact) {
    return contact.state() == Contact.State.INTRODUCED
        || (contact.problem() != null
            && contact.problem() != Problem.UNANSWERED
            && contact.problem() != Problem.INVITATION_USED);
  }

  private void exchangeAndCheck(int exchangeCount, int intervalHours) {
    for (int count = 0; count < exchangeCount; count++) {
      clock.advanceSeconds((intervalHours - 1L) * HOUR_SECONDS);
      exchangeAll(1);
      checkInvariants();
    }
  }

  private void checkInvariants() {
    for (Message message : messages.values()) {
      message.allowedDevices().add(message.author().findConfirmedDevice(message.contactId()));
    }
    devices.forEach(device -> device.checkInvariants(messages));
  }

  /** Two devices that have each other as contacts deliver, and each knows what the other lacks. */
  private void checkConnections() {
    Map<String, ContactModel> recipients = new LinkedHashMap<>();
    for (ContactModel device : devices) {
      for (ContactModel peer : devices) {
        if (hasUsableContact(device, peer) && hasUsableContact(peer, device)) {
          recipients.put(sendMessage(device, device.listContactsOf(peer).get(0)), peer);
        }
      }
    }
    exchangeAndCheck(RECEIPT_HOURS / 3, 3);
    recipients.forEach(
        (text, peer) ->
            assertThat(peer.listInboxTexts()).as("%s is connected", peer.label).contains(text));
    recipients.forEach((text, peer) -> checkLosses(messages.get(text), peer));
  }

  private void checkLosses(Message probe, ContactModel peer) {
    Messenger messenger = probe.author().getMessenger();
    Predicate<Message> isOnlyForPeer =
        message ->
            message.allowedDevices().stream()
                .allMatch(hash -> hash == 0 || hash == peer.deviceHash);
    for (SentMessage sent : messenger.listOutbox(null, Integer.MAX_VALUE)) {
      String text = new String(sent.text(), UTF_8);
      if (sent.contactId() == probe.contactId()
          && sent.state() == SentMessage.State.DELIVERED
          && sent.refusedCount() == 0
          && isOnlyForPeer.test(messages.get(text))) {
        assertThat(peer.listInboxTexts()).as("%s has what is delivered", peer.label).contains(text);
      }
    }
  }

  private static boolean hasUsableContact(ContactModel device, ContactModel peer) {
    return device.listContactsOf(peer).stream()
        .anyMatch(contact -> contact.problem() == null || contact.problem() == Problem.UNANSWERED);
  }

  private void recordStep(ContactModel device, String description) {
    trace.add(device.label + " " + description + "; before: " + describeContacts(device));
  }

  private List<String> describeContacts(ContactModel device) {
    List<String> descriptions = new ArrayList<>();
    for (Contact contact : device.listPeople()) {
      long hash = device.findConfirmedDevice(contact.id());
      String peer =
          devices.stream()
              .filter(each -> each.deviceHash == hash)
              .map(each -> each.label)
              .findAny()
              .orElse("none");
      descriptions.add(
          contact.name()
              + "="
              + peer
              + " "
              + contact.state()
              + (contact.problem() == null ? "" : " " + contact.problem()));
    }
    return descriptions;
  }

  private String selectName() {
    return "name" + random.nextInt(NAME_COUNT);
  }

  private ContactModel selectPeer(ContactModel device) {
    return selectItem(devices.stream().filter(other -> !other.equals(device)).toList());
  }

  private <T> T selectItem(List<T> items) {
    if (items.isEmpty()) {
      throw new RefusedException("there is nothing to select");
    }
    return items.get(random.nextInt(items.size()));
  }
}
