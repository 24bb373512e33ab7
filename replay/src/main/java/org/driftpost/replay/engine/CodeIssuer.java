package org.driftpost.replay.engine;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.ZoneMap;
import org.driftpost.replay.scenario.ScenarioNetwork;

/** The network of a run, and its enrollment codes. Thread-safe. */
final class CodeIssuer {
  final NetworkFile network;

  /** The APK of the run's release, or no bytes. */
  final byte[] apk;

  private final KeyAuthority authority;
  private final Map<Integer, EnrollmentCode> codesBySite = new ConcurrentHashMap<>();

  CodeIssuer(RunSettings settings) {
    network = NetworkFile.decode(settings.network());
    ReleaseSeeds seeds = settings.release();
    AppRelease release = seeds == null ? null : NetworkFile.decode(seeds.network()).getAppRelease();
    apk = ReleaseSeeds.createApk(release == null ? 0 : release.getLength());
    authority = ScenarioNetwork.createKeyAuthority(network);
  }

  /** Returns the code of the village nearest to {@code position}. */
  EnrollmentCode getVillageCode(Position position) {
    ZoneMap map = network.getZoneMap();
    return codesBySite.computeIfAbsent(
        map.findSite(position), site -> authority.issueVillageCode(map.findSitePosition(position)));
  }

  EnrollmentCode createCourierCode(int node, int[] zones) {
    return authority.issueCourierCode(ScenarioNetwork.getHolderNumber(node), zones);
  }

  EnrollmentCode createHubCode(int node) {
    return authority.issueCode(KeyHolder.createForHub(ScenarioNetwork.getHolderNumber(node)));
  }
}
