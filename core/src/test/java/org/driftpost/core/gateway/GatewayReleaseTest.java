package org.driftpost.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.testing.TestRelease.FIRST;
import static org.driftpost.core.testing.TestRelease.SEGMENT_COUNT;

import java.util.List;
import org.junit.jupiter.api.Test;

class GatewayReleaseTest extends GatewayFixture {
  @Test
  void releaseCrossesOpenConnectionsThroughAHub() {
    connectBoth();
    runFor(5);

    publishRelease();

    assertThat(runUntil(() -> destination.device.node.getReleases().isComplete(), 30)).isTrue();
  }

  @Test
  void copiesOvertakeTheReleaseOnASlowUplink() {
    publishRelease();
    connectBoth().bytesPerSecond = 300;
    runFor(60);

    List<Long> addresses = depositCopies(source, 5, DESTINATION_SITE);

    assertArrival(destination, addresses, 30);
    assertThat(hub.device.node.getReleases().isComplete()).isFalse();
    assertThat(runUntil(() -> destination.device.node.getReleases().isComplete(), 1800)).isTrue();
  }

  @Test
  void gatewayWithASmallCapFetchesNoRelease() {
    destination.settings = new Gateway.Settings(null, new byte[32], 4L * FIRST.apk().length);
    destination.start();
    publishRelease();
    connectBoth();

    runFor(600);

    assertThat(hub.device.node.getReleases().isComplete()).isTrue();
    assertThat(destination.device.node.getReleases().getRelease()).isNotNull();
    assertThat(destination.device.releaseStorage.listFiles()).isEmpty();
  }

  private void publishRelease() {
    source.device.node.updateNetwork(FIRST.addTo(startUpdate()).build());
    FIRST.seed(source.device, SEGMENT_COUNT);
  }
}
