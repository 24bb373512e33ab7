package org.driftpost.host.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.driftpost.core.channel.api.MessageQuery;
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
    MessageListing.Source changingSource =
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

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 1000, 1001, 2500, Integer.MAX_VALUE})
  void writingOrderHoldsAcrossPages(int limit) throws IOException {
    List<Long> keys = new ArrayList<>(stored);
    Collections.shuffle(keys, new Random(limit));
    MessageListing.Source source =
        parameters ->
            JsonViews.toArray(
                select(parseQuery(parameters)),
                number ->
                    Json.createObject()
                        .put("sequence_number", number)
                        .put("contact_id", number % 3)
                        .put("order_key", keys.get((int) (number / 2 - 1))));
    MessageQuery query = MessageQuery.selectNewest(null, limit);

    List<JsonNode> messages = new ArrayList<>();
    for (MessageListing pager = new WritingOrderPager(source, query, limit, 2600);
        pager.hasNextPage(); ) {
      pager.readPage().forEach(messages::add);
    }

    assertThat(
            messages.stream()
                .map(message -> message.path("sequence_number").asLong())
                .sorted()
                .toList())
        .isEqualTo(select(query));
    messages.stream()
        .collect(Collectors.groupingBy(message -> message.get("contact_id")))
        .values()
        .forEach(
            group ->
                assertThat(
                        group.stream().map(message -> message.path("order_key").asLong()).toList())
                    .isSorted());
  }

  @Test
  void messageThatAllOthersOvertookKeepsNoMoreOfThemInMemory() throws IOException {
    MessageListing.Source source =
        parameters ->
            JsonViews.toArray(
                select(parseQuery(parameters)),
                number ->
                    Json.createObject()
                        .put("sequence_number", number)
                        .put("order_key", number % stored.last()));
    MessageQuery query = MessageQuery.selectNewest(null, Integer.MAX_VALUE);

    List<Long> keys = new ArrayList<>();
    for (MessageListing pager = new WritingOrderPager(source, query, Integer.MAX_VALUE, 1000);
        pager.hasNextPage(); ) {
      JsonNode page = pager.readPage();
      assertThat(page.size()).isLessThanOrEqualTo(1000);
      page.forEach(message -> keys.add(message.path("order_key").asLong()));
    }

    assertThat(keys).hasSize(MESSAGE_COUNT).isSorted();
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

  private static List<Long> readAll(MessageListing.Source source, MessageQuery query)
      throws IOException {
    List<Long> numbers = new ArrayList<>();
    for (MessagePager pager = new MessagePager(source, query); pager.hasNextPage(); ) {
      pager.readPage().forEach(message -> numbers.add(message.path("sequence_number").asLong()));
    }
    return numbers;
  }
}
