package org.driftpost.cli.operator;

import picocli.CommandLine.Command;

/** {@code driftpost relay}. */
@Command(
    name = "relay",
    description = "Provision, install and revoke relays.",
    subcommands = {
      RelayProvisionCommand.class,
      RelayInstallCommand.class,
      RelayRevokeCommand.class,
    })
public final class RelayCommand {
  private RelayCommand() {}
}
