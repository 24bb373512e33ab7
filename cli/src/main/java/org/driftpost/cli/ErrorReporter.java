package org.driftpost.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;
import org.driftpost.host.api.ApiError;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an expected failure as one line. Any other exception is a bug, and keeps its trace. */
final class ErrorReporter {
  private ErrorReporter() {}

  static int reportUsageError(ParameterException exception, String[] args) {
    CommandLine command = exception.getCommandLine();
    PrintWriter err = command.getErr();
    printError(command, describe(exception));
    UnmatchedArgumentException.printSuggestions(exception, err);
    if (command.getSubcommands().isEmpty() || exception instanceof UnmatchedArgumentException) {
      err.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    } else {
      command.usage(err);
    }
    return ExitCode.USAGE;
  }

  static int reportFailure(Exception exception, CommandLine command, ParseResult parsed)
      throws Exception {
    if (!(exception instanceof RefusedException
        || exception instanceof ApiError
        || exception instanceof MalformedDataException
        || exception instanceof StorageException
        || exception instanceof IOException
        || exception instanceof UncheckedIOException)) {
      throw exception;
    }
    for (Throwable rowError : exception.getSuppressed()) {
      if (rowError instanceof MalformedDataException) {
        printError(command, describe(rowError));
      }
    }
    printError(command, describe(exception));
    return ExitCode.SOFTWARE;
  }

  static void printError(CommandLine command, String message) {
    command.getErr().println("driftpost: " + TerminalText.escape(message));
  }

  private static String describe(Throwable error) {
    String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
    Throwable cause = error.getCause();
    if (error instanceof UncheckedIOException && cause != null) {
      return describe(cause);
    } else if (error instanceof StorageException && cause != null) {
      String reason = describe(cause);
      return message.contains(reason) ? message : message + ": " + reason;
    } else if (error instanceof NoSuchFileException) {
      return message + ": no such file or directory";
    } else if (error instanceof AccessDeniedException) {
      return message + ": permission denied";
    } else if (error instanceof FileAlreadyExistsException) {
      return message + ": already exists";
    } else if (error instanceof NotDirectoryException) {
      return message + ": not a directory";
    }
    return message;
  }
}
