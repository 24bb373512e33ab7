package org.driftpost.cli.node;

import static org.driftpost.host.api.Json.createObject;

import java.time.Instant;
import org.driftpost.host.api.Route;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "clock", description = "Correct the node's clock.")
public final class ClockCommand {
  @Command(name = "set", description = "Set the node's time, or confirm the system clock.")
  void setClock(
      @Mixin NodeSession node,
      @Parameters(
              arity = "0..1",
              paramLabel = "TIME",
              description =
                  "The current time, such as 2030-01-31T15:00Z. It overrides the system clock, for this"
                      + " node only, until the next boot. Without it the system clock is taken as right.")
          @Nullable Instant time) {
    var parameters = createObject().put("time", time == null ? null : time.toString());
    node.printFields(node.execute(Route.SET_CLOCK, parameters), "The node's time is %s.", "time");
  }
}
