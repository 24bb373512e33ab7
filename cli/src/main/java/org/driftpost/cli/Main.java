package org.driftpost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.cli.demo.DemoCommand;
import org.driftpost.cli.node.BackupCommand;
import org.driftpost.cli.node.ChatCommand;
import org.driftpost.cli.node.ClockCommand;
import org.driftpost.cli.node.ContactCommand;
import org.driftpost.cli.node.ConversationCommand;
import org.driftpost.cli.node.GroupCommand;
import org.driftpost.cli.node.InitCommand;
import org.driftpost.cli.node.InviteCommand;
import org.driftpost.cli.node.MessageCommand;
import org.driftpost.cli.node.MessageListCommand;
import org.driftpost.cli.node.PositionCommand;
import org.driftpost.cli.node.ReceiveCommand;
import org.driftpost.cli.node.RunCommand;
import org.driftpost.cli.node.SendCommand;
import org.driftpost.cli.node.SettingsCommand;
import org.driftpost.cli.node.StatusCommand;
import org.driftpost.cli.node.TripCommand;
import org.driftpost.cli.node.WipeCommand;
import org.driftpost.cli.operator.NetworkCommand;
import org.driftpost.cli.operator.RelayCommand;
import org.driftpost.daemon.Version;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** The {@code driftpost} command. Exit status: 0 done, 1 refused or failed, 2 wrong usage. */
@Command(
    name = "driftpost",
    description = "A delay-tolerant, end-to-end encrypted messenger.",
    version = "driftpost " + Version.NUMBER,
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class Main {
  private static final Class<?>[] SUBCOMMANDS = {
    // One subcommand per line, in the order of the help text.
    DemoCommand.class,
    InitCommand.class,
    RunCommand.class,
    InviteCommand.class,
    ContactCommand.class,
    GroupCommand.class,
    SendCommand.class,
    ReceiveCommand.class,
    MessageListCommand.Inbox.class,
    MessageListCommand.Outbox.class,
    MessageCommand.class,
    ConversationCommand.class,
    StatusCommand.class,
    SettingsCommand.class,
    ChatCommand.class,
    PositionCommand.class,
    TripCommand.class,
    ClockCommand.class,
    BackupCommand.class,
    WipeCommand.class,
    NetworkCommand.class,
    RelayCommand.class,
  };
  // The relay's package lacks these classes, so they are loaded by name.
  private static final Map<String, String> REPLAY_CLASSES_BY_COMMAND =
      new TreeMap<>(
          Map.of(
              "replay", "org.driftpost.cli.replay.ReplayCommand",
              "scenario", "org.driftpost.cli.ScenarioCommand",
              "simulate", "org.driftpost.cli.SimulateCommand",
              "worker", "org.driftpost.cli.replay.WorkerCommand"));

  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  private Main() {}

  public static void main(String[] args) {
    System.setOut(new PrintStream(new FileOutputStream(FileDescriptor.out), true, UTF_8));
    System.setErr(new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8));
    System.exit(
        execute(
            new PrintWriter(System.out, true, UTF_8),
            new PrintWriter(System.err, true, UTF_8),
            args));
  }

  /** Runs one command in this process, and returns its exit status. */
  public static int execute(PrintWriter out, PrintWriter err, String... args) {
    // The JVM has already replaced what it could not decode; sending that would corrupt the text.
    if (Arrays.stream(args).anyMatch(arg -> arg.indexOf(REPLACEMENT_CHARACTER) >= 0)) {
      err.println("driftpost: an argument is not valid UTF-8; set LC_ALL=C.UTF-8 and use UTF-8");
      return ExitCode.USAGE;
    }
    if (args.length > 0 && REPLAY_CLASSES_BY_COMMAND.containsKey(args[0]) && !isReplayInstalled()) {
      err.println("driftpost: this command needs the driftpost-replay package");
      return ExitCode.SOFTWARE;
    }
    int status =
        createCommandLine(args)
            .setOut(out)
            .setErr(err)
            // A message may start with '@', and must not be read as the name of an argument file.
            .setExpandAtFiles(false)
            // The text "-hello" would count as -h, and exit with 0 although nothing was sent.
            .setPosixClusteredShortOptionsAllowed(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setParameterExceptionHandler(ErrorReporter::reportUsageError)
            .setExecutionExceptionHandler(
                (exception, command, parsed) -> ErrorReporter.reportFailure(exception, command))
            .execute(args);
    if (out.checkError() && status == ExitCode.OK) {
      err.println("driftpost: cannot write to standard output");
      status = ExitCode.SOFTWARE;
    }
    err.flush();
    return status;
  }

  /** Reflecting on every subcommand would double the start-up time, so a named one is alone. */
  private static CommandLine createCommandLine(String[] args) {
    CommandLine commandLine = new CommandLine(new Main());
    String name = args.length > 0 ? args[0] : "";
    for (Class<?> subcommand : SUBCOMMANDS) {
      if (subcommand.getAnnotation(Command.class).name().equals(name)) {
        return commandLine.addSubcommand(new CommandLine(subcommand));
      }
    }
    if (REPLAY_CLASSES_BY_COMMAND.containsKey(name)) {
      return commandLine.addSubcommand(loadCommand(REPLAY_CLASSES_BY_COMMAND.get(name)));
    }
    Arrays.stream(SUBCOMMANDS).map(CommandLine::new).forEach(commandLine::addSubcommand);
    if (isReplayInstalled()) {
      REPLAY_CLASSES_BY_COMMAND.values().stream()
          .map(Main::loadCommand)
          .forEach(commandLine::addSubcommand);
    }
    return commandLine.addSubcommand(new CommandLine(CommandLine.HelpCommand.class));
  }

  private static boolean isReplayInstalled() {
    return REPLAY_CLASSES_BY_COMMAND.values().stream()
        .allMatch(name -> Main.class.getResource("/" + name.replace('.', '/') + ".class") != null);
  }

  private static CommandLine loadCommand(String className) {
    try {
      return new CommandLine(Class.forName(className));
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException("the jar lists " + className + " but cannot load it", e);
    }
  }
}
