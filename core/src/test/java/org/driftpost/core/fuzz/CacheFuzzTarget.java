package org.driftpost.core.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32;
import org.driftpost.core.carry.SharedStorage;
import org.driftpost.core.model.Counter;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;

/**
 * Gives the chunks, with valid checksums, to a phone and to a blind relay as cache files: the first
 * as the saved state, and the others as segments. Each node must then serve a peer.
 */
final class CacheFuzzTarget implements FuzzTarget {
  private static final String STATE_NAME = SharedStorage.CACHE_PREFIX + "state1000000000";
  private static final byte CHECKSUM_KIND = 0x7f;
  private static final int MAX_FILE_COUNT = 8;

  private final NetworkFile network = TestNetwork.createBuilder(2).build();

  @Override
  public List<byte[]> createSeeds() throws IOException {
    TestNetwork devices = new TestNetwork(network, 1);
    TestDevice phone = devices.addPhone(0);
    List<byte[]> envelopes = devices.createEnvelopes(6, 0, 0);
    devices
        .createPeer(0, 0)
        .sendCopies(envelopes, 1)
        .sendVaccines(envelopes.subList(0, 2))
        .visit(phone);
    return List.of(createSeed(phone));
  }

  @Override
  public void runInput(byte[] input) throws IOException {
    List<byte[]> chunks = FuzzTarget.splitChunks(input);
    TestNetwork devices = new TestNetwork(network, 1);
    for (TestDevice device : List.of(devices.addPhone(0), devices.addRelay(0))) {
      device.node.close();
      for (int i = 0; i < Math.min(MAX_FILE_COUNT, chunks.size()); i++) {
        byte[] content = appendChecksum(chunks.get(i), i > 0);
        device.storage.append(
            i == 0 ? STATE_NAME : getSegmentName(i - 1), content, 0, content.length);
        for (String name : List.of("indexes-000000000", "blocks-000000000")) {
          device.storage.append(SharedStorage.CACHE_PREFIX + name + i, content, 0, content.length);
        }
      }
      device.restartAfterProcessKill();
      TestDevice peer = devices.addPhone(0);
      devices.meet(device, peer);
      assertThat(peer.node.getCounters().get(Counter.PROTOCOL_ERRORS)).isZero();
      device.restart();
    }
  }

  private static byte[] createSeed(TestDevice device) throws IOException {
    // The first save after a start is a snapshot, which is one batch.
    device.restart();
    device.node.close();
    return FuzzTarget.joinChunks(
        List.of(
            readFile(device, findStateFile(device), Integer.BYTES),
            readFile(device, getSegmentName(0), 1 + Integer.BYTES)));
  }

  private static String findStateFile(TestDevice device) {
    return device.storage.listFiles().stream()
        .filter(name -> name.startsWith(SharedStorage.CACHE_PREFIX + "state"))
        .findFirst()
        .orElseThrow();
  }

  private static byte[] readFile(TestDevice device, String name, int checksumBytes)
      throws IOException {
    byte[] content = new byte[(int) device.storage.getSize(name) - checksumBytes];
    device.storage.read(name, 0, content, 0, content.length);
    return content;
  }

  private static byte[] appendChecksum(byte[] content, boolean segment) {
    CRC32 checksum = new CRC32();
    checksum.update(content);
    ByteBuffer file =
        ByteBuffer.allocate(content.length + Integer.BYTES + (segment ? 1 : 0)).put(content);
    return (segment ? file.put(CHECKSUM_KIND) : file).putInt((int) checksum.getValue()).array();
  }

  private static String getSegmentName(int sequence) {
    return String.format(Locale.ROOT, "%s%010d.log", SharedStorage.CACHE_PREFIX, sequence);
  }
}
