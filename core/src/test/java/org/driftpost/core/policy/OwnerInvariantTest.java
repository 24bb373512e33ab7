package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.keys.TestEnrollment.SIGNING_KEY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.driftpost.core.channel.api.KeyGrants.SealedGrant;
import org.driftpost.core.channel.api.KeyGrants.StaffDevice;
import org.driftpost.core.channel.api.Office;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.EnrollmentStatus.State;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.KeyGrant;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OfficeKeys.OfficeEntry;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Phones that differ only in their home, contacts and mail send the same records at the same times
 * on relay and worker links, and keep them open equally long. The peers are real nodes, so the
 * comparison includes the side protocols.
 */
class OwnerInvariantTest {
  /** The villages at this site and at both of its neighbors have its zone's key. */
  private static final int SITE = 1;

  private static final int STRANGER_SITE = 5;
  private static final int NEW_HOLDER = 100;
  private static final int LINK_SECONDS = 130;
  private static final long HISTORY_MILLIS = 2 * 3_600_000;

  /** Ciphertexts under keys that neither peer has. All other records are compared bytewise. */
  private static final Set<Byte> OPAQUE_KINDS = Set.of(RecordKind.UPLOAD, RecordKind.DIRECT);

  enum Difference {
    NONE,
    HOME,
    CONTACTS,
    OUTGOING_MAIL,
    INCOMING_MESSAGE,
    INCOMING_KEY_GRANT
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Difference.values())
        .skip(1)
        .flatMap(
            difference ->
                Stream.of(Role.values())
                    .flatMap(
                        role ->
                            Stream.of(
                                Arguments.of(difference, role, true),
                                Arguments.of(difference, role, false))));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void homeContactsAndMailChangeNothingOnALink(
      Difference difference, Role peerRole, boolean hasFix) {
    List<String> expected = new Run(Difference.NONE, peerRole, hasFix).observeLink();

    Run actual = new Run(difference, peerRole, hasFix);

    List<String> transcript = actual.observeLink();
    int start = Math.max(0, Arrays.mismatch(transcript.toArray(), expected.toArray()));
    assertThat(transcript.stream().skip(start).limit(2))
        .as("%s, %s, fix %s, from line %d", difference, peerRole, hasFix, start)
        .isEqualTo(expected.stream().skip(start).limit(2).toList());
    if (peerRole == Role.RELAY && hasFix) {
      assertThat(actual.phone.receiveTexts())
          .hasSize(difference == Difference.INCOMING_MESSAGE ? 1 : 0);
      assertThat(actual.phone.node.getStatus().enrollment().state())
          .isEqualTo(difference == Difference.INCOMING_KEY_GRANT ? State.ENROLLED : State.REVOKED);
    }
  }

  /** A worker whose village has a pending revocation, before its link to a peer with its mail. */
  private static final class Run implements NodeListener {
    private final TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
    private final List<String> transcript = new ArrayList<>();
    private final TestDevice officeDevice = network.addPhone(SITE);
    private final TestDevice carrier = network.addPhone(SITE);
    private final TestDevice phone;
    private final TestDevice peer;

    Run(Difference difference, Role peerRole, boolean hasFix) {
      int home = difference == Difference.HOME ? SITE + 1 : SITE;
      phone = network.addDevice(Role.PHONE, home, 8_000_000, this);
      peer = peerRole == Role.RELAY ? network.addRelay(SITE) : network.addPhone(STRANGER_SITE);
      List.of(phone, peer).forEach(device -> device.moveTo(SITE));
      KeyHolder newHolder =
          new KeyHolder(NEW_HOLDER, KeyHolder.Kind.VILLAGE, List.of(TestNetwork.getPosition(home)));
      NetworkFile file = publishRevocation(newHolder);
      connectOffice();
      for (int index = 0; index < (difference == Difference.CONTACTS ? 40 : 1); index++) {
        network.connect(phone, "phone", network.addPhone(index % 5), "friend" + index);
      }
      switch (difference) {
        case OUTGOING_MAIL -> phone.send("friend0", "hello");
        case INCOMING_MESSAGE -> officeDevice.send("worker", "hello");
        case INCOMING_KEY_GRANT -> forwardGrant(file, newHolder);
        default -> {}
      }
      // A phone that has met no resident gives any worker its new envelopes.
      network.meet(phone, carrier);
      network.meet(officeDevice, carrier);
      network.meet(carrier, peer);
      if (!hasFix) {
        phone.setFix(SITE);
      }
      network.clock.advanceMillis(HISTORY_MILLIS - network.clock.getMonotonicMillis());
    }

    private Office getOffice() {
      return officeDevice.node.getMessenger().getOffice();
    }

    private NetworkFile publishRevocation(KeyHolder newHolder) {
      NetworkFile file =
          NetworkBuilder.startUpdate(SIGNING_KEY, network.file)
              .putOffice(new OfficeEntry("Office", getOffice().getPublicKey(), false))
              .addKeyHolder(newHolder)
              .addKeyGeneration(network.clock.getWallMillis() / 1000 + 14 * 86_400)
              .build();
      List.of(officeDevice, carrier, phone, peer).forEach(each -> each.node.updateNetwork(file));
      return file;
    }

    private void connectOffice() {
      getOffice().putStaff(List.of(new StaffEntry("worker", "worker", "Ridge", "", "", List.of())));
      getOffice().finishSync();
      phone.node.getMessenger().acceptInvitation("", getOffice().listStaff().get(0).card());
      for (int round = 0; round < 4; round++) {
        network.meet(officeDevice, phone);
        network.clock.advanceSeconds(60);
      }
    }

    private void forwardGrant(NetworkFile file, KeyHolder newHolder) {
      StaffDevice device = getOffice().listDevices().get(0);
      byte[] sealed =
          KeyGrant.seal(
              SIGNING_KEY, file.getZoneMap(), device.holderNumber(), newHolder, device.deviceKey());
      getOffice().forwardGrants(List.of(new SealedGrant(device.deviceKey(), sealed)));
    }

    @Override
    public void onRecord(
        byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
      if (sent) {
        int readableLength = OPAQUE_KINDS.contains(buffer[offset]) ? 1 : length;
        observe(
            length + " bytes " + HexFormat.of().formatHex(buffer, offset, offset + readableLength));
      }
      // Padding takes the more random numbers the fewer real entries a record has.
      phone.random.setSeed(transcript.size());
    }

    private void observe(String event) {
      transcript.add(network.clock.getMonotonicMillis() + " ms: " + event);
    }

    List<String> observeLink() {
      List.of(phone, peer).forEach(device -> device.node.runDueTasks());
      transcript.clear();
      phone.random.setSeed(2);
      peer.random.setSeed(3);
      Encounter encounter = phone.node.startEncounter(TestLink.WIFI);
      TestLink link =
          new TestLink(
                  network.clock, TestLink.WIFI, peer.node.startEncounter(TestLink.WIFI), encounter)
              .observeSecondSide(frame -> observe("frame of " + frame.length));
      for (int second = 0; second < LINK_SECONDS; second++) {
        link.runFor(1, false);
        // As a host does between frames.
        phone.node.applyNetworkUpdate();
        observe(encounter.isClosed() ? "closed" : "open");
      }
      link.close();
      return transcript;
    }
  }
}
