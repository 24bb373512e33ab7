package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;

/** A recipient that runs release 0.5.0 when a notice arrives, and is upgraded afterwards. */
class LateUpgradeTest extends OfficeFixture {
  private static final int REPEAT_HOURS = 3 * 24;

  @Test
  void blockReturnsFromAReplicaThatWasUpgradedAfterIt() {
    addContact("ben");
    TestEndpoint cai = addContact("cai");
    exchangeAll(RECEIPT_HOURS);
    MemoryStorage backup = alice.storage.copy();
    alice.getMessenger().removeContact("ben");
    acknowledgeWithoutDelivery(alice, "alice", cai);
    exchangeAll(2);
    alice.restart();
    exchangeAll(REPEAT_HOURS);

    restore(alice, backup);
    exchangeAll(RECEIPT_HOURS);

    assertThat(alice.getMessenger().listBlockedContacts()).hasSize(1);
  }

  @Test
  void confirmedNoticeIsNotRepeated() {
    addContact("ben");
    TestEndpoint cai = addContact("cai");
    alice.getMessenger().removeContact("ben");
    settle();
    alice.restart();

    for (int hour = 0; hour < REPEAT_HOURS; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      assertThat(listNotices(cai, alice.takeEnvelopes())).isEmpty();
    }
  }

  @Test
  void officeThatWasUpgradedAfterAReportRetiresThePhoneForThatColleague() {
    TestEndpoint asha = hire("Asha", "Red", "");
    TestEndpoint bina = hire("Bina", "Red", "");
    settle();
    north.getMessenger().getOffice().removeStaff(List.of("asha", "bina"));
    putRows(south, createRow("Asha", "Blue", ""), createRow("Bina", "Green", ""));
    connectWithoutNotices(asha, "Asha");
    connectWithoutNotices(bina, "Bina");
    exchangeAll(2);

    south.getMessenger().replaceContact("Bina");
    exchangeAll(REPEAT_HOURS);

    assertThat(asha.getContact("Bina").problem()).isEqualTo(Contact.Problem.REPLACEMENT_REPORTED);
  }

  private void connectWithoutNotices(TestEndpoint phone, String name) {
    scanCard(phone, south, name.toLowerCase(Locale.ROOT));
    List<byte[]> envelopes = phone.takeEnvelopes();
    // The office expects only the address of message 1 so far.
    south.fetch(listEnvelopesFor(south, envelopes));
    phone.fetch(south.takeEnvelopes());
    sendAcknowledgments(south, name, phone, listNotices(south, envelopes));
  }

  /** Acknowledges the sender's pending notices, as release 0.5.0 does with unknown ones. */
  private void acknowledgeWithoutDelivery(
      TestEndpoint sender, String senderName, TestEndpoint recipient) {
    clock.advanceSeconds(HOUR_SECONDS);
    sendAcknowledgments(
        recipient, senderName, sender, listNotices(recipient, sender.takeEnvelopes()));
  }

  private void sendAcknowledgments(
      TestEndpoint recipient, String senderName, TestEndpoint sender, List<Packet> notices) {
    assertThat(notices).isNotEmpty();
    int[] shortIds = notices.stream().mapToInt(packet -> (int) packet.getId()).toArray();
    recipient.send(senderName, "with the acknowledgments");
    List<byte[]> envelopes = recipient.takeEnvelopes();
    for (byte[] envelope : listEnvelopesFor(sender, envelopes)) {
      inFlight.add(
          rewritePacket(sender, envelope, packet -> packet.withAnswers(shortIds, Packet.NO_IDS)));
    }
  }

  private static List<Packet> listNotices(TestEndpoint recipient, List<byte[]> envelopes) {
    List<Packet> notices = new ArrayList<>();
    for (byte[] envelope : listEnvelopesFor(recipient, envelopes)) {
      rewritePacket(
          recipient,
          envelope,
          packet -> {
            notices.add(packet);
            return packet;
          });
    }
    notices.removeIf(packet -> packet.kind() != Packet.Kind.NOTICE);
    return notices;
  }
}
