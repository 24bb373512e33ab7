package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DemoTest {
  @Test
  void demoDeliversBetweenPhonesThatNeverMeetAndLeavesNothingBehind() {
    TestNode.Result result = TestNode.execute("demo", "--exit");

    assertThat(result.exitStatus()).as(result.out() + result.err()).isZero();
    assertThat(result.out())
        .contains("clinic received from nurse: \"Please send 20 doses of measles vaccine.\"")
        .contains("shows delivered")
        .containsPattern("http://127.0.0.1:\\d+/#[0-9a-f]{64}")
        .doesNotContain("nurse meets clinic", "clinic meets nurse");
    List<String> processIds = findAll("pid (\\d+)", result.out());
    assertThat(processIds).hasSize(9).doesNotHaveDuplicates();
    assertThat(processIds).allMatch(id -> ProcessHandle.of(Long.parseLong(id)).isEmpty());
    assertThat(Path.of(findAll("network in (\\S+),", result.out()).get(0))).doesNotExist();
  }

  private static List<String> findAll(String pattern, String text) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
