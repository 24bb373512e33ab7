package org.driftpost.cli.node;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.driftpost.cli.CommandSupport;
import org.driftpost.core.model.MalformedDataException;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Reads a command's options from TOML. A key is an option's name with underscores, so the file and
 * the command line share one definition of each value.
 */
final class ConfigurationFile {
  static final String OPTION_NAME = "--config";

  private static final int MAX_BYTES = 1 << 20;

  private ConfigurationFile() {}

  /** Parses {@code command} again, with the file's values for the options that were not given. */
  static void applyTo(CommandLine command, Path file) throws IOException {
    ParseResult given = command.getParseResult();
    Map<String, OptionSpec> optionsByKey = new TreeMap<>();
    List<String> arguments = new ArrayList<>();
    for (OptionSpec option : command.getCommandSpec().options()) {
      if (!option.usageHelp()
          && !option.versionHelp()
          && !option.longestName().equals(OPTION_NAME)) {
        optionsByKey.put(toKey(option.longestName().substring(2)), option);
        if (given.hasMatchedOption(option)) {
          option.stringValues().forEach(value -> arguments.add(option.longestName() + "=" + value));
        }
      }
    }
    for (var property : readToml(file).properties()) {
      OptionSpec option = optionsByKey.get(toKey(property.getKey()));
      if (option == null) {
        throw new MalformedDataException(
            "%s: unknown key '%s'; the keys are %s"
                .formatted(file, property.getKey(), String.join(", ", optionsByKey.keySet())));
      }
      if (!given.hasMatchedOption(option)) {
        arguments.addAll(toArguments(file, property.getKey(), property.getValue(), option));
      }
    }

    try {
      command.parseArgs(arguments.toArray(String[]::new));
    } catch (ParameterException e) {
      String key =
          e.getArgSpec() instanceof OptionSpec option
              ? "key '" + toKey(option.longestName().substring(2)) + "': "
              : "";
      String reason = String.valueOf(e.getMessage()).replaceFirst("^Invalid value for .*?: ", "");
      throw new MalformedDataException(file + ": " + key + reason);
    }
  }

  private static List<String> toArguments(
      Path file, String key, JsonNode value, OptionSpec option) {
    List<String> arguments = new ArrayList<>();
    for (JsonNode element : value.isArray() && option.isMultiValue() ? value : List.of(value)) {
      if (!element.isValueNode()) {
        throw new MalformedDataException(
            file + ": key '" + key + "' must be " + option.paramLabel() + ", but is " + element);
      }
      String text = element.asText();
      if (option.type() == Path.class && text.indexOf('\0') < 0) {
        // A service's working directory is not where its configuration is.
        text = file.resolveSibling(text).toString();
      }
      arguments.add(option.longestName() + "=" + text);
    }
    return arguments;
  }

  private static JsonNode readToml(Path file) throws IOException {
    CommandSupport.checkNotDirectory(file);
    if (Files.size(file) > MAX_BYTES) {
      throw new MalformedDataException(file + " exceeds " + MAX_BYTES + " bytes");
    }
    try {
      return new TomlMapper().readTree(Files.readString(file).replaceFirst("\\A\uFEFF", ""));
    } catch (CharacterCodingException e) {
      throw new MalformedDataException(file + " is not UTF-8, which TOML requires");
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      String line = location == null ? "" : " line " + location.getLineNr();
      throw new MalformedDataException(file + line + ": invalid TOML: " + e.getOriginalMessage());
    }
  }

  private static String toKey(String name) {
    return name.toLowerCase(Locale.ROOT).replace('-', '_');
  }
}
