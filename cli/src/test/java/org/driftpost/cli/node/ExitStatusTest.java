package org.driftpost.cli.node;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A malformed value is wrong usage. A well-formed one that the node rejects is a refusal. */
class ExitStatusTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({
    "2, --state, outbox --state lost",
    "2, --limit, outbox --limit 0",
    "2, --after, inbox --after -1",
    "2, --limit, conversation show b --limit 0",
    "1, message, message cancel 0123456789abcdef"
  })
  void exitStatusNamesTheKindOfError(int expectedStatus, String expectedError, String command)
      throws Exception {
    TestNode.create(root, "a").checkFailure(expectedStatus, expectedError, command.split(" "));
  }
}
