package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Conversation;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Invitation;

/** What the owner of one device has seen, against which each later state is checked. */
final class ContactModel {
  /** A private message, and the devices that its contact has had with the owner's consent since. */
  record Message(ContactModel author, long id, long contactId, Set<Long> allowedDevices) {}

  final TestEndpoint endpoint;
  final String label;
  final long deviceHash;
  int restoreCount;

  private final Map<String, Long> contactIdsByName = new HashMap<>();
  private final Map<Long, Long> devicesByContactId = new HashMap<>();
  private final Set<String> listedTexts = new HashSet<>();
  private final Set<String> receivedTexts = new HashSet<>();

  ContactModel(TestEndpoint endpoint, String label) {
    this.endpoint = endpoint;
    this.label = label;
    deviceHash = Fields.hash64(Invitation.parse(getMessenger().createInvitation("x")).staticKey());
    getMessenger().removeContact("x");
  }

  Messenger getMessenger() {
    return endpoint.getMessenger();
  }

  List<Contact> listPeople() {
    return getMessenger().listContacts().stream().filter(each -> each.group() == null).toList();
  }

  /** Returns the hash of the device that gets the contact's private messages, or 0. */
  long findConfirmedDevice(long contactId) {
    return endpoint.getInternals().findConfirmedDevice(contactId);
  }

  List<Contact> listContactsOf(ContactModel peer) {
    return listPeople().stream()
        .filter(contact -> findConfirmedDevice(contact.id()) == peer.deviceHash)
        .toList();
  }

  /** Records that the owner has given {@code name} to a contact, or has declined its holder. */
  void releaseName(String name) {
    contactIdsByName.remove(name);
  }

  /** Records that the owner has decided about the contact's device. */
  void releaseDevice(long contactId) {
    devicesByContactId.keySet().removeIf(id -> resolveId(id) == contactId);
  }

  void handleRestore() {
    restoreCount++;
    contactIdsByName.clear();
    devicesByContactId.clear();
    listedTexts.clear();
  }

  List<String> listInboxTexts() {
    return getMessenger().listInbox(null, Integer.MAX_VALUE).stream()
        .map(message -> new String(message.text(), UTF_8))
        .toList();
  }

  /** {@code messages} is keyed by text, which is the message's index in the order of writing. */
  void checkInvariants(Map<String, Message> messages) {
    checkNames();
    checkDevices();
    for (String text : endpoint.receiveTexts()) {
      assertThat(receivedTexts.add(text)).as("%s receives %s once", label, text).isTrue();
      if (messages.containsKey(text)) {
        assertThat(messages.get(text).allowedDevices())
            .as("%s may read %s", label, text)
            .contains(deviceHash);
      }
    }
    checkConversations(messages);
  }

  /** Returns 0 for a contact that is removed. */
  long resolveId(long contactId) {
    Contact contact = getMessenger().findContact(contactId);
    return contact == null || contact.state() == Contact.State.REMOVED ? 0 : contact.id();
  }

  private void checkNames() {
    contactIdsByName.values().removeIf(id -> resolveId(id) == 0);
    contactIdsByName.forEach(
        (name, id) ->
            assertThat(getMessenger().findContact(name))
                .as("%s keeps the name %s", label, name)
                .isNotNull()
                .returns(resolveId(id), Contact::id));
    listPeople().forEach(contact -> contactIdsByName.put(contact.name(), contact.id()));
  }

  private void checkDevices() {
    devicesByContactId.keySet().removeIf(id -> resolveId(id) == 0);
    devicesByContactId.forEach(
        (id, device) ->
            assertThat(endpoint.getInternals().findBoundDevice(id))
                .as("%s keeps the device of a contact", label)
                .isIn(0L, device));
    List<Long> devices = new ArrayList<>();
    for (Contact contact : listPeople()) {
      long device = endpoint.getInternals().findBoundDevice(contact.id());
      if (device != 0) {
        devicesByContactId.put(contact.id(), device);
      }
      if (endpoint.getInternals().isHeld(contact.id())) {
        // A held contact gets no probe, so a hold without a problem would pass unnoticed.
        assertThat(contact.problem())
            .as("%s shows the hold of %s", label, contact.name())
            .isNotNull();
      } else if (device != 0) {
        devices.add(device);
      }
    }
    assertThat(devices).as("%s has one contact for each device", label).doesNotHaveDuplicates();
  }

  private void checkConversations(Map<String, Message> messages) {
    List<String> texts = new ArrayList<>();
    for (Conversation conversation : getMessenger().listConversations(0).conversations()) {
      Conversation.Page page =
          getMessenger().listConversation(conversation.contact().id(), null, true, 1000);
      texts.addAll(EndpointPairFixture.describePage(page));
      checkOrder(page, messages);
    }
    texts.removeIf(text -> text.startsWith("gap"));
    assertThat(texts).as("%s shows each message once", label).doesNotHaveDuplicates();
    listedTexts.addAll(listInboxTexts());
    listedTexts.addAll(texts);
    assertThat(new HashSet<>(texts)).as("%s hides no message", label).isEqualTo(listedTexts);
  }

  private void checkOrder(Conversation.Page page, Map<String, Message> messages) {
    Map<List<Object>, Integer> latestIndexes = new HashMap<>();
    for (Conversation.Item item : page.items()) {
      ReceivedMessage received = item.received();
      String text = received == null ? "" : new String(received.text(), UTF_8);
      Message message = messages.get(text);
      if (message != null) {
        int index = Integer.parseInt(text);
        Integer previous = latestIndexes.put(List.of(message.author(), message.contactId()), index);
        assertThat(previous == null || previous < index)
            .as("%s keeps the order of %s and %s", label, index, previous)
            .isTrue();
      }
    }
  }
}
