package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.Storage;
import org.driftpost.core.platform.Watermark;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies one state of a store over another, as {@code cp} does: it deletes no file. */
class MergedCopiesTest {
  private static final int SEED_COUNT = 150;
  private static final List<RecordType> TYPES =
      List.of(RecordType.NETWORK, RecordType.ENVELOPE, RecordType.INBOX, RecordType.CHANNEL);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergedDirectoryOpensAsOneWholeState(boolean olderOverNewer) throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      MemoryStorage newer = new MemoryStorage();
      Storage storage = new WatermarkStorage(newer, Watermark.NONE);
      RecordStore store = RecordStore.create(storage, 100_000, seed, NodeListener.NONE);
      commitRandomChanges(store, random);
      MemoryStorage older = newer.copy();
      Watermark olderWatermark = storage.readWatermark();
      List<String> olderRecords = listRecords(store);
      commitRandomChanges(store, random);
      List<String> newerRecords = listRecords(store);

      Storage merged =
          olderOverNewer
              ? new WatermarkStorage(copyOver(older, newer), olderWatermark)
              : new WatermarkStorage(copyOver(newer, older), storage.readWatermark());
      RecordStore opened = RecordStore.open(merged, NodeListener.NONE);
      List<String> records = listRecords(opened);
      assertThat(records)
          .as("seed %s", seed)
          .isIn(newerRecords, olderOverNewer ? olderRecords : newerRecords);
      opened.remove(opened.insert(RecordType.ENVELOPE, new byte[1], 0, 1, 0));
      opened.commit();
      assertThat(listRecords(RecordStore.open(merged, NodeListener.NONE))).isEqualTo(records);
    }
  }

  private static void commitRandomChanges(RecordStore store, Random random) {
    for (int remaining = 1 + random.nextInt(200); remaining > 0; remaining--) {
      RecordType type = TYPES.get(random.nextInt(TYPES.size()));
      int[] ids = store.listIds(type);
      if (ids.length > random.nextInt(20)) {
        store.remove(ids[random.nextInt(ids.length)]);
      } else if (ids.length > 0 && random.nextInt(4) == 0) {
        store.setState(ids[random.nextInt(ids.length)], random.nextInt(100));
      } else {
        byte[] body = new byte[1 + random.nextInt(600)];
        random.nextBytes(body);
        store.insert(type, body, 0, body.length, 0);
      }
      store.commit();
      if (random.nextInt(40) == 0) {
        store.eraseDeadRecords();
      }
    }
  }

  private static MemoryStorage copyOver(MemoryStorage source, MemoryStorage destination)
      throws IOException {
    MemoryStorage merged = source.copy();
    for (String name : destination.listFiles()) {
      if (!source.listFiles().contains(name)) {
        byte[] content = new byte[(int) destination.getSize(name)];
        destination.read(name, 0, content, 0, content.length);
        merged.append(name, content, 0, content.length);
      }
    }
    return merged;
  }

  private static List<String> listRecords(RecordStore store) {
    List<String> records = new ArrayList<>();
    for (RecordType type : TYPES) {
      store.forEach(
          type,
          (id, buffer, offset, length) -> {
            int hash = Arrays.hashCode(Arrays.copyOfRange(buffer, offset, offset + length));
            records.add(type + " " + id + " " + store.getState(id) + " " + hash);
          });
    }
    records.sort(null);
    return records;
  }
}
