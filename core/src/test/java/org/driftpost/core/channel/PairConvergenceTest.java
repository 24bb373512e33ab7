package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Contact;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two contacts block, unblock, invite and restore while their handshakes are lost, late and
 * reordered. Once that ends, they must connect.
 */
class PairConvergenceTest extends GroupFixture {
  private static final int STEP_COUNT = 24;

  /** A probe after 2 hours, a pair handshake and a reset, each with its longest repeat interval. */
  private static final int RECOVERY_HOURS = 4 * 24;

  private final Map<TestEndpoint, MemoryStorage> backups = new HashMap<>();
  private Random random;
  private int invitationCount;

  static IntStream listSeeds() {
    return IntStream.range(Integer.getInteger("firstSeed", 0), Integer.getInteger("endSeed", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void contactsConnectOnceTheFaultsEnd(int seed) {
    random = new Random(seed);
    bob = new TestEndpoint(clock, NETWORK, 100 + seed);
    endpoints.add(bob);
    connect(alice, "alice", bob, "bob");
    endpoints.forEach(endpoint -> backups.put(endpoint, endpoint.storage.copy()));

    for (int step = 0; step < STEP_COUNT; step++) {
      clock.advanceSeconds(
          List.of(0, 1, 60, HOUR_SECONDS, 3 * HOUR_SECONDS).get(random.nextInt(5)));
      runRandomStep(endpoints.get(random.nextInt(2)));
    }
    exchangeAll(6);

    exchangeUntil(this::isConnected);
    for (TestEndpoint sender : endpoints) {
      long id = sender.send(getPeerContact(sender).name(), "text");
      // The repeat of an invitation's lost handshake may yet replace the session.
      exchangeUntil(() -> getState(sender, id) == SentMessage.State.DELIVERED);
    }
  }

  private void exchangeUntil(BooleanSupplier condition) {
    for (int hour = 0; hour < RECOVERY_HOURS && !condition.getAsBoolean(); hour++) {
      endpoints.forEach(PairConvergenceTest::confirmProblem);
      exchangeAll(1);
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }

  private void runRandomStep(TestEndpoint endpoint) {
    switch (random.nextInt(14)) {
      case 0, 1 -> {
        Messenger messenger = endpoint.getMessenger();
        messenger.removeContact(getPeerContact(endpoint).name());
        messenger.listBlockedContacts().forEach(contact -> messenger.unblockContact(contact.id()));
      }
      case 2 -> backups.put(endpoint, endpoint.storage.copy());
      case 3 -> endpoint.restore(backups.get(endpoint));
      case 4 -> endpoint.restart();
      case 6 -> inviteAgain(endpoint);
      case 7 -> clock.advanceSeconds(random.nextInt(4 * DAY_SECONDS));
      case 5 -> TestEndpoint.exchangeDirectly(alice, bob, random.nextInt(12));
      default -> {
        endpoint.fetch(selectRandomly(inFlight));
        inFlight.addAll(selectRandomly(endpoint.takeEnvelopes()));
      }
    }
  }

  private void inviteAgain(TestEndpoint inviter) {
    TestEndpoint holder = inviter.equals(alice) ? bob : alice;
    String invitation = inviter.getMessenger().createInvitation("invited" + invitationCount++);
    holder.getMessenger().acceptInvitation("inviter" + invitationCount, invitation);
  }

  private List<byte[]> selectRandomly(List<byte[]> envelopes) {
    List<byte[]> selected = new ArrayList<>(envelopes);
    selected.removeIf(unused -> random.nextBoolean());
    return selected;
  }

  private boolean isConnected() {
    return endpoints.stream()
        .map(PairConvergenceTest::getPeerContact)
        .allMatch(each -> each.state() == Contact.State.ESTABLISHED && each.problem() == null);
  }

  private static void confirmProblem(TestEndpoint endpoint) {
    Contact contact = getPeerContact(endpoint);
    if (contact.problem() != null && contact.problem() != Contact.Problem.UNANSWERED) {
      endpoint.getMessenger().confirmContact(contact.id());
    }
  }

  private static Contact getPeerContact(TestEndpoint endpoint) {
    return endpoint.getMessenger().listContacts().stream()
        .filter(contact -> contact.safetyNumber() != null)
        .max(Comparator.comparing(contact -> contact.problem() != null))
        .orElseThrow();
  }
}
