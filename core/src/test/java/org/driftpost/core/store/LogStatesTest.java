package org.driftpost.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SeededRandom;
import org.junit.jupiter.api.Test;

class LogStatesTest {
  private final SeededRandom random = new SeededRandom(1);

  @Test
  void interruptedCopyOfAnotherHistoryIsNotWhole() throws IOException {
    MemoryStorage first = new MemoryStorage();
    RecordStore.create(first, 32_000, 7, NodeListener.NONE).commit();
    MemoryStorage second = first.copy();
    addRecords(first);
    addRecords(second);
    assertThat(second.listFiles()).isEqualTo(first.listFiles()).hasSizeGreaterThan(2);

    List<String> names = first.listFiles();
    for (String name : names) {
      byte[] content = SegmentRewriter.readFile(second, name);
      first.truncate(name, 0);
      first.append(name, content, 0, content.length);

      boolean isFinished = name.equals(names.get(names.size() - 1));
      assertThat(LogStates.read(first).listStates())
          .singleElement()
          .matches(state -> state.whole() == isFinished);
    }
  }

  private void addRecords(MemoryStorage storage) {
    RecordStore store = RecordStore.open(storage, NodeListener.NONE);
    for (int i = 0; i < 20; i++) {
      store.put(-1, RecordType.RECEIVED_MESSAGE, random.nextBytes(300));
      store.commit();
    }
  }
}
