package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;

/**
 * What the owner has decided about alarm recipients. Immutable.
 *
 * @param officeIds the devices whose cards the owner has accepted, the latest first; a device
 *     repeats if another is between
 * @param deletions the offices that have reported the deletion of the owner's row
 */
public record AlarmChoices(List<Choice> choices, List<Long> officeIds, List<Deletion> deletions) {
  public static final AlarmChoices NONE = new AlarmChoices(List.of(), List.of(), List.of());

  /**
   * A chosen contact or group.
   *
   * @param officeCount the size of {@code officeIds} at the time of the choice; 0 if that is
   *     unknown
   * @param role what a person was to the owner at that time
   */
  record Choice(long contactId, int officeCount, Role role) {}

  /** {@code seconds} is the time of the report by the office's clock. */
  record Deletion(long officeId, long seconds) {}

  /** The ordinal is stored. */
  enum Role {
    /** No supervisor was known. */
    UNKNOWN,
    /** Someone else was the supervisor. */
    PERSONAL,
    SUPERVISOR,
    /** An office had already removed the person's row. */
    DEPARTED;

    boolean hasSuccessors() {
      return this == UNKNOWN || this == SUPERVISOR;
    }
  }

  /** Returns these choices with {@code officeId} as the device of the latest card. */
  public AlarmChoices withLatestOffice(long officeId) {
    List<Long> ids = new ArrayList<>(officeIds);
    if (ids.indexOf(officeId) != 0) {
      ids.add(0, officeId);
    }
    return new AlarmChoices(choices, ids, listOtherDeletions(officeId));
  }

  /** Returns these choices with the report that {@code officeId} has deleted the owner's row. */
  public AlarmChoices withDeletion(long officeId, long seconds) {
    List<Deletion> changed = listOtherDeletions(officeId);
    changed.add(new Deletion(officeId, seconds));
    return new AlarmChoices(choices, officeIds, changed);
  }

  private List<Deletion> listOtherDeletions(long officeId) {
    List<Deletion> others = new ArrayList<>(deletions);
    others.removeIf(deletion -> deletion.officeId() == officeId);
    return others;
  }

  public void encode(ByteBuffer output) {
    Fields.putLongList(output, choices.stream().mapToLong(Choice::contactId).toArray());
    Ids.encode(output, officeIds);
    for (Choice choice : choices) {
      Fields.putVarints(output, choice.officeCount(), choice.role().ordinal());
    }
    Fields.putVarint(output, deletions.size());
    for (Deletion deletion : deletions) {
      Fields.putVarints(output.putLong(deletion.officeId()), deletion.seconds());
    }
  }

  /** The fields after the contacts' IDs are optional. */
  public static AlarmChoices decode(ByteBuffer input) {
    long[] contactIds = Fields.getLongList(input);
    boolean hasDetails = input.hasRemaining();
    List<Long> officeIds = hasDetails ? Ids.decode(input) : List.of();
    List<Choice> choices = new ArrayList<>(contactIds.length);
    for (long id : contactIds) {
      choices.add(
          hasDetails
              ? new Choice(id, Fields.getVarint(input), Role.values()[Fields.getVarint(input)])
              : new Choice(id, 0, Role.UNKNOWN));
    }
    List<Deletion> deletions = new ArrayList<>(0);
    for (int count = input.hasRemaining() ? Fields.getVarint(input) : 0; count > 0; count--) {
      deletions.add(new Deletion(input.getLong(), Fields.getLongVarint(input)));
    }
    return new AlarmChoices(choices, officeIds, deletions);
  }
}
