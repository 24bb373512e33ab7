package org.driftpost.host.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.driftpost.core.channel.api.MessageQuery;

/** A listing of the inbox or the outbox, read page by page in bounded memory. Not thread-safe. */
public interface MessageListing {
  /** Executes {@link Route#LIST_INBOX} or {@link Route#LIST_OUTBOX} for one page. */
  interface Source {
    JsonNode listMessages(ObjectNode parameters) throws IOException;
  }

  /** Starts the listing that {@code request} asks for. */
  static MessageListing open(ApiRequest request, Source pages) throws IOException {
    Parameters parameters = new Parameters(request.route(), request.parameters());
    MessageQuery query = parameters.getMessageQuery();
    // The pagers also read forward where the request does not.
    Source source =
        request.route() == Route.LIST_INBOX && query.includePossibleDuplicates()
            ? page -> pages.listMessages(page.put(Parameters.POSSIBLE_DUPLICATES_FLAG, true))
            : pages;
    boolean onePage = query.maxCount() <= MessagePager.PAGE_MESSAGE_COUNT;
    if (request.route() == Route.LIST_INBOX && parameters.isWritingOrder() && !onePage) {
      // A parsed message takes up to 2 KB, so this is at most an eighth of the heap.
      long maxKeptCount = Runtime.getRuntime().maxMemory() / (16 * 1024);
      MessageQuery all = MessageQuery.selectNewest(query.contactName(), Integer.MAX_VALUE);
      return parameters.hasCursor()
          ? new WritingOrderPager(source, query, Integer.MAX_VALUE, maxKeptCount)
          : new WritingOrderPager(source, all, query.maxCount(), maxKeptCount);
    }
    ObjectNode options = request.parameters().deepCopy().retain("id", "state", "order");
    return new MessagePager(page -> source.listMessages(page.setAll(options)), query);
  }

  boolean hasNextPage();

  /** Returns the next messages as an array, which may be empty. Requires {@link #hasNextPage}. */
  JsonNode readPage() throws IOException;
}
