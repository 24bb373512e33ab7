package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Chandra's phone scans Bina's card and then its own. Asha is Bina's teammate. */
class MisboundDeviceTest extends OfficeFixture {
  private final TestEndpoint asha = createEndpoint();
  private final TestEndpoint bina = createEndpoint();
  private final TestEndpoint chandra = createEndpoint();

  @BeforeEach
  void connectAsha() {
    putRows(north, createRow("Asha", "Red", ""), createRow("Bina", "Red", ""));
    scanCard(asha, north, "asha");
    settle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementKeepsBothWorkersApart(boolean connectsBinaFirst) {
    scanWrongCard("Red", "");
    scanOwnCard();
    if (connectsBinaFirst) {
      connectBina();
    }
    north.restart();
    asha.restart();

    TestEndpoint replacement = replaceChandrasPhone(north);
    if (!connectsBinaFirst) {
      connectBina();
    }

    assertSeparateContacts(replacement);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondOfficeIntroducesAndReplacesThePhone(boolean joinsSouthFirst) {
    if (joinsSouthFirst) {
      joinSouth();
    }
    scanWrongCard("Green", "");
    scanOwnCard();
    connectBina();
    if (!joinsSouthFirst) {
      joinSouth();
    }
    assertSeparateContacts(chandra);

    assertSeparateContacts(replaceChandrasPhone(south));
  }

  /** North's Retire is that of a stolen phone, so only the owner can tell the two apart. */
  @Test
  void secondOfficeDoesNotRedirectAContactAfterAnUncorrectedCard() {
    scanWrongCard("Green", "");
    north.getMessenger().replaceContact("Bina");
    connectBina();
    joinSouth();
    TestEndpoint replacement = replaceChandrasPhone(south);

    asha.send("Bina", "for Bina");
    settle();

    assertThat(replacement.receiveTexts()).isEmpty();
  }

  @Test
  void departureDoesNotAffectTheOtherWorker() {
    scanWrongCard("Red", "");
    scanOwnCard();

    removeRow(north, "chandra");
    settle();
    asha.send("Bina", "for Bina");
    connectBina();
    settle();

    assertThat(bina.receiveTexts()).containsExactly("for Bina");
  }

  @Test
  void supervisorIsIntroducedToThePhoneThatScannedHerCard() {
    scanWrongCard("Green", "bina");
    scanOwnCard();

    connectBina();

    assertThat(describeContacts(chandra)).contains("Bina");
    assertThat(describeContacts(bina)).contains("Chandra");
  }

  @Test
  void departureFromTheSecondOfficeIsWaived() {
    scanWrongCard("Red", "");
    scanOwnCard();
    connectBina();
    joinSouth();

    removeRow(south, "chandra");
    exchangeAll(2 * SETTLE_HOURS);

    assertSeparateContacts(chandra);
  }

  @Test
  void restoredOfficeRecoversThePhoneForItsOwnRow() {
    putRows(north, createRow("Chandra", "Red", ""));
    settle();
    MemoryStorage backup = north.storage.copy();
    scanWrongCard("Red", "");
    scanOwnCard();
    connectBina();

    restore(north, backup);
    putRows(north, createRow("Chandra", "Red", ""));
    exchangeAll(8 * SETTLE_HOURS);

    assertThat(describeContacts(north)).contains("Bina", "Chandra");
    assertSeparateContacts(chandra);
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/CD4.md", withExceptions = AssertionError.class)
  void teammateThatDepartsBeforeTheCorrectionKeepsBothWorkersApart() {
    scanWrongCard("Green", "");
    removeRow(north, "asha");
    scanOwnCard();
    joinSouth();

    chandra.send("Asha", "chandra");
    settle();

    assertThat(describeInbox(asha)).containsExactly("Chandra: chandra");
  }

  @Test
  void contactFromAnInvitationStaysApartFromAWorkerWithAnEarlierPhone() {
    connectBina();
    chandra
        .getMessenger()
        .acceptInvitation("Asha", asha.getMessenger().createInvitation("Chandra"));
    settle();
    north.getMessenger().replaceContact("Bina");
    scanWrongCard("Green", "");
    scanOwnCard();

    assertThat(asha.getMessenger().findContact("Bina").id())
        .isNotEqualTo(asha.getMessenger().findContact("Chandra").id());
  }

  private void scanWrongCard(String team, String supervisorId) {
    putRows(north, createRow("Chandra", team, supervisorId));
    north.fetch(scanCard(chandra, north, "bina").takeEnvelopes());
    settle(chandra);
  }

  private void scanOwnCard() {
    scanCard(chandra, north, "chandra");
    settle();
  }

  private void connectBina() {
    scanCard(bina, north, "bina");
    settle();
  }

  private void joinSouth() {
    putRows(south, createRow("Asha", "Blue", ""), createRow("Chandra", "Blue", ""));
    scanCard(asha, south, "asha");
    scanCard(chandra, south, "chandra");
    exchangeAll(3 * SETTLE_HOURS);
  }

  private TestEndpoint replaceChandrasPhone(TestEndpoint office) {
    office.getMessenger().replaceContact("Chandra");
    TestEndpoint replacement = scanCard(createPhone(), office, "chandra");
    settle();
    return replacement;
  }

  private void assertSeparateContacts(TestEndpoint chandrasPhone) {
    List<String> earlierLines = describeInbox(asha);
    asha.send("Bina", "for Bina");
    asha.send("Chandra", "for Chandra");
    bina.send("Asha", "bina");
    chandrasPhone.send("Asha", "chandra");
    settle();

    assertThat(bina.receiveTexts()).containsExactly("for Bina");
    assertThat(chandrasPhone.receiveTexts()).containsExactly("for Chandra");
    assertThat(describeInbox(asha))
        .hasSize(earlierLines.size() + 2)
        .containsOnly("Bina: bina", "Chandra: chandra");
  }
}
