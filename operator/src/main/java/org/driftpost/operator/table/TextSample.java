package org.driftpost.operator.table;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.text.TextTrainer;
import org.driftpost.host.api.MessageText;

/** Reads a file with one message on each line, and trains a text table on it. */
public final class TextSample {
  private static final int MAX_FILE_BYTES = 16_000_000;

  /** About 25 kB of each network file. Half as many nodes cost a text 4% more bytes. */
  private static final int MAX_NODE_COUNT = 20_000;

  /** Bounds the trainer's memory. A table of this size gains little from more. */
  private static final int MAX_TRAINING_CHARACTERS = 500_000;

  private TextSample() {}

  /** Returns the lines that are not blank, without the white space around them. */
  public static List<String> readLines(Path file) {
    List<String> lines = new ArrayList<>();
    try (BufferedReader reader = TextFiles.openText(file, "plain text in UTF-8")) {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new MalformedDataException(
            "%s has %s bytes; the limit is %s".formatted(file, Files.size(file), MAX_FILE_BYTES));
      }
      int lineNumber = 1;
      for (String line; (line = reader.readLine()) != null; lineNumber++) {
        if (line.contains("\ufffd")) {
          throw new MalformedDataException(
              file + ", line " + lineNumber + ": a character is not UTF-8; save the file in UTF-8");
        }
        // A word processor's file differs in these from what a phone's keyboard writes.
        String typed = Normalizer.normalize(line, Normalizer.Form.NFC).replace('\u00a0', ' ');
        if (!typed.isBlank()) {
          lines.add(typed.strip());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (lines.isEmpty()) {
      throw new MalformedDataException(file + " has no text; write one message on each line");
    }
    return lines;
  }

  /** Returns the encoded table for the messages in {@code file}. */
  public static byte[] trainTable(Path file) {
    List<String> lines = readLines(file).stream().distinct().toList();
    int stride = 1 + lines.stream().mapToInt(String::length).sum() / MAX_TRAINING_CHARACTERS;
    List<byte[]> texts = new ArrayList<>();
    for (int index = 0; index < lines.size(); index += stride) {
      String line = lines.get(index);
      texts.add(
          MessageText.encode(line.substring(0, Math.min(line.length(), MAX_TRAINING_CHARACTERS))));
    }
    return TextTrainer.trainTable(texts, MAX_NODE_COUNT);
  }
}
