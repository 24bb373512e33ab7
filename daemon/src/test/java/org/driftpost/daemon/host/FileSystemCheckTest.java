package org.driftpost.daemon.host;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.driftpost.core.model.RefusedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSystemCheckTest {
  @Test
  void fatIsRefusedAndAMissingDirectoryIsJudgedByItsParent(@TempDir Path root) {
    assertThatThrownBy(() -> FileSystemCheck.checkType(root, "vfat"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("vfat");
    assertThatCode(() -> FileSystemCheck.checkDirectory(root.resolve("parent/node")))
        .doesNotThrowAnyException();
  }
}
