package org.driftpost.host.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The detection of a copy where files have no birth time. */
class ChangeTimeMarkerTest {
  @TempDir Path root;
  private ChangeTimeMarker marker;

  @BeforeEach
  void createMarker() throws IOException {
    marker = new ChangeTimeMarker(Files.createDirectory(root.resolve("store")));
    marker.renew();
    marker.renew();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"chmod -R g+rX store", "cp -al store snapshot", "find store -exec touch {} +"})
  void changeOfMetadataIsNoRestore(String script) throws Exception {
    runShell(script);
    assertThat(marker.isIntact()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp -a store copy; rm -r store; cp -a copy store",
        "cp -al store copy; rm -r store; mv copy store",
        "tar cf copy.tar store; rm -r store; tar xf copy.tar"
      })
  void copyIsARestore(String script) throws Exception {
    runShell(script);
    assertThat(marker.isIntact()).isFalse();
  }

  @Test
  void snapshotInTheSecondOfTheMarkerIsARestore() throws Exception {
    runShell("sed -i -E 's/[0-9]{6}$/000000/' store/.restore-marker; cp -al store snapshot");
    assertThat(new ChangeTimeMarker(root.resolve("snapshot")).isIntact()).isFalse();
    assertThat(marker.isIntact()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "chown changes the status-change time of every anchor",
      withExceptions = AssertionError.class)
  void changeOfOwnerIsNoRestore() throws Exception {
    runShell("chown -R $(id -u) store");
    assertThat(marker.isIntact()).isTrue();
  }

  /** Up to Android 15, a change time has no fraction. */
  @ParameterizedTest
  @CsvSource({"0, true", "-1, false"})
  void markerInWholeSecondsStaysValid(int offsetSeconds, boolean expected) throws IOException {
    marker.delete();
    Path anchor = Files.createFile(root.resolve("store/.anchor-1"));
    long seconds = ((FileTime) Files.getAttribute(anchor, "unix:ctime")).to(TimeUnit.SECONDS);
    Files.writeString(
        root.resolve("store/.restore-marker"),
        "1 .anchor-1 "
            + Files.getAttribute(anchor, "unix:ino")
            + " "
            + (seconds + offsetSeconds)
            + "000000");

    assertThat(marker.isIntact()).isEqualTo(expected);
  }

  private void runShell(String script) throws Exception {
    ProcessBuilder shell = new ProcessBuilder("sh", "-ec", "sleep 0.02; " + script);
    assertThat(shell.directory(root.toFile()).start().waitFor()).isZero();
  }
}
