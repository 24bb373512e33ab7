package org.driftpost.core.testing;

import java.util.Random;
import org.driftpost.core.network.AppRelease;
import org.driftpost.core.network.NetworkBuilder;

/** An APK of random bytes, whose last segment is short. */
public record TestRelease(byte[] apk, AppRelease release) {
  public static final int SEGMENT_COUNT = 5;
  public static final TestRelease FIRST = create(1);

  public static TestRelease create(int versionCode) {
    byte[] apk = new byte[(SEGMENT_COUNT - 1) * AppRelease.SEGMENT_BYTES + 1500];
    new Random(versionCode).nextBytes(apk);
    return new TestRelease(
        apk, AppRelease.create(apk, versionCode, "v" + versionCode, new byte[1]));
  }

  public NetworkBuilder addTo(NetworkBuilder builder) {
    return builder.setAppRelease(release);
  }

  /** Gives {@code device} the first {@code segmentCount} segments. */
  public TestDevice seed(TestDevice device, int segmentCount) {
    for (int index = 0; index < segmentCount; index++) {
      device.node.getReleases().importSegment(index, AppRelease.copySegment(apk, index));
    }
    return device;
  }
}
