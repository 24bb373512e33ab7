package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bob's phone keeps running after a copy of it is restored. Any of them may miss an exchange. */
class RunningOriginalTest extends GroupFixture {
  private static final int STEP_COUNT = 20;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void messagesAreHandedOutOnceAndLaterOnesOnlyByTheCopy(int seed) {
    Random random = new Random(seed);
    bob = addContact("bob");
    addContact("carol");
    addContact("dawa");
    createGroup(seed % 2 == 0, "bob", "carol", "dawa");
    TestEndpoint copy = startCopy(bob);
    endpoints.add(copy);
    List<String> texts = new ArrayList<>();
    List<String> laterTexts = new ArrayList<>();
    List<String> originalsTexts = new ArrayList<>();

    for (int step = 0; step < STEP_COUNT; step++) {
      String text = "text " + step;
      texts.add(text);
      if (alice.getContact("bob").restoredSeconds() != 0) {
        laterTexts.add(text);
      }
      alice.send(random.nextBoolean() ? "bob" : "group", text);
      TestEndpoint[] offline =
          endpoints.stream().filter(each -> random.nextInt(3) > 0).toArray(TestEndpoint[]::new);
      exchangeAll(1, offline);
      if (random.nextInt(6) == 0) {
        TestEndpoint.exchangeDirectly(alice, random.nextBoolean() ? bob : copy);
      }
      originalsTexts.addAll(bob.receiveTexts());
    }
    exchangeAll(2 * RECEIPT_HOURS);
    originalsTexts.addAll(bob.receiveTexts());

    List<String> copysTexts = copy.receiveTexts();
    assertThat(originalsTexts).noneMatch(copysTexts::contains).noneMatch(laterTexts::contains);
    assertThat(copysTexts).containsAll(laterTexts);
    // A text that only the original has is reported to its author as lost.
    alice.resendRefusedMessages("bob");
    alice.resendRefusedMessages("group");
    exchangeAll(RECEIPT_HOURS);
    copysTexts = new ArrayList<>(copysTexts);
    copysTexts.addAll(copy.receiveAllTexts());
    assertThat(copysTexts).containsExactlyInAnyOrderElementsOf(texts);
  }
}
