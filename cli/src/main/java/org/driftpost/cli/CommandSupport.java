package org.driftpost.cli;

import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Output, prompts and usage errors, for a command or a mixin. Printed lines are escaped. */
@SuppressWarnings("SystemConsoleNull") // Java 17 has no Console.isTerminal.
public abstract class CommandSupport {
  @Spec private CommandSpec spec;

  public final CommandLine getCommandLine() {
    return spec.commandLine();
  }

  public final void printLine(String line) {
    getCommandLine().getOut().println(TerminalText.escape(line));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the compile class path.
  public final void printFormatted(String format, @Nullable Object... values) {
    printLine(String.format(Locale.ROOT, format, values));
  }

  public final void printDiagnostic(String message) {
    ErrorReporter.printError(getCommandLine(), message);
  }

  /** Unless {@code valid}, throws a usage error for the subcommand that is running. */
  public final void checkUsage(boolean valid, String message) {
    if (!valid) {
      throw new ParameterException(Main.getSubcommand(getCommandLine().getParseResult()), message);
    }
  }

  /** Reading a directory would fail with an error that names no file. */
  public static void checkNotDirectory(Path file) {
    if (Files.isDirectory(file)) {
      throw new RefusedException(file + " is a directory, not a file");
    }
  }

  /**
   * Refuses an existing {@code file} unless it starts with {@code header}, as earlier output does.
   */
  public static void checkReplaceable(Path file, byte[] header) throws IOException {
    checkNotDirectory(file);
    if (Files.exists(file)) {
      try (InputStream input = Files.newInputStream(file)) {
        if (!Arrays.equals(input.readNBytes(header.length), header)) {
          throw new RefusedException(file + " already exists, and is another kind of file");
        }
      }
    }
  }

  public static boolean isInteractive() {
    return System.console() != null;
  }

  /** Returns the answer in lower case, or null without a terminal or at the end of the input. */
  public static @Nullable String readAnswer(String prompt) {
    Console console = System.console();
    String answer = console == null ? null : console.readLine("%s", prompt);
    return answer == null ? null : answer.strip().toLowerCase(Locale.ROOT);
  }

  /** Waits for the user, so the caller must have released its node. */
  public final boolean askForConfirmation(String question) {
    // Waits for queued output, which the question follows.
    getCommandLine().getOut().checkError();
    String answer = readAnswer(TerminalText.escape(question) + " [y/N] ");
    return answer != null && answer.matches("y|yes");
  }
}
