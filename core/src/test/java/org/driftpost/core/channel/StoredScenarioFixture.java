package org.driftpost.core.channel;

/** Loads the nodes of one scenario in scenarios-0.4.0, whose generator describes each. */
abstract class StoredScenarioFixture extends GroupFixture {
  /** Alice and bob are the first two of {@link #endpoints}. */
  void loadScenario(String name) {
    StoredRelease scenario = StoredRelease.read("scenarios-0.4.0/" + name);
    clock.advanceSeconds(Long.parseLong(scenario.lines().get(0)) + 1);
    endpoints.add(bob);
    for (int index = 0; !scenario.selectNode(index).lines().isEmpty(); index++) {
      scenario
          .selectNode(index)
          .loadInto(index < endpoints.size() ? endpoints.get(index) : createEndpoint());
    }
  }
}
