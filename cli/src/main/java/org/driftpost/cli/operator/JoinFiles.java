package org.driftpost.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.NetworkFile;

/** Reads the files with which a node joins a network. An error names the file. */
public final class JoinFiles {
  public static final String CODE_DESCRIPTION =
      "An enrollment code's file, - for standard input, or the text of a one-time code.";

  private JoinFiles() {}

  public static NetworkFile readNetwork(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new MalformedDataException(file + " is a directory; name the network.dpn in it");
    }
    try (InputStream input = Files.newInputStream(file)) {
      return NetworkFile.decode(input.readNBytes(NetworkFile.MAX_BYTES + 1));
    } catch (MalformedDataException e) {
      throw new MalformedDataException(file + ": " + e.getMessage());
    }
  }

  /** {@code source} is as {@link #CODE_DESCRIPTION} says. */
  public static EnrollmentCode readCode(String source) throws IOException {
    if (source.contains(EnrollmentCode.PREFIX)) {
      return EnrollmentCode.parse(source);
    }
    if (Files.isDirectory(Path.of(source))) {
      throw new MalformedDataException(source + " is a directory; name one code in it");
    }
    try (InputStream input =
        source.equals("-") ? System.in : Files.newInputStream(Path.of(source))) {
      return EnrollmentCode.parse(
          new String(input.readNBytes(EnrollmentCode.MAX_TEXT_LENGTH), UTF_8));
    } catch (MalformedDataException e) {
      throw new MalformedDataException(source + ": " + e.getMessage());
    }
  }

  /** Returns the line that follows the acceptance of {@code code}. */
  public static String describeEnrollment(EnrollmentCode code, String village) {
    if (code.isForHub()) {
      return "Enrolled as a hub.";
    }
    return code.isOneTime()
        ? "Enrollment completes in an encounter with the phone that made the code, within an hour."
        : "Enrolled in " + village + ".";
  }
}
