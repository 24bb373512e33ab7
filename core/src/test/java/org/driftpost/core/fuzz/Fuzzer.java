package org.driftpost.core.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.driftpost.core.channel.DirectFuzzTarget;
import org.driftpost.core.channel.EnvelopeFuzzTarget;
import org.driftpost.core.channel.InvitationFuzzTarget;
import org.driftpost.core.link.LinkFuzzTarget;
import org.driftpost.core.store.StoreFuzzTarget;

/** The entry point for Jazzer, which scripts/fuzz starts. */
public final class Fuzzer {
  static final Map<String, Supplier<FuzzTarget>> TARGETS =
      new TreeMap<>(
          Map.of(
              "link",
              LinkFuzzTarget::new,
              "cache",
              CacheFuzzTarget::new,
              "direct",
              DirectFuzzTarget::new,
              "encounter",
              EncounterFuzzTarget::new,
              "envelope",
              EnvelopeFuzzTarget::new,
              "announcement",
              AnnouncementFuzzTarget::new,
              "offer",
              OfferFuzzTarget::new,
              "invitation",
              InvitationFuzzTarget::new,
              "network",
              NetworkFuzzTarget::new,
              "store",
              StoreFuzzTarget::new));

  private static FuzzTarget target;

  private Fuzzer() {}

  /** Takes the target's name, and the corpus directory to which its seeds are added. */
  public static void fuzzerInitialize(String[] arguments) throws IOException {
    if (!TARGETS.containsKey(arguments[0])) {
      throw new IllegalArgumentException(
          "target " + arguments[0] + " is not in " + TARGETS.keySet());
    }
    target = TARGETS.get(arguments[0]).get();
    List<byte[]> seeds = target.createSeeds();
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(Path.of(arguments[1], "seed-" + i), seeds.get(i));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    target.runInput(input);
  }
}
