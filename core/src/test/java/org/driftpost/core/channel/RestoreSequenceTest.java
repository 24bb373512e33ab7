package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator's rare sequences of restores, which journal/bugs/GR180.md describes. */
class RestoreSequenceTest extends GroupFixture {
  private final TestEndpoint ben = addContact("ben");

  @Test
  void answerToARequestOfAnEarlierWeekArrivesAfterItsFirstEnvelopesAreLost() {
    MemoryStorage backup = alice.storage.copy();
    ben.restore(ben.storage.copy());
    List<byte[]> oldRequests = ben.takeEnvelopes();
    alice.fetch(oldRequests);
    exchangeAll(RECEIPT_HOURS);
    inFlight.clear();
    clock.advanceSeconds(2 * DAY_SECONDS);
    alice.restore(backup);
    alice.fetch(oldRequests);
    // Each erasure makes the answer take further addresses, until the first four are used up.
    for (int erasure = 0; erasure < 6; erasure++) {
      alice.takeEnvelopes();
      alice.endpoint.resealPending();
    }

    alice.send("ben", "after the reset");
    exchangeAll(6);

    assertThat(ben.receiveAllTexts()).containsExactly("after the reset");
  }

  @Test
  void repeatsOfAResetReplaceItsUnsentEnvelopes() {
    alice.restore(alice.storage.copy());
    for (int hour = 0; hour < 40; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      alice.runDueTasks();
    }

    ben.fetch(List.of());
    assertThat(alice.takeEnvelopes())
        .filteredOn(envelope -> ben.getInternals().isOnChain(ReceiveChain.Kind.RECOVERY, envelope))
        .hasSize(1);
  }

  @Test
  void cancellationOfAResendAfterARestoreCanBeRepeated() {
    long id = alice.send("ben", "queued in the backup");
    restore(alice, alice.storage.copy());
    assertRefused("already_sent", () -> alice.getMessenger().cancelMessage(id));
    long resendId = alice.getMessenger().resendMessage(id);

    alice.getMessenger().cancelMessage(resendId);
    alice.getMessenger().cancelMessage(resendId);
    exchangeAll(RECEIPT_HOURS);

    assertThat(ben.receiveAllTexts()).isEmpty();
  }

  @Test
  void blockEndsTheRequestOfADeviceThatHasUsedAnInvitationOfTheBackup() {
    String invitation = alice.getMessenger().createInvitation("second");
    restore(alice, alice.storage.copy());
    ben.getMessenger().acceptInvitation("alice", invitation);
    alice.fetch(ben.takeEnvelopes());
    assertThat(alice.getContact("second").problem()).isEqualTo(Contact.Problem.RECONNECT_REQUESTED);

    alice.getMessenger().removeContact("ben");

    assertThat(alice.getContact("second").problem()).isNull();
    assertThat(alice.getContact("second").hasInvitation()).isTrue();
  }

  @Test
  void headerFromOneMemberEndsTheRequestToAnother() {
    TestEndpoint cai = addContact("cai");
    TestEndpoint dawa = addContact("dawa");
    connect(ben, "ben", cai, "cai");
    connect(ben, "ben", dawa, "dawa");
    MemoryStorage backup = ben.storage.copy();
    createGroup(false, "ben", "cai", "dawa");
    cai.disableBundles();
    restore(ben, backup);
    cai.send("group", "from cai");
    dawa.send("group", "from dawa");
    ben.takeEnvelopes();
    ben.fetch(dawa.takeEnvelopes());
    ben.fetch(cai.takeEnvelopes());

    for (int hour = 0; hour < 48; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      cai.fetch(ben.takeEnvelopes());
      for (byte[] envelope : cai.takeEnvelopes()) {
        ben.fetch(List.of(envelope));
        assertThat(ben.endpoint.checkReconciled()).isTrue();
      }
    }
    assertThat(ben.getMessenger().findContact("group")).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000, 1_000_000})
  void restoreWithALowerGenerationRecoversByDirectExchangesAlone(long bytesPerSecond) {
    endpoints.forEach(endpoint -> endpoint.bytesPerSecond = bytesPerSecond);
    MemoryStorage backup = alice.storage.copy();
    clock.advanceSeconds(600);
    alice.restore(backup);
    meetAll();
    clock.advanceSeconds(-300);
    alice.restore(backup);

    for (int hour = 0; hour < 4; hour++) {
      clock.advanceSeconds(HOUR_SECONDS);
      meetAll();
    }

    assertThat(alice.getContact("ben").state()).isEqualTo(Contact.State.ESTABLISHED);
    alice.send("ben", "to ben");
    ben.send("alice", "to alice");
    meetAll();
    assertThat(ben.receiveTexts()).containsExactly("to ben");
    assertThat(alice.receiveTexts()).containsExactly("to alice");
  }
}
