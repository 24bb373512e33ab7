package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.testing.FuzzingRelay;
import org.driftpost.core.testing.ProbedPhone;
import org.driftpost.core.testing.ProbedPhone.Access;
import org.driftpost.core.testing.TestLink;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The invariant of relay links: the kinds, lengths, times and readable content of what a phone
 * sends depend only on the link's type, the relay's records, and the phone's key and fix here.
 */
class RelayLinkInvariantTest {
  private static final int STEP_MILLIS = 100;
  private static final int STEP_COUNT = 300;

  @ParameterizedTest
  @CsvSource({
    "WITH_ZONE_KEY, true, 12",
    "WITH_ZONE_KEY, false, 12",
    "WITHOUT_ZONE_KEY, false, 4",
    "WITHOUT_FIX, false, 4"
  })
  void storeHistoryAndOtherLinksChangeNothingThatARelayObserves(
      Access access, boolean fast, int historyCount) throws IOException {
    LinkProperties link = fast ? TestLink.WIFI : TestLink.RADIO;

    List<String> transcript =
        ProbedPhone.assertIndistinguishable(
            access, historyCount, 10, (phone, seed) -> runProbe(phone, link, seed));

    boolean enrolled = access == Access.WITH_ZONE_KEY;
    assertThat(hasRecord(transcript, RecordKind.HELLO)).isTrue();
    assertThat(hasRecord(transcript, RecordKind.VISIT)).isEqualTo(enrolled);
    assertThat(hasRecord(transcript, RecordKind.UPLOAD)).isEqualTo(enrolled);
    assertThat(hasRecord(transcript, RecordKind.BLOCK_REQUEST)).isEqualTo(enrolled && !fast);
  }

  private static FuzzingRelay runProbe(ProbedPhone phone, LinkProperties link, long scriptSeed) {
    FuzzingRelay relay = phone.createRelay(link, scriptSeed);
    Encounter encounter = phone.device.node.startEncounter(link);
    for (int step = 0; step < STEP_COUNT; step++) {
      boolean open = !encounter.isClosed();
      phone.moveFrames(relay, encounter, 8);
      phone.runConcurrentStep();
      phone.moveFrames(encounter, relay, 8);
      // A host closes idle links.
      if (open) {
        relay.observe(encounter.isClosed() ? "closed" : "idle " + encounter.isIdle());
      }
      phone.network.clock.advanceMillis(STEP_MILLIS);
    }
    encounter.close();
    return relay;
  }

  private static boolean hasRecord(List<String> transcript, byte kind) {
    return transcript.stream().anyMatch(line -> line.contains(String.format("record %02x", kind)));
  }
}
