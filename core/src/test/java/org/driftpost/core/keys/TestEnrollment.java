package org.driftpost.core.keys;

import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.jspecify.annotations.Nullable;

/** Enrolls test nodes in a network that was built from {@link TestNetwork#createBuilder}. */
public final class TestEnrollment {
  public static final byte[] SIGNING_KEY = new SeededRandom(1).nextBytes(32);

  private TestEnrollment() {}

  public static KeyAuthority createAuthority(NetworkFile network) {
    return new KeyAuthority(SIGNING_KEY, network);
  }

  /** Returns the keyring of a node that has {@code network}, and was enrolled with {@code code}. */
  public static Keyring loadKeyring(NetworkFile network, @Nullable EnrollmentCode code, Role role) {
    RecordStore records = RecordStore.create(new MemoryStorage(), 1_000_000, 0, NodeListener.NONE);
    if (code != null) {
      byte[] body = code.enrollment.encode();
      records.insert(RecordType.ENROLLMENT, body, 0, body.length, 0);
    }
    records.commit();
    return new Keyring(records, network, role, null);
  }

  /** Returns the keyring in a copy of the disk of {@code phone}. */
  public static Keyring loadKeyring(TestDevice phone) {
    RecordStore records =
        new SharedStorage(phone.storage.copy()).openRecordStore(NodeListener.NONE);
    return new Keyring(records, phone.node.getNetwork(), Role.PHONE, null);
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
