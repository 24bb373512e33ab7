package org.driftpost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.lang.reflect.AnnotatedElement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.driftpost.cli.demo.DemoCommand;
import org.driftpost.cli.node.AlarmCommand;
import org.driftpost.cli.node.BackupCommand;
import org.driftpost.cli.node.BridgeCommand;
import org.driftpost.cli.node.ChatCommand;
import org.driftpost.cli.node.ClockCommand;
import org.driftpost.cli.node.ContactCommand;
import org.driftpost.cli.node.ConversationCommand;
import org.driftpost.cli.node.Converters;
import org.driftpost.cli.node.CursorCommand;
import org.driftpost.cli.node.GroupCommand;
import org.driftpost.cli.node.HubCommand;
import org.driftpost.cli.node.InitCommand;
import org.driftpost.cli.node.InviteCommand;
import org.driftpost.cli.node.MailboxCommands;
import org.driftpost.cli.node.MessageCommand;
import org.driftpost.cli.node.NodeSession;
import org.driftpost.cli.node.PassphraseCommand;
import org.driftpost.cli.node.PositionCommand;
import org.driftpost.cli.node.RunCommand;
import org.driftpost.cli.node.SettingsCommand;
import org.driftpost.cli.node.StatusCommand;
import org.driftpost.cli.node.StoreCommand;
import org.driftpost.cli.node.TripCommand;
import org.driftpost.cli.node.WipeCommand;
import org.driftpost.cli.operator.DirectoryOptions;
import org.driftpost.cli.operator.NetworkCommand;
import org.driftpost.cli.operator.RelayCommand;
import org.driftpost.cli.staff.StaffCommand;
import org.driftpost.core.model.StorageException;
import org.driftpost.daemon.Version;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExecutionException;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;

/** The {@code driftpost} command. Exit status: 0 done, 1 refused or failed, 2 wrong usage. */
@Command(
    name = "driftpost",
    description = "A delay-tolerant, end-to-end encrypted messenger.",
    version = "driftpost " + Version.NUMBER,
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class Main {
  private static final Class<?>[] SUBCOMMANDS = {
    // In the order of the help text. A class without @Command stands for its methods.
    DemoCommand.class,
    InitCommand.class,
    RunCommand.class,
    HubCommand.class,
    InviteCommand.class,
    ContactCommand.class,
    GroupCommand.class,
    StaffCommand.class,
    MailboxCommands.class,
    MessageCommand.class,
    AlarmCommand.class,
    ConversationCommand.class,
    CursorCommand.class,
    BridgeCommand.class,
    StatusCommand.class,
    SettingsCommand.class,
    ChatCommand.class,
    PositionCommand.class,
    TripCommand.class,
    ClockCommand.class,
    BackupCommand.class,
    PassphraseCommand.class,
    StoreCommand.class,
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
    PrintWriter out = new PrintWriter(System.out, true, UTF_8);
    System.exit(execute(out, new PrintWriter(System.err, true, UTF_8), args));
  }

  /** Runs one command in this process, and returns its exit status. */
  public static int execute(PrintWriter out, PrintWriter err, String... args) {
    // The JVM has already replaced what it could not decode; sending that would corrupt the text.
    if (Arrays.stream(args).anyMatch(arg -> arg.indexOf(REPLACEMENT_CHARACTER) >= 0)) {
      err.println("driftpost: an argument is not valid UTF-8; set LC_ALL=C.UTF-8 and use UTF-8");
      return ExitCode.USAGE;
    }
    String name = args.length > 0 ? args[0] : "";
    CommandLine commandLine = createCommandLine(name);
    if (isReplayPackageMissing(commandLine, name, args)) {
      err.println("driftpost: this command needs the driftpost-replay package");
      return ExitCode.SOFTWARE;
    }
    int status =
        Converters.configureParser(commandLine)
            .setOut(out)
            .setErr(err)
            .setExecutionStrategy(Main::runSubcommand)
            .setParameterExceptionHandler(ErrorReporter::reportUsageError)
            .setExecutionExceptionHandler(ErrorReporter::reportFailure)
            .execute(args);
    if (out.checkError() && status == ExitCode.OK) {
      err.println("driftpost: cannot write to standard output");
      status = ExitCode.SOFTWARE;
    }
    err.flush();
    return status;
  }

  private static boolean isReplayPackageMissing(CommandLine root, String name, String[] args) {
    CommandLine command = root.getSubcommands().get(name);
    if (command == null) {
      return REPLAY_CLASSES_BY_COMMAND.containsKey(name);
    }
    return name.equals("network")
        && args.length > 1
        && args[1].equals("forecast")
        && !command.getSubcommands().containsKey("forecast");
  }

  /** Reflecting on every subcommand would double the start-up time, so a named one is alone. */
  private static CommandLine createCommandLine(String name) {
    CommandLine commandLine = new CommandLine(new Main());
    List<AnnotatedElement> subcommands = new ArrayList<>();
    for (Class<?> type : SUBCOMMANDS) {
      boolean isCommand = type.isAnnotationPresent(Command.class);
      subcommands.addAll(isCommand ? List.of(type) : CommandLine.getCommandMethods(type, null));
    }
    REPLAY_CLASSES_BY_COMMAND.values().forEach(type -> findClass(type).ifPresent(subcommands::add));
    for (AnnotatedElement subcommand : subcommands) {
      if (subcommand.getAnnotation(Command.class).name().equals(name)) {
        return commandLine.addSubcommand(new CommandLine(subcommand));
      }
    }
    subcommands.stream().map(CommandLine::new).forEach(commandLine::addSubcommand);
    return commandLine.addSubcommand(new CommandLine(CommandLine.HelpCommand.class));
  }

  public static Optional<Class<?>> findClass(String className) {
    return Optional.ofNullable(Class.forName(Main.class.getModule(), className));
  }

  static CommandLine getSubcommand(ParseResult parsed) {
    List<CommandLine> commands = parsed.asCommandLineList();
    return commands.get(commands.size() - 1);
  }

  /** Runs the subcommand, and then closes its {@link NodeSession} if it has one. */
  private static int runSubcommand(ParseResult parsed) {
    CommandLine command = getSubcommand(parsed);
    CommandLine root = parsed.commandSpec().commandLine();
    try (QueuedOutput unusedOutput =
            opensNode(command.getCommandSpec()) ? new QueuedOutput(root) : null;
        NodeSession unused = NodeSession.findIn(command)) {
      return new RunLast().execute(parsed);
    } catch (IOException | StorageException e) {
      throw new ExecutionException(command, "cannot close the node", e);
    }
  }

  /** Returns whether {@code spec} has a mixin that opens a node for which no daemon runs. */
  private static boolean opensNode(CommandSpec spec) {
    return spec.userObject() instanceof NodeSession
        || spec.userObject() instanceof DirectoryOptions
        || spec.mixins().values().stream().anyMatch(Main::opensNode);
  }
}
