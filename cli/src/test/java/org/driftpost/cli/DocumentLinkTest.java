package org.driftpost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DocumentLinkTest {
  @Test
  void repositoryHasNoDeadLink() throws IOException {
    MarkdownLinkChecker checker = new MarkdownLinkChecker(Path.of(".."));

    assertThat(checker.listDocuments())
        .contains(Path.of("README.md"), Path.of("docs/api.md"), Path.of("journal/bugs/K11.md"));
    assertThat(checker.findDeadLinks()).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void debianPackageHasNoDeadLink(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder("../packaging/debian/stage-documents", directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    MarkdownLinkChecker checker = new MarkdownLinkChecker(directory);

    assertThat(checker.listDocuments())
        .contains(Path.of("README.md"), Path.of("CHANGELOG.md"), Path.of("protocol/link.md"));
    assertThat(checker.findDeadLinks()).isEmpty();
  }

  @Test
  void checkerReportsMissingFilesAndAnchorsAndPathsOutsideTheRoot(@TempDir Path directory)
      throws IOException {
    Path root = Files.createDirectory(directory.resolve("root"));
    Files.writeString(directory.resolve("outside.md"), "");
    Files.writeString(root.resolve("target.md"), "# The `node's` log: 1.0\n\n# Same\n\n# Same\n");
    Files.writeString(
        root.resolve("source.md"),
        """
        # Own

        [a](target.md#the-nodes-log-10) [b](target.md#same-1) [c](#own) [d](https://example.invalid/)
        `[code](ignored.md)` [e](missing.md) [f](target.md#same-2) [g](../outside.md)

        | Column |
        |---|
        | [h](#missing) |

        <img src="missing.png">
        """);

    assertThat(new MarkdownLinkChecker(root).findDeadLinks())
        .containsExactly(
            "source.md: missing.md",
            "source.md: target.md#same-2",
            "source.md: ../outside.md",
            "source.md: #missing",
            "source.md: missing.png");
  }
}
