package org.driftpost.replay.engine;

import java.util.Arrays;
import java.util.Comparator;
import java.util.SplittableRandom;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.replay.scenario.Scenario;
import org.driftpost.replay.scenario.ScenarioNetwork;

/**
 * A release of the app that starts with the run.
 *
 * @param network the next network file, which names the release
 * @param phones those that start with that file and the APK: in each area, the one whose home is
 *     nearest to the most populous relay
 */
public record ReleaseSeeds(byte[] network, int[] phones) {
  public static ReleaseSeeds create(Scenario scenario, NetworkFile network, long apkBytes) {
    AppRelease.checkLength(apkBytes);
    NetworkBuilder update = ScenarioNetwork.startUpdate(scenario, network);
    update.setAppRelease(AppRelease.create(createApk((int) apkBytes), 1, "replay", new byte[0]));
    int[] phones =
        scenario.listTownRelays().stream()
            .mapToInt(relay -> findNearestPhone(scenario, relay))
            .toArray();
    return new ReleaseSeeds(update.build().encode(), phones);
  }

  static byte[] createApk(int length) {
    byte[] apk = new byte[length];
    new SplittableRandom(0).nextBytes(apk);
    return apk;
  }

  boolean isSeed(int node) {
    return Arrays.stream(phones).anyMatch(phone -> phone == node);
  }

  private static int findNearestPhone(Scenario scenario, int relay) {
    return Arrays.stream(
            scenario.listNodes(
                node ->
                    scenario.getNode(node).isCarried() && scenario.getNearestRelay(node) == relay))
        .boxed()
        .min(
            Comparator.comparingDouble(
                node -> scenario.getHome(node).getDistanceMetres(scenario.getHome(relay))))
        .orElseThrow();
  }
}
