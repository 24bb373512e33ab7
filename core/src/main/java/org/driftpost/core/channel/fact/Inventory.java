package org.driftpost.core.channel.fact;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.driftpost.core.channel.fact.Fact.Kind;
import org.driftpost.core.channel.wire.Fields;

/**
 * Some facts of one log, by position.
 *
 * @param leaves the positions of Leave facts, which are those of their Bind facts
 * @param digest the low 32 bits of the sum of the facts' hashes. It tells two facts apart that an
 *     undetected rollback has given one number
 */
public record Inventory(PositionSet numbered, PositionSet leaves, int digest) {
  public static final Inventory EMPTY = new Inventory(PositionSet.EMPTY, PositionSet.EMPTY, 0);

  public static Inventory of(Collection<Fact> facts) {
    return new Inventory(
        selectPositions(facts, false),
        selectPositions(facts, true),
        (int) facts.stream().mapToLong(Fact::getHash).sum());
  }

  /** Returns the inventory of as many of the first facts as {@code maxBytes} can list. */
  public static Inventory of(List<Fact> facts, int maxBytes) {
    Inventory inventory = of(facts);
    return Fields.encode(inventory::encode).length <= maxBytes
        ? inventory
        : of(facts.subList(0, facts.size() * 7 / 8), maxBytes);
  }

  public boolean contains(Fact fact) {
    return (fact.getKind() == Kind.LEAVE ? leaves : numbered).contains(fact.getPosition());
  }

  public boolean containsAll(Inventory other) {
    return numbered.containsAll(other.numbered) && leaves.containsAll(other.leaves);
  }

  public Inventory add(Fact fact) {
    if (contains(fact)) {
      return this;
    }
    int sum = digest + (int) fact.getHash();
    return fact.getKind() == Kind.LEAVE
        ? new Inventory(numbered, leaves.add(fact.getPosition()), sum)
        : new Inventory(numbered.add(fact.getPosition()), leaves, sum);
  }

  /** {@code other} lists different facts, which may have the same positions. */
  Inventory union(Inventory other) {
    return new Inventory(
        numbered.union(other.numbered), leaves.union(other.leaves), digest + other.digest);
  }

  /** Returns whether {@code facts} have all the listed positions, but with other contents. */
  public boolean contradicts(Collection<Fact> facts) {
    Inventory common = of(facts.stream().filter(this::contains).collect(Collectors.toList()));
    return common.containsAll(this) && common.digest != digest;
  }

  public void encode(ByteBuffer output) {
    numbered.encode(output);
    leaves.encode(output);
    output.putInt(digest);
  }

  public static Inventory decode(ByteBuffer input) {
    return new Inventory(PositionSet.decode(input), PositionSet.decode(input), input.getInt());
  }

  private static PositionSet selectPositions(Collection<Fact> facts, boolean selectsLeaves) {
    return PositionSet.of(
        facts.stream()
            .filter(fact -> (fact.getKind() == Kind.LEAVE) == selectsLeaves)
            .mapToLong(Fact::getPosition));
  }
}
