package org.driftpost.core.testing;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import org.driftpost.core.carry.Weight;
import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.relay.BlockCipher;
import org.driftpost.core.encounter.relay.BlockContent;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.link.Link;
import org.driftpost.core.model.Role;

/** A phone of a blind relay's village that uploads the given envelopes, and keeps nothing. */
public final class ScriptedUploader extends LinkAdapter implements Link.Handler {
  private final TestNetwork network;
  private final int site;
  private final Keyring keyring;
  private final BlockCipher cipher;
  private final Link link;
  private final Iterator<byte[]> envelopes;
  private final ArrayDeque<byte[]> records = new ArrayDeque<>();
  private boolean signing = true;
  private int uploadedCount;
  private byte[] nextEnvelope;
  private int requestedCount;
  private boolean uploadEnded;
  private int streamedCount;

  public ScriptedUploader(TestNetwork network, int site, Iterator<byte[]> envelopes) {
    this.network = network;
    this.site = site;
    this.envelopes = envelopes;
    nextEnvelope = envelopes.hasNext() ? envelopes.next() : null;
    keyring = network.createKeyring(Role.PHONE, site);
    cipher = network.createCipher(site);
    byte[] key = keyring.getNetworkKeys(getNowSeconds()).get(0);
    link = new Link(true, key, TestLink.WIFI, network.clock, network.random, this);
  }

  /** Uploads on as many links as the envelopes need. */
  public static void upload(
      TestNetwork network, int site, TestDevice relay, List<byte[]> envelopes) {
    for (int start = 0; start < envelopes.size(); ) {
      ScriptedUploader uploader =
          new ScriptedUploader(network, site, envelopes.listIterator(start));
      uploader.uploadAndClose(relay);
      if (uploader.uploadedCount == 0) {
        return;
      }
      start += uploader.uploadedCount;
    }
  }

  /** Leaves once the upload is acknowledged, without waiting for the stream's end. */
  public void uploadAndClose(TestDevice relay) {
    TestLink testLink = connect(relay);
    while (!(uploadEnded && link.isIdle()) && testLink.step()) {}
    testLink.close();
  }

  /** Sends random bytes in place of the zone key's signature. */
  public ScriptedUploader removeSignature() {
    signing = false;
    return this;
  }

  public int getStreamedBlockCount() {
    return streamedCount;
  }

  public TestLink connect(TestDevice relay) {
    return new TestLink(
        network.clock, TestLink.WIFI, this, relay.node.startEncounter(TestLink.WIFI));
  }

  @Override
  protected Link getLink() {
    return link;
  }

  @Override
  public void handleEstablished(byte[] handshakeHash, boolean initiator) {
    LinkProof proof =
        new LinkProof(keyring, getNowSeconds(), network.getZone(site), handshakeHash, initiator);
    byte[] signature =
        signing ? proof.createSignature() : network.random.nextBytes(ZoneKey.SIGNATURE_BYTES);
    records.add(
        new Hello(
                Role.PHONE,
                0,
                Hello.toCoarseTime(getNowSeconds()),
                proof.createCodes(network.random))
            .encode());
    records.add(RecordKind.createRecord(RecordKind.VISIT, signature));
    records.add(new byte[] {RecordKind.END});
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    streamedCount += buffer[offset] == RecordKind.BLOCK ? 1 : 0;
    requestedCount += buffer[offset] == RecordKind.UPLOAD_REQUEST ? buffer[offset + 1] : 0;
  }

  @Override
  public byte[] pollRecord() {
    if (!records.isEmpty() || requestedCount == 0 || nextEnvelope == null) {
      uploadEnded = uploadedCount > 0;
      return records.poll();
    }
    requestedCount--;
    BlockContent block = new BlockContent();
    while (nextEnvelope != null && block.canAddEnvelope(nextEnvelope.length)) {
      block.addEnvelope(nextEnvelope, Weight.encodeCoarse(1), false);
      nextEnvelope = envelopes.hasNext() ? envelopes.next() : null;
      uploadedCount++;
    }
    return cipher.seal(block, network.random.nextLong());
  }

  @Override
  public boolean isIdle() {
    return link.isIdle() || link.isClosed();
  }

  private long getNowSeconds() {
    return network.clock.getWallMillis() / 1000;
  }
}
