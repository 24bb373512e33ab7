package org.driftpost.host.api;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** Creates, reads and writes the API's JSON values. */
public final class Json {
  // A holder class, because a command that needs no mapper should not wait for one.
  private static final class MapperHolder {
    static final ObjectMapper MAPPER =
        JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();
  }

  private Json() {}

  public static ObjectMapper getMapper() {
    return MapperHolder.MAPPER;
  }

  public static ArrayNode createArray() {
    return JsonNodeFactory.instance.arrayNode();
  }

  public static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }
}
