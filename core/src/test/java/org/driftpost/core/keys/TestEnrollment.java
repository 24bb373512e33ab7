package org.driftpost.core.keys;

import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;

/** Enrolls test nodes in a network that was built from {@link TestNetwork#createBuilder}. */
public final class TestEnrollment {
  public static final byte[] SIGNING_KEY = new SeededRandom(1).nextBytes(32);

  private TestEnrollment() {}

  public static KeyAuthority createAuthority(NetworkFile network) {
    return new KeyAuthority(SIGNING_KEY, network);
  }

  /** Gives {@code phone} the code of the village at {@code site}, and returns it. */
  public static TestDevice enrollPhone(TestDevice phone, int site) {
    KeyAuthority authority = createAuthority(phone.node.getNetwork());
    phone.node.enroll(authority.issueVillageCode(TestNetwork.getPosition(site)));
    return phone;
  }

  /** Makes {@code phone} a courier with the keys of {@code zones}, and returns it. */
  public static TestDevice enrollCourier(TestDevice phone, int... zones) {
    phone.node.enroll(createAuthority(phone.node.getNetwork()).issueCourierCode(1, zones));
    return phone;
  }
}
