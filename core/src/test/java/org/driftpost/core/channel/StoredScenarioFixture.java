package org.driftpost.core.channel;

/** Loads the nodes of one stored scenario, which the generator in its directory describes. */
abstract class StoredScenarioFixture extends GroupFixture {
  /** Loads a scenario of the directory scenarios-0.4.0. */
  void loadScenario(String name) {
    loadResource("scenarios-0.4.0/" + name);
  }

  /** Alice and bob are the first two of {@link #endpoints}. */
  void loadResource(String resourceName) {
    StoredRelease scenario = StoredRelease.read(resourceName);
    clock.advanceSeconds(Long.parseLong(scenario.lines().get(0)) + 1);
    endpoints.add(bob);
    for (int index = 0; !scenario.selectNode(index).lines().isEmpty(); index++) {
      scenario
          .selectNode(index)
          .loadInto(index < endpoints.size() ? endpoints.get(index) : createEndpoint());
    }
  }
}
