package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.MemoryStorage;

/** The records of one node of an earlier release: each line has a type, a state and a body. */
record StoredRelease(List<String> lines) {
  /** {@code name} is that of a resource, without its extension. */
  static StoredRelease read(String name) {
    try (InputStream input = StoredRelease.class.getResourceAsStream("/" + name + ".txt")) {
      return new StoredRelease(new String(input.readAllBytes(), UTF_8).lines().toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Selects one node from a resource whose lines start with their nodes' indexes. */
  StoredRelease selectNode(int index) {
    String prefix = index + " ";
    return new StoredRelease(
        lines.stream()
            .filter(line -> line.startsWith(prefix))
            .map(line -> line.substring(prefix.length()))
            .toList());
  }

  /** Omits the channel and the group called {@code name}, as release 0.2.0 did at a removal. */
  StoredRelease eraseChannel(String name) {
    String encodedName =
        "%02x".formatted(name.length()) + HexFormat.of().formatHex(name.getBytes(UTF_8));
    // Both records start with a version and the channel's ID, which the name follows.
    String id =
        lines.stream()
            .filter(line -> line.startsWith("CHANNEL "))
            .map(StoredRelease::getBody)
            .filter(body -> body.startsWith(encodedName, 18))
            .findFirst()
            .orElseThrow()
            .substring(2, 18);
    return new StoredRelease(
        lines.stream()
            .filter(
                line -> !(line.matches("(CHANNEL|GROUP) .*") && getBody(line).startsWith(id, 2)))
            .toList());
  }

  private static String getBody(String line) {
    return line.substring(line.lastIndexOf(' ') + 1);
  }

  /** Returns a store with the records, as the release left it. */
  MemoryStorage createStorage(long capacityBytes) {
    MemoryStorage storage = new MemoryStorage();
    RecordStore store = RecordStore.create(storage, capacityBytes, 1, NodeListener.NONE);
    for (String line : lines) {
      String[] fields = line.split(" ", -1);
      // No node of this release opens those envelopes.
      if (!fields[0].equals("IN_TRANSIT")) {
        byte[] body = HexFormat.of().parseHex(fields[2]);
        store.insert(
            RecordType.valueOf(fields[0]), body, 0, body.length, Long.parseLong(fields[1]));
        store.commit();
      }
    }
    return storage;
  }

  MemoryStorage createStorage() {
    return createStorage(4_000_000);
  }

  /** Gives {@code endpoint} the records, and opens them. */
  void loadInto(TestEndpoint endpoint) {
    endpoint.storage = createStorage();
    endpoint.restart();
  }
}
