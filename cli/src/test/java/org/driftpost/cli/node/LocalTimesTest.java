package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalTimesTest {
  private static final String CENTRAL_EUROPE = "CET-1CEST,M3.5.0,M10.5.0/3";

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        CENTRAL_EUROPE + " 2030-07-01T18:00 2030-07-01T16:00:00Z",
        CENTRAL_EUROPE + " 2030-01-01T18:00:30 2030-01-01T17:00:30Z",
        "<-04>4<-03>,M9.1.6/24,M4.1.6/24 2030-01-01T18:00 2030-01-01T21:00:00Z"
      })
  void posixRuleGivesTheOffsetOfTheTypedDate(String tz, LocalDateTime time, Instant expected) {
    assertThat(Converters.toInstant(time, tz)).isEqualTo(expected);
  }

  @Test
  void skippedTimeIsRefusedWithItsCause() {
    assertThatThrownBy(
            () -> Converters.toInstant(LocalDateTime.parse("2030-03-31T02:30"), CENTRAL_EUROPE))
        .hasMessageContaining("TZ=" + CENTRAL_EUROPE);
  }
}
