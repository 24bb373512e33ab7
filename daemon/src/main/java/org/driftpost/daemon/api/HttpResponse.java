package org.driftpost.daemon.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.driftpost.host.api.Json;

/** Writes the response of one exchange, and reports each write as progress of its client. */
record HttpResponse(HttpExchange exchange, ExchangeExecutor executor) {
  static final String JSON_TYPE = "application/json";

  // The server copies each write into a buffer of twice its size, and keeps that buffer.
  private static final int WRITE_BYTES = 16 * 1024;
  private static final int CHUNKED_LENGTH = 0;
  private static final int NO_BODY_LENGTH = -1;

  void sendJson(int statusCode, JsonNode body) throws IOException {
    sendBytes(statusCode, JSON_TYPE, Json.getMapper().writeValueAsBytes(body));
  }

  void sendBytes(int statusCode, String contentType, byte[] body) throws IOException {
    if (exchange.getRequestMethod().equals("HEAD")) {
      start(statusCode, contentType, NO_BODY_LENGTH);
    } else {
      start(statusCode, contentType, body.length).write(body);
    }
  }

  OutputStream startChunked(String contentType) throws IOException {
    return start(200, contentType, CHUNKED_LENGTH);
  }

  private OutputStream start(int statusCode, String contentType, int length) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(statusCode, length);
    return new FilterOutputStream(exchange.getResponseBody()) {
      @Override
      public void write(byte[] bytes, int offset, int count) throws IOException {
        for (int done = 0; done < count; done += WRITE_BYTES) {
          out.write(bytes, offset + done, Math.min(WRITE_BYTES, count - done));
          executor.recordProgress();
        }
      }
    };
  }
}
