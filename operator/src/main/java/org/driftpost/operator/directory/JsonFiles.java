package org.driftpost.operator.directory;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import org.driftpost.core.model.MalformedDataException;

/** Reads and writes the operator's versioned JSON files. */
final class JsonFiles {
  private static final int MAX_BYTES = 32 << 20;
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
  static JsonNode readTree(InputStream input, int maxVersion, String source) throws IOException {
    return checkVersion(parseTree(input, source), maxVersion, source);
  }

  /** Also refuses a file without {@code requiredField}, whose version has another meaning. */
  static JsonNode readTree(InputStream input, String requiredField, int maxVersion, String source)
      throws IOException {
    JsonNode tree = parseTree(input, source);
    if (!tree.has(requiredField)) {
      throw createDamageError(source);
    }
    return checkVersion(tree, maxVersion, source);
  }

  private static JsonNode parseTree(InputStream input, String source) throws IOException {
    try {
      return MAPPER.readTree(input.readNBytes(MAX_BYTES));
    } catch (JsonProcessingException e) {
      throw createDamageError(source);
    }
  }

  private static JsonNode checkVersion(JsonNode tree, int maxVersion, String source) {
    if (tree.path("version").asInt() > maxVersion) {
      throw new MalformedDataException(source + " was written by a later Driftpost release");
    }
    if (tree.path("version").asInt() < 1) {
      throw createDamageError(source);
    }
    return tree;
  }

  static <T> T toRecord(JsonNode tree, Class<T> type, String source) {
    try {
      return MAPPER.treeToValue(tree, type);
    } catch (JsonProcessingException e) {
      throw createDamageError(source);
    }
  }

  static byte[] encodeRecord(Object value) throws IOException {
    return MAPPER.writeValueAsBytes(value);
  }

  static byte[] encodeCompactly(Object value) throws IOException {
    return MAPPER.writer().without(SerializationFeature.INDENT_OUTPUT).writeValueAsBytes(value);
  }

  private static MalformedDataException createDamageError(String source) {
    return new MalformedDataException(source + " is damaged, or is another kind of file");
  }
}
