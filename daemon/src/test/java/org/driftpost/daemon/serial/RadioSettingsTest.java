package org.driftpost.daemon.serial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.driftpost.core.model.RefusedException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RadioSettingsTest {
  /** {@code referenceMillis} is Semtech's figure for 8 preamble symbols. RNode's are more. */
  @ParameterizedTest
  @CsvSource({"125000, 7, 400", "250000, 7, 200", "250000, 11, 2091", "125000, 12, 9019"})
  void airtimeIsSlightlyAboveTheReference(
      int bandwidthHertz, int spreadingFactor, int referenceMillis) {
    assertThat(new Modulation.Lora(bandwidthHertz, spreadingFactor, 5).getAirtimeMillis(254))
        .isBetween(referenceMillis, referenceMillis * 112 / 100);
  }

  /** {@code referenceMillis} is Semtech's figure for a beacon behind MeshCore's 32 symbols. */
  @ParameterizedTest
  @CsvSource({"125000, 7, 81.2", "62500, 8, 304.2"})
  void airtimeCoversTheLongestKnownPreamble(
      int bandwidthHertz, int spreadingFactor, double referenceMillis) {
    Modulation modulation = new Modulation.Lora(bandwidthHertz, spreadingFactor, 5);
    assertThat((double) modulation.getAirtimeMillis(RadioBeacon.FRAME_BYTES))
        .isGreaterThanOrEqualTo(referenceMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "869525000, , 360000",
    "868100000, , 36000",
    "869000000, , 3600",
    "869400000, , 3600",
    "862950000, , 3600",
    "870050000, , 3600",
    "870070000, , 36000",
    "915000000, , 36000",
    "915000000, 100, 3600000",
    "869525000, 5, 180000"
  })
  void limitFollowsTheSubBand(long frequencyHertz, Double percent, int expectedMillis) {
    assertThat(createSettings(frequencyHertz, 14, percent).getAirtimeLimitMillis())
        .isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({
    "868100000, 14, 10, --duty-cycle is 10.0", "868100000, 20, , --radio-power in this sub-band",
    ", 14, , needs --radio-frequency", "868, 14, , --radio-frequency is 868",
    "915000000, 14, NaN, --duty-cycle is NaN", "915000000, 14, 0.01, too low"
  })
  void refusesIllegalSettings(Long frequencyHertz, int powerDbm, Double percent, String message) {
    assertThatThrownBy(() -> createSettings(frequencyHertz, powerDbm, percent))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(message);
  }

  private static RadioSettings createSettings(Long frequencyHertz, int powerDbm, Double percent) {
    return new RadioSettings(
        Path.of("modem"),
        RadioSettings.Protocol.RNODE,
        115_200,
        new Modulation.Lora(125_000, 7, 5),
        frequencyHertz,
        powerDbm,
        percent);
  }
}
