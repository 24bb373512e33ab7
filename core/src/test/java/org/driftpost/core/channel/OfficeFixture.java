package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.api.StaffMember;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.NetworkFixtures;
import org.driftpost.core.network.OfficeKeys;
import org.junit.jupiter.api.BeforeEach;

/** The offices North and South, of which alice runs the first, and their workers' phones. */
abstract class OfficeFixture extends GroupFixture {
  /** Longer than a fact, a pair handshake and their receipts take. */
  static final int SETTLE_HOURS = 12;

  final TestEndpoint north = alice;
  final TestEndpoint south = createEndpoint();
  NetworkFile network = NETWORK;

  @BeforeEach
  void listOffices() {
    publishOffice("North", north, false);
    publishOffice("South", south, false);
  }

  /** Signs the change, and installs it on every endpoint. */
  void publishOffice(String name, TestEndpoint office, boolean isRevoked) {
    publishOffice(name, office, isRevoked, 0);
  }

  void publishOffice(String name, TestEndpoint office, boolean isRevoked, long theftSeconds) {
    byte[] key = office.getMessenger().getOffice().getPublicKey();
    network =
        NetworkBuilder.startUpdate(NetworkFixtures.SIGNING_KEY, network)
            .putOffice(new OfficeKeys.OfficeEntry(name, key, isRevoked, theftSeconds))
            .build();
    endpoints.forEach(endpoint -> endpoint.installNetwork(network));
  }

  /** The worker's ID is the name in lower case, and everyone is on the list "All". */
  static StaffEntry createRow(String name, String team, String supervisorId) {
    return new StaffEntry(
        name.toLowerCase(Locale.ROOT), name, "Ridge", team, supervisorId, List.of("All"));
  }

  static void putRows(TestEndpoint office, StaffEntry... rows) {
    office.getMessenger().getOffice().putStaff(List.of(rows));
    office.getMessenger().getOffice().finishSync();
  }

  static void removeRow(TestEndpoint office, String staffId) {
    office.getMessenger().getOffice().removeStaff(List.of(staffId));
  }

  static StaffMember getWorker(TestEndpoint office, String staffId) {
    return office.getMessenger().getOffice().listStaff().stream()
        .filter(worker -> worker.entry().id().equals(staffId))
        .findFirst()
        .orElseThrow();
  }

  TestEndpoint createPhone() {
    TestEndpoint phone = createEndpoint();
    phone.installNetwork(network);
    return phone;
  }

  TestEndpoint scanCard(TestEndpoint phone, TestEndpoint office, String staffId) {
    phone.getMessenger().acceptInvitation("", getWorker(office, staffId).card());
    return phone;
  }

  /** Adds the row at North, and returns the phone that has scanned its card. */
  TestEndpoint hire(String name, String team, String supervisorId) {
    StaffEntry row = createRow(name, team, supervisorId);
    putRows(north, row);
    return scanCard(createPhone(), north, row.id());
  }

  /** Exchanges all envelopes for long enough, and checks that no change was left unmarked. */
  void settle(TestEndpoint... offline) {
    exchangeAll(SETTLE_HOURS, offline);
    endpoints.forEach(
        endpoint ->
            assertThat(endpoint.endpoint.checkReconciled())
                .as(() -> "reconciliation of " + describeContacts(endpoint))
                .isTrue());
  }

  /** Returns each contact's name, with its problem or an open question. */
  static List<String> describeContacts(TestEndpoint endpoint) {
    return endpoint.getMessenger().listContacts().stream()
        .map(
            contact ->
                contact.name()
                    + (contact.problem() != null
                        ? " " + contact.problem()
                        : contact.state() != Contact.State.ESTABLISHED
                            ? " " + contact.state()
                            : ""))
        .toList();
  }

  /** Writes to everything that the phone can still write to. */
  static void sendToAll(TestEndpoint phone, String text) {
    for (Contact contact : phone.getMessenger().listContacts()) {
      try {
        phone.send(contact.name(), text);
      } catch (RefusedException refusal) {
        assertThat(refusal.getCode()).isEqualTo("contact_blocked");
      }
    }
  }
}
