package org.driftpost.host.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;

/** A listing of the inbox or the outbox, read page by page in bounded memory. Not thread-safe. */
public interface MessageListing {
  /** Executes {@link Route#LIST_INBOX} or {@link Route#LIST_OUTBOX} for one page. */
  interface Source {
    JsonNode listMessages(ObjectNode parameters) throws IOException;
  }

  /** Starts the listing that {@code request} asks for. */
  static MessageListing open(ApiRequest request, Source source) {
    Parameters parameters = new Parameters(request.route(), request.parameters());
    ObjectNode filters = request.parameters().deepCopy().retain("id", "state");
    Source filtered = page -> source.listMessages(page.setAll(filters));
    return request.route() == Route.LIST_INBOX && parameters.isWritingOrder()
        ? new WritingOrderPager(filtered, parameters.getMessageQuery())
        : new MessagePager(filtered, parameters.getMessageQuery());
  }

  boolean hasNextPage();

  /** Returns the next messages as an array, which may be empty. Requires {@link #hasNextPage}. */
  JsonNode readPage() throws IOException;
}
