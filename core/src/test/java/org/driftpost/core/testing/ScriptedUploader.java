package org.driftpost.core.testing;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.encounter.LinkAdapter;
import org.driftpost.core.encounter.LinkProof;
import org.driftpost.core.encounter.SiteCipher;
import org.driftpost.core.encounter.wire.Hello;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.encounter.wire.VisitClaim;
import org.driftpost.core.encounter.wire.WrappedItems;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.Keyring;
import org.driftpost.core.keys.ZoneKey;
import org.driftpost.core.link.Link;
import org.driftpost.core.model.Role;
import org.driftpost.core.policy.RelayCache;

/** A phone of a blind relay's village that uploads the given envelopes, and keeps nothing. */
public final class ScriptedUploader extends LinkAdapter implements Link.Handler {
  private static final int RECORD_ITEM_COUNT = 20;

  private final TestNetwork network;
  private final int site;
  private final Keyring keyring;
  private final SiteCipher cipher;
  private final Link link;
  private final Iterator<byte[]> envelopes;
  private final ArrayDeque<byte[]> records = new ArrayDeque<>();
  private boolean signing = true;
  private boolean downloading;
  private boolean ended;
  private int streamedCount;

  public ScriptedUploader(TestNetwork network, int site, Iterator<byte[]> envelopes) {
    this.network = network;
    this.site = site;
    this.envelopes = envelopes;
    keyring = network.createKeyring(Role.PHONE, site);
    cipher = network.createCipher(site);
    byte[] key = keyring.getNetworkKeys(getNowSeconds()).get(0);
    link = new Link(true, key, TestLink.WIFI, network.clock, network.random, this);
  }

  public static void upload(
      TestNetwork network, int site, TestDevice relay, List<byte[]> envelopes) {
    new ScriptedUploader(network, site, envelopes.iterator())
        .connect(relay)
        .runAndClose(Integer.MAX_VALUE);
  }

  /** Sends random bytes in place of the zone key's signature. */
  public ScriptedUploader removeSignature() {
    signing = false;
    return this;
  }

  public ScriptedUploader requestStream() {
    downloading = true;
    return this;
  }

  public int getStreamedCount() {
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
    records.add(new VisitClaim(downloading, RelayCache.NO_CURSOR, signature).encode());
  }

  @Override
  public void handleRecord(byte[] buffer, int offset, int length) {
    if (buffer[offset] == RecordKind.WRAPPED_ITEMS) {
      WrappedItems.forEach(
          ByteBuffer.wrap(buffer, offset + 1, length - 1), start -> streamedCount++);
    }
  }

  @Override
  public byte[] pollRecord() {
    if (records.isEmpty() && !envelopes.hasNext() && !ended) {
      ended = true;
      records.add(new byte[] {RecordKind.END});
    }
    if (!records.isEmpty() || ended) {
      return records.poll();
    }
    List<byte[]> items = new ArrayList<>();
    while (items.size() < RECORD_ITEM_COUNT && envelopes.hasNext()) {
      items.add(wrapEnvelope(envelopes.next()));
    }
    return ScriptedPeer.joinItems(RecordKind.WRAPPED_ITEMS, items);
  }

  @Override
  public boolean isIdle() {
    return link.isIdle() || link.isClosed();
  }

  private byte[] wrapEnvelope(byte[] envelope) {
    byte[] item = new byte[envelope.length + CacheItem.WRAP_OVERHEAD_BYTES];
    CacheItem.writeWrapHeader(
        item,
        0,
        envelope[0],
        cipher.getTags().apply(Envelope.getAddress(envelope, 0)),
        (int) (Envelope.getExpirySeconds(envelope, 0) / 3600),
        Envelope.getZone(envelope, 0) == network.getZone(site));
    cipher.wrap(envelope, item, 0);
    return item;
  }

  private long getNowSeconds() {
    return network.clock.getWallMillis() / 1000;
  }
}
