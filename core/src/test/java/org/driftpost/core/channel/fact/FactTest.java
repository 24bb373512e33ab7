package org.driftpost.core.channel.fact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.core.channel.fact.CreatorHistory.LOG_ID;
import static org.driftpost.core.channel.fact.CreatorHistory.SUBJECT;
import static org.driftpost.core.channel.fact.CreatorHistory.bind;
import static org.driftpost.core.channel.fact.CreatorHistory.getDeviceId;
import static org.driftpost.core.channel.fact.CreatorHistory.getKey;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.driftpost.core.channel.fact.Member.Status;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.driftpost.core.crypto.Ed25519;
import org.junit.jupiter.api.Test;

class FactTest {
  private static final byte[] PRIVATE_KEY = new byte[Ed25519.KEY_BYTES];
  private static final FactLog EMPTY_LOG = FactLog.createEmpty(LOG_ID);
  private static final byte[] TOKEN = new byte[Fact.LEAVE_TOKEN_BYTES];

  private final FactIssuer issuer = FactIssuer.create(EMPTY_LOG, 0, PRIVATE_KEY);

  @Test
  void signatureCoversEveryByte() {
    byte[] publicKey = Ed25519.generatePublicKey(PRIVATE_KEY);
    byte[] encoded = bindNamed(issuer, "ben").encode();
    assertThat(Fact.decode(7, encoded, true).isSignedBy(publicKey)).isTrue();

    for (int index = 0; index < encoded.length; index++) {
      byte[] changed = encoded.clone();
      changed[index] ^= 1;
      Fact decoded = Fact.decode(7, changed, true);
      assertThat(decoded == null || !decoded.isSignedBy(publicKey)).isTrue();
    }
  }

  @Test
  void onlyTheTokenProvesALeave() {
    Fact bind = bindNamed(issuer, "ben");
    byte[] otherToken = TOKEN.clone();
    otherToken[0] = 1;
    byte[] extended = Arrays.copyOf(bind.createLeave(TOKEN).encode(), 60);

    assertThat(bind.createLeave(TOKEN).isAuthenticLeave(bind, 0)).isTrue();
    assertThat(bind.createLeave(otherToken).isAuthenticLeave(bind, getDeviceId(0))).isFalse();
    assertThat(Fact.decode(7, extended, true).isAuthenticLeave(bind, 0)).isFalse();
  }

  @Test
  void onlyItsDeviceEndsABindWithoutALeaveHash() {
    Fact bind = bind(issuer, SUBJECT, 0);
    Fact leave = bind.createLeave(new byte[0]);

    assertThat(leave.isAuthenticLeave(bind, getDeviceId(0))).isTrue();
    assertThat(leave.isAuthenticLeave(bind, getDeviceId(1))).isFalse();
  }

  @Test
  void nameIsWholeOrEndsWithAnEllipsis() {
    assertThat(bindNamed(issuer, "क".repeat(30)).getProfile().name()).isEqualTo("क".repeat(30));

    FactLog log = EMPTY_LOG;
    for (long incarnation = 1; incarnation <= 9; incarnation++) {
      log = log.merge(List.of(FactIssuer.create(EMPTY_LOG, incarnation, null).remove(SUBJECT)));
      Fact bind = bindNamed(FactIssuer.create(log, Generations.MAX, PRIVATE_KEY), "क".repeat(64));
      assertThat(bind.getProfile().name()).matches("क{5,}…");
      assertThat(bind.encode().length).isBetween(Fact.MAX_BYTES - 2, Fact.MAX_BYTES);
    }
  }

  @Test
  void unknownKindAndFieldAreCountedAndHaveNoEffect() {
    FactIssuer unsigned = FactIssuer.create(EMPTY_LOG, 0, null);
    byte[] bind = bind(unsigned, SUBJECT, 0).encode();
    byte[] unknown = unsigned.remove(SUBJECT).encode();
    unknown[Long.BYTES] = 99;
    FactLog log =
        EMPTY_LOG.merge(
            List.of(
                Fact.decode(7, Arrays.copyOf(bind, bind.length + 5), false),
                Fact.decode(7, unknown, false)));

    assertThat(log.findMember(SUBJECT).isActiveOn(getDeviceId(0))).isTrue();
    assertThat(log.hasNumbersUpTo(2)).isTrue();
  }

  @Property(tries = 3000, seed = "1")
  void decodedFactEncodesTheSameBytes(
      @ForAll @Size(max = 240) byte[] bytes, @ForAll boolean isSigned) {
    Fact fact = Fact.decode(7, bytes, isSigned);
    if (fact != null) {
      assertThat(Fact.decodeStored(ByteBuffer.wrap(Fields.encode(fact::encodeStored))).encode())
          .isEqualTo(bytes);
    }
  }

  @Test
  void headSelectsTheMembersOfItsMomentWhateverArrivesLater() {
    Fact left = bind(issuer, 1, 0);
    Fact leaving = bind(issuer, 2, 1);
    LogHead head = new LogHead(leaving.getPosition(), PositionSet.EMPTY.add(left.getPosition()));
    bind(issuer, 3, 2);
    FactLog log =
        EMPTY_LOG
            .merge(issuer.getIssued())
            .merge(List.of(left.createLeave(TOKEN), leaving.createLeave(TOKEN)));

    assertThat(log.findMember(1).restrictTo(head).getStatus()).isEqualTo(Status.LEFT);
    assertThat(log.findMember(2).restrictTo(head).getStatus()).isEqualTo(Status.ACTIVE);
    assertThat(log.findMember(3).restrictTo(head)).isNull();
  }

  @Test
  void anyNumberedFactSupersedesAProvisionalOne() {
    FactIssuer provisional = FactIssuer.createProvisional(EMPTY_LOG);
    bind(provisional, SUBJECT, 0);
    provisional.retire(SUBJECT, getDeviceId(0));
    FactLog log = EMPTY_LOG.merge(provisional.getIssued());
    assertThat(log.findMember(SUBJECT).getStatus()).isEqualTo(Status.AWAITING_DEVICE);
    assertThat(log.getInventory()).isEqualTo(Inventory.EMPTY);

    Fact bind = bind(FactIssuer.create(log, 5, null), SUBJECT, 0);

    assertThat(bind.getParents()).isEmpty();
    assertThat(log.merge(List.of(bind)).findMember(SUBJECT).getStatus()).isEqualTo(Status.ACTIVE);
  }

  @Test
  void inventoryDetectsTwoFactsWithOneNumber() {
    List<Fact> facts = List.of(bind(issuer, 1, 0), bind(issuer, 2, 1));
    Fact twin = FactIssuer.create(EMPTY_LOG, 0, null).remove(1);

    assertThat(Inventory.of(facts.subList(0, 1)).contradicts(facts)).isFalse();
    assertThat(Inventory.of(facts).contradicts(facts.subList(0, 1))).isFalse();
    assertThat(Inventory.of(List.of(twin)).contradicts(facts)).isTrue();
  }

  @Test
  void longInventoryListsAPrefixAndContradictsNothing() {
    List<Fact> facts =
        LongStream.range(0, 1024)
            .mapToObj(issuer::remove)
            .filter(fact -> fact.getSubject() % 2 == 0)
            .toList();
    Inventory inventory = Inventory.of(facts, 200);

    assertThat(Fields.encode(inventory::encode).length).isBetween(150, 200);
    assertThat(inventory.contradicts(facts)).isFalse();
  }

  @Property(tries = 1000, seed = "1")
  void positionSetEqualsAPlainSet(@ForAll List<@LongRange(max = 40) Long> positions) {
    PositionSet set = PositionSet.EMPTY;
    for (long position : positions) {
      set = set.add(position);
    }
    Set<Long> expected = Set.copyOf(positions);

    assertThat(PositionSet.decode(ByteBuffer.wrap(Fields.encode(set::encode))))
        .isEqualTo(PositionSet.of(positions.stream().mapToLong(Long::longValue)));
    assertThat(LongStream.range(0, 42).filter(set::contains))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(set.countUpTo(20))
        .isEqualTo(expected.stream().filter(position -> position <= 20).count());
  }

  @Test
  void offerFollowsTheReplacementsOfSeveralIssuers() {
    FactIndex index = new FactIndex();
    Fact second = addReplacement(index, 1, 0, 1);
    Binding contact = new Binding(getDeviceId(0), List.of(), Set.of(), null);
    assertThat(index.listOffers(contact)).containsExactly(second);

    Fact third = addReplacement(index, 2, 1, 2);

    assertThat(index.listOffers(contact)).containsExactly(third);
    assertThat(index.listHolds(contact)).hasSize(1);
  }

  @Test
  void retirementOfAnEarlierUserHoldsOnlyAnotherIssuersContact() {
    FactIndex index = new FactIndex();
    addReplacement(index, LOG_ID.issuerId(), 0, 1);
    Fact reused = bind(issuer, 99, 0, SUBJECT);
    Fact foreign =
        bind(FactIssuer.create(FactLog.createEmpty(new LogId(8, 1)), 0, null), 99, 0, SUBJECT);

    assertThat(index.listHolds(Binding.of(reused))).isEmpty();
    assertThat(index.listHolds(Binding.of(foreign))).hasSize(1);
  }

  private static Fact addReplacement(FactIndex index, long issuerId, int oldIndex, int newIndex) {
    LogId id = new LogId(issuerId, 1);
    FactIssuer reporter = FactIssuer.create(index.getLog(id), 0, null);
    reporter.retire(SUBJECT, getDeviceId(oldIndex));
    Fact bind = bind(reporter, SUBJECT, newIndex);
    index.merge(id, reporter.getIssued().stream().map(Fact::copyAsReceived).toList());
    return bind;
  }

  private static Fact bindNamed(FactIssuer issuer, String name) {
    Fact.Profile profile = new Fact.Profile(getKey(0), 1, 0, Fields.hash64(TOKEN), name);
    return issuer.bind(SUBJECT, getDeviceId(0), position -> profile);
  }
}
