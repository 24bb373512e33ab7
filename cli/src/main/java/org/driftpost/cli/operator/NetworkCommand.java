package org.driftpost.cli.operator;

import picocli.CommandLine.Command;

/** {@code driftpost network}. */
@Command(
    name = "network",
    description = "Create, update and watch a network.",
    subcommands = {
      NetworkCreateCommand.class,
      NetworkUpdateCommand.class,
      NetworkInstallCommand.class,
      NetworkHealthCommand.class,
    })
public final class NetworkCommand {
  private NetworkCommand() {}
}
