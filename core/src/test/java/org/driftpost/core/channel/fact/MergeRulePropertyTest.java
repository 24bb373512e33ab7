package org.driftpost.core.channel.fact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.channel.fact.CreatorHistory.LOG_ID;
import static org.driftpost.core.channel.fact.CreatorHistory.SUBJECT;
import static org.driftpost.core.channel.fact.CreatorHistory.findActiveDevice;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.driftpost.core.channel.fact.CreatorHistory.Step;

/** The checks of journal/models/device_fact_model.py, on longer random histories. */
class MergeRulePropertyTest {
  record Action(Step step, int argument) {}

  @Provide
  Arbitrary<List<Action>> actions() {
    return Combinators.combine(Arbitraries.of(Step.class), Arbitraries.integers().between(0, 59))
        .as(Action::new)
        .list()
        .ofMinSize(8)
        .ofMaxSize(40);
  }

  @Property(tries = 10_000, seed = "1")
  void creatorWithAllFactsHasNoRemovedMemberAndNoReplacedDevice(
      @ForAll("actions") List<Action> actions) {
    CreatorHistory history = replay(actions);
    history.receive(history.facts);
    history.reconcile();

    long activeId = findActiveDevice(history.getLog());
    if (activeId != 0) {
      assertThat(history.isMember).isTrue();
      assertThat(history.isRecordedAsReplaced(activeId)).isFalse();
    }
    if (history.restoreCount == 0) {
      assertThat(activeId).isEqualTo(history.isMember ? history.getBoundDeviceId() : 0);
    }
  }

  /** A subset stands for any loss at a member. */
  @Property(tries = 10_000, seed = "1")
  void subsetActivatesNoEndedDeviceAndHoldsEachRetiredOne(
      @ForAll("actions") List<Action> actions, @ForAll long seed) {
    Random random = new Random(seed);
    List<Fact> subset =
        replay(actions).facts.stream()
            .filter(fact -> random.nextInt(4) > 0)
            .map(Fact::copyAsReceived)
            .toList();
    FactIndex index = new FactIndex();
    index.merge(LOG_ID, subset);
    long activeId = findActiveDevice(index.getLog(LOG_ID));

    for (int position = 0; position < subset.size(); position++) {
      Fact end = subset.get(position);
      List<Long> laterIds =
          subset.stream()
              .skip(position)
              .filter(fact -> fact.getKind() == Fact.Kind.BIND)
              .map(Fact::getDeviceId)
              .toList();
      if (end.getKind() != Fact.Kind.BIND && activeId != 0) {
        assertThat(laterIds).contains(activeId);
      }
      if (end.isRetire() && !laterIds.contains(end.getDeviceId())) {
        assertThat(index.listRetirements(end.getDeviceId())).contains(end);
      }
    }
  }

  @Property(tries = 2000, seed = "1")
  void orderAndRepetitionChangeNothing(@ForAll("actions") List<Action> actions, @ForAll long seed) {
    List<Fact> facts = replay(actions).facts;
    List<Fact> shuffled = new ArrayList<>(facts);
    shuffled.addAll(facts);
    Collections.shuffle(shuffled, new Random(seed));
    FactLog expected = FactLog.createEmpty(LOG_ID).merge(facts);
    FactLog log = FactLog.createEmpty(LOG_ID);
    for (Fact fact : shuffled) {
      log = log.merge(List.of(Fact.decode(LOG_ID.issuerId(), fact.encode(), false)));
    }

    assertThat(log.getFacts()).isEqualTo(expected.getFacts());
    assertThat(log.getInventory()).isEqualTo(expected.getInventory());
    assertThat(log.getMembers()).hasToString(expected.getMembers().toString());
  }

  @Property(tries = 2000, seed = "1")
  void additionAfterACatchUpFollowsEveryRemovalWhateverTheClocks(
      @ForAll("actions") List<Action> actions) {
    CreatorHistory history = replay(actions);
    history.receive(history.facts);
    long lastPosition = history.getLog().getLastPosition();
    int factCount = history.facts.size();
    history.apply(Step.ADD_OR_REMOVE, 0);

    assertThat(history.facts.subList(factCount, history.facts.size()))
        .allMatch(fact -> fact.getPosition() > lastPosition);
    Member member = history.getLog().findMember(SUBJECT);
    if (history.facts.size() > factCount && member.findBind() != null) {
      assertThat(member.isRemovedAfter(member.findBind().getPosition())).isFalse();
    }
  }

  private static CreatorHistory replay(List<Action> actions) {
    CreatorHistory history = new CreatorHistory();
    actions.forEach(action -> history.apply(action.step(), action.argument()));
    return history;
  }
}
