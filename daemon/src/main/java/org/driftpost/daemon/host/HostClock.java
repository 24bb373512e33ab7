package org.driftpost.daemon.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.platform.Clock;
import org.driftpost.host.loop.StateFiles;
import org.driftpost.host.storage.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * The operating system's clocks. The owner can override the wall clock until the next boot, so a
 * relay without a real-time clock needs no privilege to be set. Not thread-safe.
 */
public final class HostClock implements Clock {
  private static final Path UPTIME_FILE = Path.of("/proc/uptime");
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final String OVERRIDE_NAME = "clock-override";
  private static final String OVERRIDE_VERSION = "1";

  private final Path overrideFile;
  private final BootClock bootClock =
      new BootClock(
          () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()),
          System::currentTimeMillis,
          HostClock::readUptimeMillis);
  private @Nullable Long bootWallMillis;

  HostClock(Path dataDirectory) throws IOException {
    overrideFile = dataDirectory.resolve(OVERRIDE_NAME);
    if (Files.exists(overrideFile) && Files.exists(BOOT_ID_FILE)) {
      String content = StateFiles.readText(overrideFile);
      String prefix = getOverridePrefix();
      if (content.startsWith(prefix) && content.substring(prefix.length()).matches("-?\\d{1,18}")) {
        bootWallMillis = Long.valueOf(content.substring(prefix.length()));
      }
    }
  }

  @Override
  public long getWallMillis() {
    return bootWallMillis == null
        ? System.currentTimeMillis()
        : bootWallMillis + getMonotonicMillis();
  }

  @Override
  public long getMonotonicMillis() {
    return bootClock.getMillis();
  }

  /** Makes the wall clock run from {@code time} until the next boot. Null ends an override. */
  public void setOverride(@Nullable Instant time) throws IOException {
    if (time == null) {
      Files.deleteIfExists(overrideFile);
      bootWallMillis = null;
      return;
    }
    if (!Files.exists(BOOT_ID_FILE)) {
      throw new RefusedException("setting a time needs Linux; set the system clock instead");
    }
    long newBootWallMillis = time.toEpochMilli() - getMonotonicMillis();
    byte[] content = (getOverridePrefix() + newBootWallMillis).getBytes(ISO_8859_1);
    PrivateFiles.replaceFile(overrideFile, content);
    bootWallMillis = newBootWallMillis;
  }

  /** Returns the ID of the boot that the monotonic clock counts from, or "" without one. */
  public static String readBootId() throws IOException {
    return Files.isReadable(BOOT_ID_FILE) ? Files.readString(BOOT_ID_FILE).strip() : "";
  }

  private static String getOverridePrefix() throws IOException {
    return OVERRIDE_VERSION + " " + readBootId() + " ";
  }

  /** Returns 0 on a system that does not publish its uptime. */
  private static long readUptimeMillis() {
    try {
      String line = Files.readString(UPTIME_FILE);
      return (long) (Double.parseDouble(line.substring(0, line.indexOf(' '))) * 1000);
    } catch (IOException e) {
      return 0;
    }
  }
}
