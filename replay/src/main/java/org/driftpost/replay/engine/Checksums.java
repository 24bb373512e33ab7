package org.driftpost.replay.engine;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipFile;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.model.Counter;
import org.driftpost.replay.scenario.Scenario;

/** Identifies builds and runs, so that a snapshot is never resumed by another one. */
public final class Checksums {
  private Checksums() {}

  /** Returns a checksum of the classes in the running jar, or 0 if they are not in a jar. */
  public static long computeBuildChecksum() throws IOException {
    CodeSource source = Checksums.class.getProtectionDomain().getCodeSource();
    Path location = Path.of(URI.create(source.getLocation().toString()));
    if (!Files.isRegularFile(location)) {
      return 0;
    }
    try (ZipFile jar = new ZipFile(location.toFile())) {
      return jar.stream()
          .filter(entry -> entry.getName().endsWith(".class"))
          .mapToLong(entry -> entry.getCrc())
          .sum();
    }
  }

  /** Returns an ID of everything that determines a replay's result. */
  public static long computeRunId(Scenario scenario, RunSettings settings) throws IOException {
    return computeInputId(scenario, settings) ^ computeBuildChecksum();
  }

  /** Returns an ID of the scenario, the settings, and the layout of a node's log. */
  static long computeInputId(Scenario scenario, RunSettings settings) throws IOException {
    ByteArrayOutputStream inputs = new ByteArrayOutputStream();
    List<?> logLayout = List.of(NodeLog.Table.values(), Counter.values(), Usage.values());
    inputs.write(
        new ObjectMapper().writeValueAsBytes(List.of(settings, scenario.wifiUse, logLayout)));
    List<Path> files;
    try (Stream<Path> paths = Files.list(scenario.directory)) {
      files = paths.filter(path -> path.toString().endsWith(".csv")).sorted().toList();
    }
    for (Path file : files) {
      try (InputStream input = Files.newInputStream(file);
          CheckedInputStream checked = new CheckedInputStream(input, new CRC32C())) {
        inputs.write(Pack.longToBigEndian(checked.transferTo(OutputStream.nullOutputStream())));
        inputs.write(Pack.longToBigEndian(checked.getChecksum().getValue()));
      }
    }
    return Sha256.hash64(inputs.toByteArray(), 0, inputs.size());
  }
}
