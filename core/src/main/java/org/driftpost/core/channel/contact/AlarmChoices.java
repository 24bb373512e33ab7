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
 */
public record AlarmChoices(List<Choice> choices, List<Long> officeIds) {
  public static final AlarmChoices NONE = new AlarmChoices(List.of(), List.of());

  /**
   * A chosen contact or group.
   *
   * @param officeCount the size of {@code officeIds} at the time of the choice; 0 if that is
   *     unknown
   * @param role what a person was to the owner at that time
   */
  record Choice(long contactId, int officeCount, Role role) {}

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
    return new AlarmChoices(choices, ids);
  }

  public void encode(ByteBuffer output) {
    Fields.putLongList(output, choices.stream().mapToLong(Choice::contactId).toArray());
    Ids.encode(output, officeIds);
    for (Choice choice : choices) {
      Fields.putVarints(output, choice.officeCount(), choice.role().ordinal());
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
    return new AlarmChoices(choices, officeIds);
  }
}
