package org.driftpost.cli.operator;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Model.CommandSpec;

/** {@code driftpost network}. */
@Command(
    name = "network",
    description = "Create, join, update and watch a network.",
    modelTransformer = NetworkCommand.ForecastLoader.class,
    subcommands = {
      NetworkCreateCommand.class,
      NetworkEnrollCommand.class,
      NetworkInviteCommand.class,
      NetworkJoinCommand.class,
      NetworkUpdateCommand.class,
      NetworkRevokeCommand.class,
      NetworkInstallCommand.class,
      NetworkHealthCommand.class,
    })
public final class NetworkCommand {
  /** Adds {@code forecast} by class name, since the relay's package lacks the replay. */
  static final class ForecastLoader implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec spec) {
      try {
        Class<?> forecast = Class.forName("org.driftpost.cli.replay.NetworkForecastCommand");
        return spec.addSubcommand("forecast", new CommandLine(forecast));
      } catch (ClassNotFoundException replayNotInstalled) {
        return spec;
      }
    }
  }

  private NetworkCommand() {}
}
