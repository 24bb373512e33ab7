package org.driftpost.host.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.driftpost.core.channel.MessageQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessagePagerTest {
  private static final int MESSAGE_COUNT = 3000;

  /** The sequence numbers in the store, with gaps. */
  private final NavigableSet<Long> stored =
      new TreeSet<>(LongStream.rangeClosed(1, MESSAGE_COUNT).map(i -> 2 * i).boxed().toList());

  @ParameterizedTest
  @ValueSource(ints = {1, 999, 1000, 1001, 2000, 2500, 3000, 3001, Integer.MAX_VALUE})
  void pagesAddUpToTheListing(int limit) throws IOException {
    for (long cursor : new long[] {0, 1000, 4001, 6000, 9000}) {
      for (MessageQuery query :
          List.of(
              MessageQuery.selectNewest(null, limit),
              MessageQuery.selectBefore(null, cursor, limit),
              MessageQuery.selectAfter(null, cursor, limit))) {
        assertThat(readAll(this::listPage, query)).as(query.toString()).isEqualTo(select(query));
      }
    }
  }

  @Test
  void changesBetweenPagesNeitherSkipNorRepeatAMessageThatStays() throws IOException {
    long newest = stored.last();
    MessagePager.Source changingSource =
        parameters -> {
          JsonNode page = listPage(parameters);
          stored.pollFirst();
          stored.add(stored.last() + 1);
          return page;
        };

    List<Long> numbers =
        readAll(changingSource, MessageQuery.selectNewest(null, Integer.MAX_VALUE));

    assertThat(numbers).isSorted().doesNotHaveDuplicates().endsWith(newest);
    assertThat(numbers.containsAll(stored.headSet(newest))).isTrue();
  }

  private JsonNode listPage(ObjectNode parameters) {
    MessageQuery query = parseQuery(parameters);
    assertThat(query.maxCount()).isLessThanOrEqualTo(MessagePager.PAGE_MESSAGE_COUNT);
    return JsonViews.toArray(
        select(query), number -> Json.createObject().put("sequence_number", number));
  }

  private List<Long> select(MessageQuery query) {
    NavigableSet<Long> matches =
        query.forward()
            ? stored.tailSet(query.cursor(), false)
            : stored.headSet(query.cursor(), false).descendingSet();
    return matches.stream().limit(query.maxCount()).sorted().toList();
  }

  private static MessageQuery parseQuery(ObjectNode parameters) {
    return new Parameters(Route.LIST_INBOX, parameters).getMessageQuery();
  }

  private static List<Long> readAll(MessagePager.Source source, MessageQuery query)
      throws IOException {
    List<Long> numbers = new ArrayList<>();
    for (MessagePager pager = new MessagePager(source, query); pager.hasNextPage(); ) {
      pager.readPage().forEach(message -> numbers.add(message.path("sequence_number").asLong()));
    }
    return numbers;
  }
}
