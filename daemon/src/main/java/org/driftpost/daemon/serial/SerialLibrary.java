package org.driftpost.daemon.serial;

import com.fazecast.jSerialComm.SerialPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.host.storage.PrivateFiles;

/**
 * Loads jSerialComm's native code. The library extracts it to a world-writable path with a fixed
 * name under {@code java.io.tmpdir}, or else {@code user.home}, and runs whatever it finds there.
 * So both properties name new private directories while it initializes.
 */
final class SerialLibrary {
  private static final String TEMPORARY_PROPERTY = "java.io.tmpdir";
  private static final String HOME_PROPERTY = "user.home";

  private static boolean loaded;

  private SerialLibrary() {}

  /** {@code dataDirectory} serves where the temporary directory is full or forbids execution. */
  static synchronized void load(Path dataDirectory) throws IOException {
    if (loaded) {
      return;
    }
    String temporaryPath = System.getProperty(TEMPORARY_PROPERTY);
    String homePath = System.getProperty(HOME_PROPERTY);
    List<Path> directories = createDirectories(Path.of(temporaryPath), dataDirectory);
    try {
      System.setProperty(TEMPORARY_PROPERTY, directories.get(0).toString());
      System.setProperty(HOME_PROPERTY, directories.get(directories.size() - 1).toString());
      SerialPort.getVersion();
      loaded = true;
    } finally {
      System.setProperty(TEMPORARY_PROPERTY, temporaryPath);
      System.setProperty(HOME_PROPERTY, homePath);
      for (Path directory : directories) {
        PrivateFiles.deleteTree(directory);
      }
    }
  }

  /** Creates a directory of mode 700 in each of {@code parents} that allows it. */
  private static List<Path> createDirectories(Path... parents) throws IOException {
    List<Path> directories = new ArrayList<>();
    IOException failure =
        new IOException("cannot extract the serial library to " + List.of(parents));
    for (Path parent : parents) {
      try {
        directories.add(Files.createTempDirectory(parent, "driftpost-serial-"));
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    if (directories.isEmpty()) {
      throw failure;
    }
    return directories;
  }
}
