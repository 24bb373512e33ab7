package org.driftpost.core.encounter.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Role;
import org.driftpost.core.testing.IncompressibleText;
import org.driftpost.core.testing.RecordLog;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a phone and a relay exchange beyond the first round's airtime. */
class LongRelayLinkTest {
  private static final LinkProperties UDP = new LinkProperties(LinkKind.WIFI, 1200, 1_000_000);
  private static final LinkProperties BLE = new LinkProperties(LinkKind.BLE, 490, 22_000);
  private static final LinkProperties LORA = new LinkProperties(LinkKind.RADIO, 254, 683, 0.1);

  private final TestNetwork network =
      new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);
  private final RecordLog log = new RecordLog();
  private final TestDevice phone = network.addPhone(0);
  private final TestDevice relay = network.addDevice(Role.RELAY, 0, 8_000_000, log);

  @Test
  void laterRoundsStreamEachRemainingBlockOnce() {
    uploadBehindOtherBlocks(network.sealMessages(phone, 1, 1), 2400);
    int blockCount = relay.node.getStatus().envelopeCount() / BlockFormat.ENTRY_COUNT;
    long initialBytes = getStreamedBytes();

    TestLink link = new TestLink(phone, relay, UDP).runFor(10, false);
    assertThat(phone.receiveTexts()).hasSize(1);
    link.runFor(600, false);

    assertThat(getStreamedBytes() - initialBytes)
        .isEqualTo(blockCount * (2L + BlockFormat.BLOCK_BYTES));
  }

  @Test
  void holderUploadsAgainWhatTheFirstRoundDoesNotStream() {
    List<byte[]> envelopes = network.createEnvelopes(1, 6, 0);
    network.createPeer(0, 0).sendCopies(envelopes, 4).visit(phone);
    uploadBehindOtherBlocks(envelopes, 2400);
    log.clear();

    new TestLink(phone, relay, UDP).runAndClose(Integer.MAX_VALUE);

    assertThat(log.listIndexedEnvelopes(network.createCipher(0))).contains(envelopes.get(0));
  }

  @Test
  void unsentEnvelopeIsUploadedAlthoughTheRelayListsItsAddressPrefix() {
    network.connect(phone, "phone", network.addPhone(1), "friend");
    phone.send("friend", "hello");
    network.meet(new TestDevice(phone, 1), network.addDevice(Role.RELAY, 0, 1_000_000, log));
    List<Long> addresses =
        TestNetwork.getAddresses(log.listIndexedEnvelopes(network.createCipher(0)));
    long expirySeconds = network.clock.getWallMillis() / 1000 / 3600 * 3600 + 7200;
    ScriptedUploader.upload(
        network,
        0,
        relay,
        addresses.stream()
            .map(address -> Envelope.create(6, address ^ 1, expirySeconds, 0))
            .toList());
    log.clear();

    network.meet(phone, relay);

    assertThat(TestNetwork.getAddresses(log.listIndexedEnvelopes(network.createCipher(0))))
        .containsAnyElementsOf(addresses);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carriedEnvelopeReachesItsRecipientDespiteAPrefixCollision(boolean inSameUpload) {
    List<byte[]> envelopes = network.sealMessages(phone, 1, 1);
    byte[] colliding = createCollision(envelopes.get(0), Integer.BYTES);
    TestDevice carrier = network.addPhone(0);
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(carrier);
    if (inSameUpload) {
      network.createPeer(0, 0).sendCopies(List.of(colliding), 4).visit(carrier);
    } else {
      ScriptedUploader.upload(network, 0, relay, List.of(colliding));
    }

    network.meet(carrier, relay);
    network.meet(phone, relay);

    assertThat(phone.receiveTexts()).hasSize(1);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void heaviestCopyOfAFullUploadIsUploadedDespiteAPrefixCollision() {
    assertHeaviestCopyIsUploaded(Integer.BYTES);
  }

  @Test
  void addressesThatShareThreeBytesDoNotCollide() {
    assertHeaviestCopyIsUploaded(BlockFormat.ENTRY_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 17, 18, 23, 24})
  void indexListsEachEnvelopeOfABlock(int envelopeCount) {
    BlockContent block = new BlockContent();
    List<byte[]> envelopes = network.createEnvelopes(envelopeCount, 0, 0);
    envelopes.forEach(envelope -> block.addEnvelope(envelope, 0, false));
    IndexTable table = new IndexTable();

    BlockContent.forEachEntry(block.getIndex(), entry -> table.add(entry, 7));

    assertThat(TestNetwork.getAddresses(envelopes))
        .allMatch(address -> table.findPosition(address) == 7);
  }

  private void assertHeaviestCopyIsUploaded(int sharedByteCount) {
    List<byte[]> envelopes = network.createEnvelopes(1, 6, 0);
    network
        .createPeer(0, 0)
        .sendCopies(envelopes, 4)
        .sendCopies(network.createEnvelopes(1000, 15, 0), 0.1f)
        .visit(phone);
    ScriptedUploader.upload(
        network, 0, relay, List.of(createCollision(envelopes.get(0), sharedByteCount)));
    log.clear();

    network.meet(phone, relay);

    assertThat(log.listUploadedEnvelopes(network.createCipher(0))).contains(envelopes.get(0));
  }

  /** The log holds 6 uploads, and each visitor gets what it lacks only after its own upload. */
  @Test
  void messageSurvivesThePaddingOfPhonesThatVisitInAFixedOrder() {
    TestDevice smallRelay = network.addDevice(Role.RELAY, 0, 2_000_000, log);
    List<TestDevice> visitors = Stream.generate(() -> network.addPhone(0)).limit(9).toList();
    List<byte[]> envelopes = network.sealMessages(phone, 1, 1);
    network.createPeer(0, 0).sendCopies(envelopes, 4).visit(visitors.get(0));

    for (int cycle = 0; cycle < 3; cycle++) {
      for (TestDevice visitor : visitors) {
        network.meet(visitor, smallRelay);
        network.clock.advanceSeconds(3600);
      }
      network.meet(phone, smallRelay);
    }

    assertThat(phone.receiveTexts()).hasSize(1);
  }

  @Test
  void bleLinkGetsTheRemainingBlocksOnlyAfterFiveMinutes() {
    uploadBehindOtherBlocks(network.sealMessages(phone, 1, 1), 480);

    TestLink link = new TestLink(phone, relay, BLE).runFor(290, false);
    assertThat(phone.receiveTexts()).isEmpty();
    link.runFor(120, false);

    assertThat(phone.receiveTexts()).hasSize(1);
  }

  /** A BLE host closes a link after its first round. */
  @Test
  void repeatedBleVisitsReachOlderBlocks() {
    uploadBehindOtherBlocks(network.sealMessages(phone, 1, 1), 480);

    for (int visit = 0; visit < 4; visit++) {
      new TestLink(phone, relay, BLE).runAndClose(Integer.MAX_VALUE);
    }

    assertThat(phone.receiveTexts()).hasSize(1);
  }

  @Test
  void radioLinkFetchesMoreBlocksOfAPageThanOneRequestNames() {
    uploadMessagesOverWifi(42);

    new TestLink(phone, relay, LORA).runFor(150, false);

    assertThat(phone.receiveTexts()).hasSize(42);
  }

  @Test
  void radioLinkFetchesBlocksBehindAVisitorsPaddingWithinAnHour() {
    uploadMessagesOverWifi(42);
    network.meet(network.addPhone(0), relay);

    new TestLink(phone, relay, LORA).runFor(3600, false);

    assertThat(phone.receiveTexts()).hasSize(42);
  }

  private void uploadMessagesOverWifi(int messageCount) {
    TestDevice sender = network.addPhone(0);
    network.connect(sender, "sender", phone, "recipient");
    for (int i = 0; i < messageCount; i++) {
      sender.send("recipient", IncompressibleText.createString(220));
    }
    TestDevice carrier = network.addPhone(0);
    new TestLink(sender, carrier, UDP).runFor(10, false).close();
    network.meet(carrier, relay);
  }

  @Test
  void phoneRequestsABlockAgainAfterItsRadioLinkHasBroken() {
    ScriptedUploader.upload(network, 0, relay, network.sealMessages(phone, 1, 1));
    network.clock.advanceSeconds(3600);
    uploadOtherBlocks(60);
    TestLink link = new TestLink(phone, relay, TestLink.RADIO);
    while (!log.listKinds().contains(RecordKind.BLOCK_REQUEST) && link.step()) {}
    link.close();
    assertThat(phone.receiveTexts()).isEmpty();

    network.meet(phone, network.addPhone(0));
    new TestLink(phone, relay, TestLink.RADIO).runFor(30, false);

    assertThat(phone.receiveTexts()).hasSize(1);
  }

  /** SF11 at 1% allows 7 frames an hour, and an upload takes 9. */
  @Test
  void uploadContinuesAfterThePauseOfAnHourlyAirtimeLimit() {
    TestLink link = new TestLink(phone, relay, new LinkProperties(LinkKind.RADIO, 251, 50, 0.01));
    while (phone.node.getCounters().get(Counter.WRAPPED_BYTES) == 0 && link.step()) {}
    assertThat(relay.node.getStatus().envelopeCount()).isZero();

    network.clock.advanceSeconds(62 * 60);
    link.handleTimeouts();
    link.runFor(300, false);

    assertThat(relay.node.getStatus().envelopeCount()).isPositive();
  }

  @Test
  void idlePhoneAtARelayKeepsMostOfADutyCycleOfOnePercent() {
    LinkProperties properties = new LinkProperties(LinkKind.RADIO, 251, 590, 0.01);
    int durationSeconds = 4 * 3600;

    new TestLink(phone, relay, properties).runFor(durationSeconds, false);

    assertThat((double) phone.node.getCounters().get(Counter.FRAME_BYTES_SENT))
        .isLessThan(durationSeconds * properties.bytesPerSecond() * properties.dutyCycle() / 2);
    assertThat(log.listBodies(RecordKind.UPLOAD)).hasSizeGreaterThan(4);
  }

  @Test
  void passingPhoneSpendsNoRadioAirtimeOnTheBacklog() {
    uploadOtherBlocks(40);
    long initialBytes = getStreamedBytes();
    int streamedCount = 5 * TestLink.RADIO.bytesPerSecond() / BlockFormat.BLOCK_BYTES;

    new TestLink(phone, relay, TestLink.RADIO).runFor(55, false);

    assertThat((getStreamedBytes() - initialBytes) / BlockFormat.BLOCK_BYTES)
        .isLessThanOrEqualTo(streamedCount + BlockFormat.REQUEST_COUNT);
  }

  @Test
  void radioLinkReachesBlocksBeyondTheFirstPagesWithinAFifthOfItsDutyCycle() {
    ScriptedUploader.upload(network, 0, relay, network.sealMessages(phone, 1, 1));
    uploadOtherBlocks(120);
    long initialBytes = relay.node.getCounters().get(Counter.FRAME_BYTES_SENT);
    int durationSeconds = 3 * 3600;

    new TestLink(phone, relay, LORA).runFor(durationSeconds, false);

    assertThat(phone.receiveTexts()).hasSize(1);
    assertThat((double) relay.node.getCounters().get(Counter.FRAME_BYTES_SENT) - initialBytes)
        .isLessThan(durationSeconds * LORA.bytesPerSecond() * LORA.dutyCycle() / 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void connectedAuthorUploadsAgainOnceItsBlockIsDropped(boolean uploadedOnEarlierLink) {
    network.connect(phone, "phone", network.addPhone(1), "friend");
    phone.send("friend", "hello");
    TestDevice smallRelay = network.addDevice(Role.RELAY, 0, 1_000_000, log);
    if (uploadedOnEarlierLink) {
      network.meet(phone, smallRelay);
    }
    TestLink link = new TestLink(phone, smallRelay, UDP).runFor(5, false);
    byte[] envelope = log.listIndexedEnvelopes(network.createCipher(0)).get(0);
    log.clear();
    link.runFor(400, false);
    assertThat(log.listIndexedEnvelopes(network.createCipher(0))).isEmpty();

    // Only other uploads' first blocks displace the author's.
    for (int i = 0; i < 220; i++) {
      ScriptedUploader.upload(network, 0, smallRelay, network.createEnvelopes(12, 15, 0));
      link.runFor(1, false);
    }
    link.runFor(400, false);

    assertThat(log.listIndexedEnvelopes(network.createCipher(0))).contains(envelope);
  }

  @Test
  void finishedUploadSurvivesAKillWhileItsLinkIsOpen() {
    TestDevice carrier = network.addPhone(0);
    network.createPeer(0, 0).sendCopies(network.sealMessages(phone, 1, 1), 4).visit(carrier);
    new TestLink(carrier, relay, UDP).runFor(10, true);

    relay.restartAfterProcessKill();
    relay.moveTo(0);
    network.meet(phone, relay);

    assertThat(phone.receiveTexts()).hasSize(1);
  }

  /** A known limit: an allowance that followed the store would show the store to the relay. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void burstOnAnOpenLinkReachesTheRelay() {
    TestDevice gateway = network.addPhone(0);
    TestLink link = new TestLink(gateway, relay, UDP).runFor(5, false);
    List<byte[]> envelopes = network.createEnvelopes(300, 6, 0);
    network.createPeer(0, 0).sendCopies(envelopes, 1).visit(gateway);

    link.runFor(660, false);

    assertThat(log.listIndexedEnvelopes(network.createCipher(0))).hasSameSizeAs(envelopes);
  }

  /** Returns an envelope with another address that starts like that of {@code envelope}. */
  private static byte[] createCollision(byte[] envelope, int sharedByteCount) {
    byte[] colliding = envelope.clone();
    colliding[1 + sharedByteCount] ^= 1;
    return colliding;
  }

  /** Puts {@code envelopes} last in the stream: at the end of the oldest upload. */
  private void uploadBehindOtherBlocks(List<byte[]> envelopes, int otherBlockCount) {
    int leadingCount = 119;
    List<byte[]> upload = network.createEnvelopes(6 * leadingCount, 15, 0);
    upload.addAll(envelopes);
    ScriptedUploader.upload(network, 0, relay, upload);
    uploadOtherBlocks(otherBlockCount - leadingCount);
  }

  /** A block has space for 6 envelopes of the largest size. */
  private void uploadOtherBlocks(int blockCount) {
    ScriptedUploader.upload(network, 0, relay, network.createEnvelopes(6 * blockCount, 15, 0));
  }

  private long getStreamedBytes() {
    return relay.node.getCounters().get(Counter.WRAPPED_BYTES);
  }
}
