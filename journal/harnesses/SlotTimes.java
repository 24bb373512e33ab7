import java.lang.reflect.Proxy;
import java.util.*;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.testing.*;
import org.driftpost.core.model.Role;
import org.driftpost.core.platform.NodeListener;

/**
 * Prints the processing time that a worker can observe before a phone's first two direct slots. Run:
 * java -cp core/target/test-classes:cli/target/driftpost.jar journal/harnesses/SlotTimes.java
 */
public class SlotTimes implements NodeListener {
  private final List<Long> firstSlotNanos = new ArrayList<>();
  private final List<Long> secondSlotNanos = new ArrayList<>();
  private long spentNanos;
  private long callStartNanos;
  private long markNanos;
  private int slotCount;

  public static void main(String[] arguments) {
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(6).build(), 1);
    int[][] cases = {{10, 0}, {10, 10}, {400, 0}, {400, 400}};
    List<SlotTimes> timers = new ArrayList<>();
    List<TestDevice> phones = new ArrayList<>();
    for (int[] counts : cases) {
      SlotTimes timer = new SlotTimes();
      TestDevice phone = network.addDevice(Role.PHONE, 0, 8_000_000, timer);
      for (int i = 0; i < counts[0]; i++) {
        phone.node.getMessenger().importChannel("c" + i, network.random.nextBytes(32), true, 0);
        if (i < counts[1]) {
          phone.send("c" + i, "hello");
        }
      }
      timers.add(timer);
      phones.add(phone);
    }
    TestDevice stranger = network.addPhone(5);
    stranger.moveTo(0);
    for (int link = 0; link < 1500; link++) {
      for (int i = 0; i < cases.length; i++) {
        Encounter timed = timers.get(i).wrapEncounter(phones.get(i).node.startEncounter(TestLink.WIFI));
        new TestLink(network.clock, TestLink.WIFI, timed, stranger.node.startEncounter(TestLink.WIFI))
            .runAndClose(Integer.MAX_VALUE);
      }
    }
    for (int i = 0; i < cases.length; i++) {
      System.out.printf("%d channels, %d pending: slot 0 %d us, slot 1 %d us%n", cases[i][0], cases[i][1],
          getMedianMicros(timers.get(i).firstSlotNanos), getMedianMicros(timers.get(i).secondSlotNanos));
    }
  }

  /** The first two thirds warm up the compiler. */
  private static long getMedianMicros(List<Long> nanos) {
    List<Long> sorted = nanos.stream().skip(nanos.size() * 2 / 3).sorted().toList();
    return sorted.get(sorted.size() / 2) / 1000;
  }

  private Encounter wrapEncounter(Encounter encounter) {
    return (Encounter) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Encounter.class},
        (proxy, method, arguments) -> {
          callStartNanos = System.nanoTime();
          Object result = method.invoke(encounter, arguments);
          spentNanos += System.nanoTime() - callStartNanos;
          return result;
        });
  }

  @Override
  public void onRecord(byte[] handshakeHash, boolean sent, byte[] buffer, int offset, int length) {
    long nowNanos = spentNanos + System.nanoTime() - callStartNanos;
    if (!sent && buffer[offset] == RecordKind.HELLO) {
      markNanos = nowNanos;
      slotCount = 0;
    } else if (sent && buffer[offset] == RecordKind.DIRECT && slotCount < 2) {
      (slotCount++ == 0 ? firstSlotNanos : secondSlotNanos).add(nowNanos - markNanos);
      markNanos = nowNanos;
    }
  }
}
