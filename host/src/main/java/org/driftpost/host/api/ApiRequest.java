package org.driftpost.host.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.Reader;
import java.net.URLDecoder;
import java.nio.charset.CharacterCodingException;
import org.driftpost.core.model.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** A decoded request, whichever way it arrived. */
public record ApiRequest(Route route, ObjectNode parameters) {
  // A tree takes about 50 bytes per token, so the size of a body alone does not bound its memory.
  private static final int MAX_TOKEN_COUNT = 8192;
  private static final int MAX_NESTING_DEPTH = 8;
  private static final JsonFactory BODY_PARSERS =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxTokenCount(MAX_TOKEN_COUNT)
                  .maxNestingDepth(MAX_NESTING_DEPTH)
                  .build())
          .build();

  /** Merges the parameters of {@code body} and of {@code rawQuery}. */
  public static ApiRequest parse(Route route, @Nullable String rawQuery, Reader body)
      throws IOException {
    ApiRequest request = new ApiRequest(route, parseBody(body));
    if (rawQuery != null && !rawQuery.isEmpty()) {
      for (String pair : rawQuery.split("&", -1)) {
        String[] parts = pair.split("=", 2);
        request.addParameter(decode(parts[0]), parts.length == 2 ? decode(parts[1]) : "");
      }
    }
    return request;
  }

  /** Parses a JSON object. An empty body counts as an empty object. */
  static ObjectNode parseBody(Reader body) throws IOException {
    try (JsonParser parser = BODY_PARSERS.createParser(body)) {
      JsonNode tree = Json.getMapper().readTree(parser);
      if (tree == null) {
        return Json.createObject();
      } else if (tree instanceof ObjectNode object) {
        return object;
      }
      throw new MalformedDataException("the body must be a JSON object");
    } catch (CharacterCodingException e) {
      throw new MalformedDataException("the body is not valid UTF-8");
    } catch (JsonProcessingException e) {
      throw new MalformedDataException("the body is not valid JSON: " + e.getOriginalMessage());
    }
  }

  public void addParameter(String name, String value) {
    if (parameters.has(name)) {
      throw new MalformedDataException("parameter '" + name + "' is given twice");
    }
    parameters.put(name, value);
  }

  private static String decode(String text) throws IOException {
    try {
      return URLDecoder.decode(text, UTF_8.name());
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("the query string has an invalid percent escape");
    }
  }
}
