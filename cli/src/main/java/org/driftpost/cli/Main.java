package org.driftpost.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code driftpost} command. */
@Command(
    name = "driftpost",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {})
public final class Main {
  public static void main(String[] args) {
    System.exit(new CommandLine(new Main()).execute(args));
  }
}
