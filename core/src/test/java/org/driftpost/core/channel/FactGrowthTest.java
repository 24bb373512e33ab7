package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.network.NetworkFile;
import org.junit.jupiter.api.Test;

/**
 * Compares the work at two sizes, as allocated bytes, which a busy machine does not change. Linear
 * growth gets a margin of 2 or 3.
 */
class FactGrowthTest extends EndpointPairFixture {
  private static final int MEASURED_CARD_COUNT = 10;

  private long nextSeed = 100;

  @Test
  void cardCostsTheSameUnderALargeSupervisor() {
    assertThat(measureLastCards(250, 0, "w0", List.of()))
        .isLessThan(2 * measureLastCards(20, 0, "w0", List.of()));
  }

  @Test
  void cardCostsTheSameOnALargeList() {
    assertThat(measureLastCards(20, 3980, "", List.of("All")))
        .isLessThan(2 * measureLastCards(20, 0, "", List.of("All")));
  }

  @Test
  void supervisorTakesIntroductionsWithLinearWork() {
    assertThat(measureIntroductions(250)).isLessThan(2 * 5 * measureIntroductions(50));
  }

  @Test
  void creatorSendsATeamsLogWithLinearWork() {
    assertThat(measureJoin(320, false)).isLessThan(3 * 8 * measureJoin(40, false));
  }

  @Test
  void memberTakesATeamsLogWithLinearWork() {
    assertThat(measureJoin(320, true)).isLessThan(3 * 8 * measureJoin(40, true));
  }

  private long measureLastCards(
      int cardCount, int unusedCount, String supervisorId, List<String> lists) {
    TestEndpoint office = createOffice(cardCount + unusedCount, supervisorId, lists);
    List<TestEndpoint> phones = scanCards(office, cardCount);
    TestEndpoint.exchangeDirectly(office, phones.get(0));
    int firstIndex = cardCount - MEASURED_CARD_COUNT;
    phones.subList(1, firstIndex).forEach(phone -> office.fetch(phone.takeEnvelopes()));
    List<byte[]> handshakes = new ArrayList<>();
    phones
        .subList(firstIndex, cardCount)
        .forEach(phone -> handshakes.addAll(phone.takeEnvelopes()));
    office.runDueTasks();
    long byteCount =
        measureAllocation(
            () -> handshakes.forEach(each -> office.endpoint.acceptEnvelope(each, 0)));
    assertThat(office.getMessenger().getOffice().listStaff())
        .filteredOn(worker -> worker.card() == null)
        .hasSize(cardCount);
    return byteCount;
  }

  private long measureIntroductions(int workerCount) {
    TestEndpoint office = createOffice(workerCount, "w0", List.of());
    List<TestEndpoint> phones = scanCards(office, workerCount);
    phones.subList(1, workerCount).forEach(phone -> office.fetch(phone.takeEnvelopes()));
    long byteCount = measureAllocation(() -> TestEndpoint.exchangeDirectly(office, phones.get(0)));
    assertThat(phones.get(0).getMessenger().listContacts()).hasSize(workerCount);
    return byteCount;
  }

  /**
   * Measures the addition of a member to a team that has exchanged one {@code changeCount} times.
   */
  private long measureJoin(int changeCount, boolean includesTransfer) {
    TestEndpoint creator = createNode();
    List<TestEndpoint> members = new ArrayList<>();
    for (String name : List.of("0", "1", "last")) {
      members.add(createNode());
      GroupFixture.connect(creator, "creator", members.get(members.size() - 1), name);
    }
    long teamId = creator.getMessenger().createGroup("team", List.of("0"), false);
    for (int index = 1; index <= changeCount; index++) {
      creator.getMessenger().setGroupMembers(teamId, List.of(String.valueOf(index % 2)));
    }
    long byteCount =
        measureAllocation(
            () -> {
              creator.getMessenger().setGroupMembers(teamId, List.of("0", "last"));
              if (includesTransfer) {
                TestEndpoint.exchangeDirectly(creator, members.get(2));
              }
            });
    if (includesTransfer) {
      assertThat(members.get(2).getContact("team").group().memberIds()).hasSize(2);
    }
    return byteCount;
  }

  private TestEndpoint createNode() {
    return new TestEndpoint(clock, NetworkFile.getAdHoc(), nextSeed++, 64_000_000);
  }

  private TestEndpoint createOffice(int rowCount, String supervisorId, List<String> lists) {
    TestEndpoint office = createNode();
    OfficeFixture.putRows(
        office,
        IntStream.range(0, rowCount)
            .mapToObj(index -> "w" + index)
            .map(
                id ->
                    new StaffEntry(
                        id, id, "Ridge", "", id.equals(supervisorId) ? "" : supervisorId, lists))
            .toArray(StaffEntry[]::new));
    return office;
  }

  private List<TestEndpoint> scanCards(TestEndpoint office, int cardCount) {
    List<TestEndpoint> phones = new ArrayList<>();
    for (int index = 0; index < cardCount; index++) {
      long contactId = office.getMessenger().getOffice().findWorker("w" + index).id();
      phones.add(createNode());
      phones
          .get(index)
          .getMessenger()
          .acceptInvitation("", office.getMessenger().findInvitation(contactId));
    }
    return phones;
  }

  private static long measureAllocation(Runnable task) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    task.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
