package org.driftpost.cli.replay;

import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.replay.engine.LocalReplay;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** How much of a machine a replay or a worker uses. */
final class ResourceOptions {
  @Option(
      names = "--threads",
      paramLabel = "N",
      converter = CountConverter.class,
      description = "Threads that run nodes (default: one per core). Does not change the result.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description =
          "Memory for the simulated disks, such as 500M or 8G; the rest spills to a file"
              + " (default: what the Java heap leaves, up to 40%% of the machine's memory).")
  long memoryBytes = LocalReplay.getDefaultMemoryBytes();

  LocalReplay createReplay(Path spillDirectory, ProgressDisplay progress) {
    return new LocalReplay(threadCount, memoryBytes, spillDirectory, progress);
  }

  /** Accepts a whole number from 1 to 99999. */
  static final class CountConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("[1-9]\\d{0,4}")) {
        throw new TypeConversionException("'" + text + "' is not a whole number from 1 to 99999");
      }
      return Integer.valueOf(text);
    }
  }

  /** Accepts the capacity of a simulated device. */
  static final class StorageConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      long bytes = new SizeConverter().convert(text);
      if (bytes < 1_000_000 || bytes > 1_000_000_000) {
        throw new TypeConversionException("'" + text + "' is not a size from 1MB to 1GB");
      }
      return bytes;
    }
  }

  /** Accepts bytes, or a number with a unit: kB, MB and GB are decimal; K, M, G and KiB binary. */
  static final class SizeConverter implements ITypeConverter<Long> {
    private static final Pattern FORMAT = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([KMGT]?)(I?B?)");

    @Override
    public Long convert(String text) {
      Matcher size = FORMAT.matcher(text.toUpperCase(Locale.ROOT));
      if (!size.matches()) {
        throw new TypeConversionException("'" + text + "' is not a size such as 500M or 8G");
      }
      int power = size.group(2).isEmpty() ? 0 : "KMGT".indexOf(size.group(2)) + 1;
      return (long)
          (Double.parseDouble(size.group(1))
              * Math.pow(size.group(3).equals("B") ? 1000 : 1024, power));
    }
  }
}
