package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.driftpost.core.channel.device.SendChain;
import org.driftpost.core.channel.direct.DirectExchange;
import org.driftpost.core.channel.wire.DirectRecords;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.fuzz.FuzzTarget;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;

/** Runs a direct exchange of two contacts, with each chunk as the plaintext of a sealed record. */
public final class DirectFuzzTarget implements FuzzTarget {
  private static final byte[] SALT = new byte[16];
  private static final int TURN_COUNT = 16;
  private static final int MAX_SLOT_BYTES = 1 << 15;

  @Override
  public List<byte[]> createSeeds() {
    List<byte[]> plaintexts = new ArrayList<>();
    List<FuzzedEndpoint> endpoints =
        runExchange(
            plaintext -> {
              plaintexts.add(plaintext);
              return plaintext;
            });
    assertThat(plaintexts).isNotEmpty();
    assertThat(endpoints).allMatch(endpoint -> endpoint.messenger.listInbox(null, 9).size() == 1);
    return List.of(FuzzTarget.joinChunks(plaintexts));
  }

  @Override
  public void runInput(byte[] input) {
    Iterator<byte[]> chunks = FuzzTarget.splitChunks(input).iterator();
    runExchange(plaintext -> chunks.hasNext() ? chunks.next() : plaintext)
        .forEach(FuzzedEndpoint::checkRestart);
  }

  private static List<FuzzedEndpoint> runExchange(UnaryOperator<byte[]> replacer) {
    List<FuzzedEndpoint> endpoints = new ArrayList<>();
    List<DirectExchange> sides = new ArrayList<>();
    List<byte[]> keys = new ArrayList<>();
    for (int side = 0; side < 2; side++) {
      FuzzedEndpoint node = new FuzzedEndpoint(new MemoryStorage(), new SettableClock(), side);
      node.messenger.importChannel("peer", new byte[32], side == 0, 0);
      node.messenger.send("peer", new byte[20], 3600, null);
      SendChain chain = new EndpointInternals(node.endpoint).getSession("peer").getSendChain();
      byte[] epochKey = chain.keys.deriveEpochKey(chain.getEpoch(node.nodeClock.getNowSeconds()));
      keys.add(DirectRecords.deriveKey(epochKey, SALT, SALT));
      sides.add(node.endpoint.startDirectExchange(SALT, SALT, TestEndpoint.createLink(20_000)));
      endpoints.add(node);
    }
    for (int turn = 0; turn < TURN_COUNT; turn++) {
      byte[] slot = sides.get(turn % 2).pollRecord();
      if (slot != null) {
        byte[] altered = replacePlaintexts(ByteBuffer.wrap(slot), keys, replacer);
        sides.get(1 - turn % 2).handleRecord(altered, 0, altered.length);
      }
    }
    return endpoints;
  }

  private static byte[] replacePlaintexts(
      ByteBuffer slot, List<byte[]> keys, UnaryOperator<byte[]> replacer) {
    ByteBuffer altered = ByteBuffer.allocate(MAX_SLOT_BYTES);
    for (ByteBuffer record; (record = DirectRecords.getFramed(slot)) != null; ) {
      byte[] type = {record.get()};
      byte entry = record.get();
      byte[] body = new byte[record.remaining()];
      record.get(body);
      for (byte[] key : keys) {
        byte[] plaintext = Siv.open(key, type, body);
        if (plaintext != null) {
          body = Siv.seal(key, type, replacer.apply(plaintext));
        }
      }
      altered.putShort((short) (2 + body.length)).put(type).put(entry).put(body);
    }
    return Arrays.copyOf(altered.array(), altered.position());
  }
}
