package org.driftpost.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.driftpost.core.gateway.GatewayConnection.Failure;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** Whom hubs and gateways admit, and how network files reach them. */
class AdmissionTest extends GatewayFixture {
  private static final byte[] SHARED_KEY = new byte[32];

  @Test
  void gatewayThatListensIsAlsoAHub() {
    Host middle = addGateway(2, STORAGE_BYTES).startEmptyHub();
    connect(source, middle);
    connect(destination, middle);

    assertArrival(destination, depositCopies(source, 5, DESTINATION_SITE), 1);
    assertThat(middle.listAddresses()).isEmpty();
    assertArrival(middle, depositCopies(source, 5, 2), 1);
    assertArrival(source, depositCopies(middle, 5, SOURCE_SITE), 1);
  }

  @Test
  void gatewayFindsThePeerThatDialsOnlyItsOwnHub() {
    connect(source.startEmptyHub(), hub);
    connect(destination, source);

    assertArrival(destination, depositCopies(source, 5, DESTINATION_SITE), 11);
  }

  @Test
  void secondConnectionToOneHubIsClosedAndTheFirstStays() {
    Stream first = connectBoth();
    runFor(1);

    Stream second = connect(source, hub);
    runFor(1);

    assertThat(second.ends.get(0).getFailure()).isEqualTo(Failure.DUPLICATE);
    assertThat(first.ends).allMatch(GatewayConnection::isEstablished);
  }

  @Test
  void gatewayLearnsThatAnotherDeviceHasItsCode() {
    connect(source, hub);
    runFor(1);

    connect(addGateway(SOURCE_SITE, STORAGE_BYTES), hub);
    runFor(1);

    assertThat(source.getGauge("gateway_code_shared")).isOne();
  }

  @Test
  void revocationSpreadsFromOneGatewayAndEndsTheRevokedOne() {
    Host other = addGateway(2, STORAGE_BYTES);
    connect(other, hub);
    Stream stream = connectBoth();
    runFor(1);

    other.device.node.updateNetwork(startUpdate().revokeCertificate(SOURCE_SITE).build());
    runFor(1);

    assertThat(stream.ends.get(0).getFailure()).isEqualTo(Failure.REFUSED);
    assertThat(destination.device.node.getNetwork().getSerialNumber()).isEqualTo(2);
    stream = connect(source, hub);
    depositCopies(source, 5, DESTINATION_SITE);
    runFor(1);
    assertThat(stream.ends.get(0).getFailure()).isEqualTo(Failure.REFUSED);
    assertThat(source.device.node.getNetwork().getSerialNumber()).isOne();
    assertThat(destination.listAddresses()).isEmpty();
  }

  @Test
  void gatewayIgnoresARevokedSenderThatAnOutdatedHubAdmits() {
    depositCopies(source, 5, DESTINATION_SITE);
    connect(source, hub);
    runFor(1);

    destination.device.node.updateNetwork(startUpdate().revokeCertificate(SOURCE_SITE).build());
    connect(destination, hub);
    runFor(1);

    assertThat(destination.listAddresses()).isEmpty();
  }

  @Test
  void gatewayRefusesARevokedHub() {
    source.device.node.updateNetwork(startUpdate().revokeCertificate(FIRST_HUB_NUMBER).build());

    Stream stream = connect(source, hub);
    runFor(1);

    assertThat(stream.ends.get(0).getFailure()).isEqualTo(Failure.PEER_UNTRUSTED);
    assertThat(hub.device.node.getNetwork().getSerialNumber()).isOne();
  }

  @Test
  void newGatewayBringsTheFileThatListsItOverLinksThatBreak() {
    NetworkBuilder builder = startUpdate().addGatewayKey(createHolder(50, 3));
    IntStream.range(1000, 1300).forEach(number -> builder.addGatewayKey(createHolder(number, 4)));
    EnrollmentCode code =
        TestEnrollment.createAuthority(builder.build()).issueCode(createHolder(50, 3));
    Host added = addGateway(3, STORAGE_BYTES, code);
    connect(source, hub);

    for (int attempt = 0; attempt < 6; attempt++) {
      connect(added, hub).maxByteCount = 4000;
      runFor(1);
    }
    disconnectAll();
    connect(added, hub);
    connect(source, hub);

    assertArrival(added, depositCopies(source, 5, 3), 1);
  }

  @Test
  void courierThatIsNoGatewayIsRefusedThoughItHasTheSharedKey() {
    Host courier = addGateway(2, STORAGE_BYTES, authority.issueCode(createHolder(60, 2)));
    List.of(courier, hub).forEach(host -> useSharedKey(host, SHARED_KEY));

    Stream stream = connect(courier, hub);
    runFor(1);

    assertThat(courier.gateway.hasUplink()).isFalse();
    assertThat(stream.ends.get(1).getFailure()).isEqualTo(Failure.PEER_UNTRUSTED);
  }

  @Test
  void strangerIsRefusedAtItsFirstBytesWithoutAnAnswer() {
    for (int attempt = 0; attempt < 200; attempt++) {
      byte[] bytes = network.random.nextBytes(300);
      bytes[0] = attempt % 2 == 0 ? 0 : bytes[0];
      GatewayConnection connection = hub.gateway.acceptConnection();

      connection.handleBytes(bytes, 0, bytes.length);

      assertThat(connection.getFailure()).isEqualTo(Failure.MALFORMED);
      assertThat(connection.pollTransmit()).isNull();
    }
  }

  @Test
  void replayedConnectionReplacesNoneAndStoresNothing() {
    depositCopies(source, 5, DESTINATION_SITE);
    Stream stream = connect(source, hub);
    runFor(1);
    long packetCount = hub.getGauge("hub_queued_packets");
    byte[] recorded = stream.dialerBytes.toByteArray();
    GatewayConnection replayed = hub.gateway.acceptConnection();

    replayed.handleBytes(recorded, 0, recorded.length);

    assertThat(replayed.getFailure()).isEqualTo(Failure.MALFORMED);
    assertThat(stream.ends).allMatch(GatewayConnection::isEstablished);
    assertThat(hub.getGauge("hub_queued_packets")).isEqualTo(packetCount);
  }

  @Test
  void randomFramesAndPacketsOfAGatewayHarmNeitherHubNorRecipient() {
    Host faulty = addGateway(2, STORAGE_BYTES);
    Stream farStream = connect(destination, hub);
    PacketCipher cipher =
        new PacketCipher(faulty.gateway.credentials, destination.gateway.credentials.publicKey);

    for (int attempt = 0; attempt < 300; attempt++) {
      Stream stream = connect(faulty, hub);
      runFor(1);
      byte[] body = network.random.nextBytes(attempt % 100);
      byte kind = (byte) (attempt / 2 % 13);
      stream
          .ends
          .get(0)
          .queueFrame(
              attempt % 2 == 0
                  ? Frame.start(kind).writeBytes(body)
                  : new FieldWriter().writeBytes(cipher.sealPacket(kind, attempt, body)));
      runFor(1);
      stream.close();
      streams.remove(stream);
    }

    assertThat(farStream.ends).allMatch(GatewayConnection::isEstablished);
    connect(source, hub);
    assertArrival(destination, depositCopies(source, 5, DESTINATION_SITE), 1);
  }

  @Test
  void sharedKeyAdmitsTheGatewaysOfAFileWithoutKeysUntilAnUpdateListsThem() {
    NetworkFile oldFile =
        TestNetwork.createBuilder(6).addGateway(0).addGateway(2).addGateway(5).build();
    Host first = addUnlistedGateway(oldFile, 0, SHARED_KEY);
    Host listener = addUnlistedGateway(oldFile, 2, SHARED_KEY).startEmptyHub();
    Host last = addUnlistedGateway(oldFile, 5, SHARED_KEY);
    Stream strangerStream = connect(addUnlistedGateway(oldFile, 4, new byte[16]), listener);
    List<Long> addresses = depositCopies(first, 5, 5);
    connect(first, listener);
    runFor(60);
    connect(last, listener);
    assertArrival(last, addresses, 1);
    assertThat(listener.listAddresses()).isEmpty();
    assertThat(strangerStream.ends.get(1).getFailure()).isEqualTo(Failure.PEER_UNTRUSTED);

    hosts.remove(last.start());
    last = addUnlistedGateway(oldFile, 5, SHARED_KEY);
    connect(last, listener);
    assertArrival(last, addresses, 1);

    NetworkBuilder update = NetworkBuilder.startUpdate(TestEnrollment.SIGNING_KEY, oldFile);
    IntStream.of(0, 2, 5).forEach(site -> update.addGatewayKey(createHolder(site, site)));
    first.device.node.updateNetwork(update.build());

    assertArrival(last, depositCopies(first, 5, 5), 1);
    runFor(1);
    assertThat(last.device.node.getNetwork().getGatewayKeys().gateways()).hasSize(3);
  }

  @Test
  void adHocGatewayThatJoinsLaterGetsTheEarlierCopies() {
    TestNetwork adHoc = new TestNetwork(NetworkFile.getAdHoc(), 2);
    List<Host> nodes = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      TestDevice device =
          new TestDevice(
              adHoc.file, Role.PHONE, STORAGE_BYTES, network.clock, index, NodeListener.NONE);
      nodes.add(useSharedKey(new Host(device, 0), SHARED_KEY));
    }
    adHoc.connect(nodes.get(0).device, "sender", nodes.get(2).device, "recipient");
    nodes.get(0).device.send("recipient", "hello");
    connect(nodes.get(0), nodes.get(1).startEmptyHub());
    runFor(60);

    connect(nodes.get(2), nodes.get(1));
    runFor(1);

    assertThat(nodes.get(2).device.receiveTexts()).containsExactly("hello");
  }

  private Host addUnlistedGateway(NetworkFile file, int site, byte[] sharedKey) {
    TestDevice device =
        new TestDevice(
            file,
            Role.PHONE,
            STORAGE_BYTES,
            network.clock,
            network.random.nextLong(),
            NodeListener.NONE);
    device.node.enroll(TestEnrollment.createAuthority(file).issueCode(createHolder(site, site)));
    device.moveTo(site);
    return useSharedKey(new Host(device, site), sharedKey);
  }

  private Host useSharedKey(Host host, byte[] sharedKey) {
    host.settings = new Gateway.Settings(sharedKey, network.random.nextBytes(32), Long.MAX_VALUE);
    return host.start();
  }
}
