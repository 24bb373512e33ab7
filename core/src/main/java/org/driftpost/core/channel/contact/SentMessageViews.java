package org.driftpost.core.channel.contact;

import org.driftpost.core.channel.api.SentMessage;
import org.driftpost.core.channel.api.SentMessage.State;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.protocol.MessageComposer;
import org.driftpost.core.channel.state.OutboxEntry;
import org.driftpost.core.model.RefusedException;

/** Describes sent messages to the owner. */
public record SentMessageViews(ChannelContext context, MessageComposer composer, GroupSender sender)
    implements ChannelService {
  SentMessage readMessage(OutboxEntry entry) {
    return outbox().readMessage(entry, needsResend(entry) && passesResendChecks(entry));
  }

  private boolean needsResend(OutboxEntry entry) {
    State state = outbox().getState(entry);
    return !entry.hasAnyFlag(OutboxEntry.RESENT)
        && (state == State.UNCONFIRMED
            || state == State.CANCELLED
            || outbox().countRefusals(entry) > 0
            || outbox().listMissedMembers(entry).length > 0);
  }

  /** Runs the steps of a resend that precede its first change, so that the two cannot disagree. */
  private boolean passesResendChecks(OutboxEntry entry) {
    try {
      composer.findResend(entry);
      if (entry.progress == null) {
        MessageComposer.checkWritable(entry.channel);
      } else {
        sender.createResend(entry);
      }
      return true;
    } catch (RefusedException refusal) {
      return false;
    }
  }
}
