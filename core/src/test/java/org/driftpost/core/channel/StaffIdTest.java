package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.api.StaffKeys;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker's identity does not depend on the spelling of the ID. */
class StaffIdTest extends OfficeFixture {
  @ParameterizedTest
  @CsvSource({"017, 17", "a17, A17", "17.0, 17", "१७, 17", "CHW–18, chw-18"})
  void workerReturnsUnderAnotherSpelling(String first, String second) {
    TestEndpoint bina = hire("Bina", "Red", "");
    TestEndpoint asha = hireAsha(first);
    settle();
    removeRow(north, second);
    settle();
    Office office = north.getMessenger().getOffice();
    assertThat(office.findWorker(first)).isNull();
    assertThat(office.findStaffId(second)).isEqualTo(first);

    putRows(north, createAshaRow(second));
    scanCard(asha, north, second);
    settle();

    assertConversationsWork(asha, bina);
  }

  @ParameterizedTest
  @CsvSource({"007, 7", "7, 007", "a17, A17"})
  void restoredOfficeRecognizesALaterHireUnderAnotherSpelling(String first, String second) {
    TestEndpoint bina = hire("Bina", "Red", "");
    settle();
    MemoryStorage backup = north.storage.copy();
    TestEndpoint asha = hireAsha(first);
    settle();

    restore(north, backup);
    putRows(north, createRow("Bina", "Red", ""), createAshaRow(second));
    exchangeAll(96);

    assertConversationsWork(asha, bina);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void namesakesInAnotherLetterCaseLoseTheBareName(boolean isOneRequest) {
    StaffEntry second = new StaffEntry("2", "ASHA", "Ridge", "", "", List.of());
    if (isOneRequest) {
      putRows(north, createAshaRow("1"), second);
    } else {
      putRows(north, createAshaRow("1"));
      putRows(north, second);
    }

    assertThat(getWorker(north, "1").contactName()).isEqualTo("Asha (1)");
    assertThat(getWorker(north, "2").contactName()).isEqualTo("ASHA (2)");
    assertThat(north.getMessenger().findContact("Asha")).isNull();
  }

  @Test
  void requestWithTwoSpellingsOfOneIdIsRefused() {
    assertRefused("staff_invalid", () -> putRows(north, createAshaRow("07"), createAshaRow("7")));
    assertThat(north.getMessenger().getOffice().listStaff()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "Team १, team 1, true",
    "علي, علی, true",
    "L’Eau, l'eau, true",
    "10, 100, false",
    "Kır, Kir, false"
  })
  void keysFoldKeyboardVariants(String first, String second, boolean isEqual) {
    assertThat(StaffKeys.getIdKey(first).equals(StaffKeys.getIdKey(second))).isEqualTo(isEqual);
  }

  private static StaffEntry createAshaRow(String id) {
    return new StaffEntry(id, "Asha", "Ridge", "Red", "", List.of("All"));
  }

  private TestEndpoint hireAsha(String id) {
    putRows(north, createAshaRow(id));
    return scanCard(createPhone(), north, id);
  }

  private void assertConversationsWork(TestEndpoint asha, TestEndpoint bina) {
    assertThat(describeContacts(bina)).containsExactlyInAnyOrder("All", "Asha", "North", "Red");
    bina.send("Asha", "private");
    bina.send("Red", "team");
    north.send("All", "list");
    settle();
    assertThat(asha.receiveTexts()).containsExactlyInAnyOrder("private", "team", "list");
  }
}
