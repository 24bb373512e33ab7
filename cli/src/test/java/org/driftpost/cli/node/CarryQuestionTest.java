package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CarryQuestionTest {
  @ParameterizedTest
  @CsvSource({"Yes, true", "n, false"})
  void emptyOrUnknownAnswerSelectsNothing(String answer, boolean expected) {
    Iterator<String> answers = List.of("", "maybe", answer).iterator();
    assertThat(InitCommand.askWhetherToCarry(prompt -> answers.next())).contains(expected);
    assertThat(answers).isExhausted();
  }

  @Test
  void endOfInputLeavesTheQuestionOpen() {
    assertThat(InitCommand.askWhetherToCarry(prompt -> null)).isEmpty();
  }
}
