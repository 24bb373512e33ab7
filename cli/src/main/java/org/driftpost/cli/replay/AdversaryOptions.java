package org.driftpost.cli.replay;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Objects;
import org.driftpost.replay.adversary.AdversaryKeys;
import org.driftpost.replay.adversary.AdversaryReplay;
import org.driftpost.replay.adversary.AdversaryReplay.Behavior;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code replay} that measure privacy. Each of them turns the measurement on. */
final class AdversaryOptions {
  @Option(
      names = "--adversary",
      description =
          "Measure what colluding relays learn. Replays the scenario twice: with passive and with"
              + " lying relays.")
  private boolean requested;

  @Option(
      names = "--adversary-keys",
      paramLabel = "relay|one_phone|stations|every_zone",
      description =
          "The relays' keys: their own (default), also one village's enrollment code, also the gateways' and stationary couriers' codes, or also"
              + " every zone's.")
  private @Nullable AdversaryKeys keys;

  @Option(
      names = "--adversary-relays",
      paramLabel = "passive|active",
      description =
          "Run only one of the two replays. With active, the delivery figures are those under attack.")
  private @Nullable Behavior onlyBehavior;

  @Option(
      names = "--adversary-fit",
      paramLabel = "SCENARIO_DIR",
      description =
          "Fit the attacks on replays of this other scenario (default: cross-validate over phones).")
  @Nullable Path fittingDirectory;

  boolean isEnabled() {
    return requested || keys != null || onlyBehavior != null || fittingDirectory != null;
  }

  AdversaryReplay.Options createOptions() {
    return new AdversaryReplay.Options(
        onlyBehavior == null ? EnumSet.allOf(Behavior.class) : EnumSet.of(onlyBehavior),
        Objects.requireNonNullElse(keys, AdversaryKeys.RELAY));
  }
}
