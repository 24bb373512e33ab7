package org.driftpost.cli.operator;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Base64;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.host.storage.PrivateFiles;

/** Reads and writes the operator's versioned JSON files. */
final class JsonFiles {
  private static final int MAX_BYTES = 16 << 20;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private JsonFiles() {}

  /** Errors name {@code source} and never quote the content, which holds keys. */
  static <T> T readRecord(InputStream input, Class<T> type, int version, String source)
      throws IOException {
    try {
      JsonNode tree = MAPPER.readTree(input.readNBytes(MAX_BYTES));
      if (tree.path("version").asInt() > version) {
        throw new MalformedDataException(source + " was written by a later Driftpost release");
      }
      if (tree.path("version").asInt() == version) {
        return MAPPER.treeToValue(tree, type);
      }
    } catch (JsonProcessingException e) {
      throw createDamageError(source);
    }
    throw createDamageError(source);
  }

  /** Replaces {@code file} atomically. Only its owner can read it. */
  static void writeRecord(Path file, Object value) throws IOException {
    PrivateFiles.replaceFile(file, MAPPER.writeValueAsBytes(value));
  }

  static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  static byte[] decodeBase64(String text, String source) {
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw createDamageError(source);
    }
  }

  private static MalformedDataException createDamageError(String source) {
    return new MalformedDataException(source + " is damaged, or is another kind of file");
  }
}
