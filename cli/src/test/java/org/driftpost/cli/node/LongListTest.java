package org.driftpost.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.driftpost.daemon.Daemon;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongListTest {
  @TempDir Path root;

  @Test
  void streamedInboxEqualsTheOneReadWithoutADaemon() throws IOException {
    TestNode phone = new TestNode(root.resolve("phone"));
    new BenchmarkPhone(40, 1040, 2).createNodes(phone.directory(), root.resolve("peer"));
    List<JsonNode> expected = phone.runJson("inbox");

    try (Daemon unused = phone.startDaemon()) {
      assertThat(phone.runJson("inbox")).hasSize(1040).isEqualTo(expected);
    }
  }
}
