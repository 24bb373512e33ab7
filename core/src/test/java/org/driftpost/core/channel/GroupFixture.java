package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.testing.MemoryStorage;

/**
 * Alice, who creates the groups, her contacts, and a network that keeps envelopes to their expiry.
 */
abstract class GroupFixture extends EndpointPairFixture {
  final List<TestEndpoint> endpoints = new ArrayList<>(List.of(alice));
  final List<byte[]> inFlight = new ArrayList<>();
  private long nextSeed = 10;

  TestEndpoint createEndpoint() {
    TestEndpoint endpoint = new TestEndpoint(clock, NETWORK, nextSeed++);
    endpoints.add(endpoint);
    return endpoint;
  }

  TestEndpoint addContact(String name) {
    TestEndpoint endpoint = createEndpoint();
    connect(alice, "alice", endpoint, name);
    return endpoint;
  }

  /** Each name is that of the endpoint before it. */
  static void connect(
      TestEndpoint first, String firstName, TestEndpoint second, String secondName) {
    second
        .getMessenger()
        .acceptInvitation(firstName, first.getMessenger().createInvitation(secondName));
    TestEndpoint.exchangeDirectly(first, second);
  }

  /** Creates "group", which every endpoint that is offered it accepts, and lets all traffic end. */
  void createGroup(boolean announceOnly, String... names) {
    alice.getMessenger().createGroup("group", List.of(names), announceOnly);
    exchangeAll(1);
    endpoints.forEach(GroupFixture::acceptGroup);
    exchangeAll(RECEIPT_HOURS + 2);
  }

  static void acceptGroup(TestEndpoint endpoint) {
    Contact group = endpoint.getMessenger().findContact("group");
    if (group != null && group.state() == Contact.State.INTRODUCED) {
      endpoint.confirmContact("group");
    }
  }

  void setMembers(String... names) {
    alice.getMessenger().setGroupMembers(alice.getContact("group").id(), List.of(names));
  }

  /** Gives alice's contact {@code name} a new device. */
  TestEndpoint replaceDevice(String name) {
    TestEndpoint device = createEndpoint();
    device.getMessenger().acceptInvitation("alice", alice.getMessenger().replaceContact(name));
    TestEndpoint.exchangeDirectly(alice, device);
    return device;
  }

  /** Makes {@code reporter} replace the device of one contact, and report that to another. */
  static void reportReplacement(TestEndpoint reporter, String replacedName, String recipientName) {
    reporter.getMessenger().replaceContact(replacedName);
    reporter
        .getMessenger()
        .reportReplacement(
            reporter.getContact(replacedName).id(), reporter.getContact(recipientName).id());
  }

  /** Shows all envelopes to every endpoint that is not {@code offline}, once an hour. */
  void exchangeAll(int hourCount, TestEndpoint... offline) {
    List<TestEndpoint> online = new ArrayList<>(endpoints);
    online.removeAll(List.of(offline));
    for (int hour = 0; hour < hourCount; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      online.forEach(endpoint -> inFlight.addAll(endpoint.takeEnvelopes()));
      inFlight.removeIf(
          envelope -> Envelope.getExpirySeconds(envelope, 0) * 1000 < clock.getWallMillis());
      online.forEach(endpoint -> endpoint.fetch(inFlight));
    }
  }

  /** Runs three direct exchanges, a second apart, between each two endpoints that are online. */
  void meetAll(TestEndpoint... offline) {
    List<TestEndpoint> online = new ArrayList<>(endpoints);
    online.removeAll(List.of(offline));
    for (int round = 0; round < 3; round++) {
      clock.advanceSeconds(1);
      for (int index = 0; index < online.size(); index++) {
        for (TestEndpoint other : online.subList(0, index)) {
          TestEndpoint.exchangeDirectly(other, online.get(index));
        }
      }
    }
  }

  /** Restores a backup between two idle hours. */
  void restore(TestEndpoint endpoint, MemoryStorage backup) {
    clock.advanceSeconds(HOUR_SECONDS);
    endpoint.restore(backup);
    clock.advanceSeconds(HOUR_SECONDS);
  }

  /** Returns the envelope sealed again after {@code editor}, if it is for {@code recipient}. */
  static byte[] rewritePacket(
      TestEndpoint recipient, byte[] envelope, UnaryOperator<Packet> editor) {
    recipient.fetch(List.of());
    return recipient.getInternals().rewritePackets(envelope, editor);
  }

  static List<byte[]> listEnvelopesFor(TestEndpoint recipient, List<byte[]> envelopes) {
    recipient.fetch(List.of());
    return envelopes.stream().filter(each -> recipient.getInternals().isRecipientOf(each)).toList();
  }

  static Contact.Membership getMembership(TestEndpoint endpoint) {
    return endpoint.getContact("group").group().membership();
  }

  static List<String> listMemberNames(TestEndpoint endpoint) {
    return endpoint.getContact("group").group().memberIds().stream()
        .map(id -> endpoint.getMessenger().findContact(id).name())
        .toList();
  }

  /** Returns "name STATE" for each recipient. */
  static List<String> listStates(TestEndpoint sender, long messageId) {
    return sender.getMessenger().listRecipients(messageId).stream()
        .map(recipient -> recipient.name() + " " + recipient.state())
        .toList();
  }

  static SentMessage.State getState(TestEndpoint sender, long messageId) {
    return sender.getMessenger().findSentMessage(messageId).state();
  }

  /** Returns "conversation: text" for each message in the inbox. */
  static List<String> describeInbox(TestEndpoint endpoint) {
    return endpoint.getMessenger().listInbox(null, Integer.MAX_VALUE).stream()
        .map(message -> message.from() + ": " + new String(message.text(), UTF_8))
        .toList();
  }
}
