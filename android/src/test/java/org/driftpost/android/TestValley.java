package org.driftpost.android;

import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Position;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.RelaySite;

/** A network with the default settings, of two villages in two zones. */
public final class TestValley {
  public static final double LATITUDE = 28;
  public static final double HOME_LONGITUDE = 84;
  public static final double OTHER_LONGITUDE = 84.1;

  private static final byte[] SIGNING_KEY = new byte[32];
  private static final Projection PROJECTION = Projection.centerOn(LATITUDE, HOME_LONGITUDE);
  private static final Position HOME = PROJECTION.toPosition(LATITUDE, HOME_LONGITUDE);

  private TestValley() {}

  /** Returns the operator's enrollment code for the home village. */
  public static String createEnrollmentCode() {
    return createAuthority(createBuilder()).issueVillageCode(HOME).toText();
  }

  public static KeyAuthority createAuthority(NetworkBuilder builder) {
    return new KeyAuthority(SIGNING_KEY, builder.build());
  }

  public static Position getPosition(double longitude) {
    return PROJECTION.toPosition(LATITUDE, longitude);
  }

  public static NetworkBuilder createBuilder() {
    return new NetworkBuilder(SIGNING_KEY, new byte[NetworkBuilder.NETWORK_KEY_BYTES])
        .setProjection(PROJECTION)
        .addRelay(new RelaySite("Ford", HOME, 200))
        .addRelay(new RelaySite("Pass", getPosition(OTHER_LONGITUDE), 200))
        .addRoute(0, 1, 50);
  }
}
