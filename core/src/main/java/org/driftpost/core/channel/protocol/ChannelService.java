package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.mailbox.Inbox;
import org.driftpost.core.channel.mailbox.Outbox;
import org.driftpost.core.channel.mailbox.Receipts;
import org.driftpost.core.channel.mailbox.Timeouts;
import org.driftpost.core.channel.state.Carrier;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Channels;
import org.driftpost.core.channel.state.Groups;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.state.ZoneResolver;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.time.NodeClock;

/** A part of the channel layer that works on a {@link ChannelContext}. */
public interface ChannelService {
  ChannelContext context();

  default ChannelStore store() {
    return context().store();
  }

  default NodeClock clock() {
    return context().clock();
  }

  default RandomSource random() {
    return context().random();
  }

  default Carrier carrier() {
    return context().carrier();
  }

  default ZoneResolver zones() {
    return context().zones();
  }

  default Timeouts timeouts() {
    return context().timeouts();
  }

  default Identity identity() {
    return context().identity();
  }

  default Channels channels() {
    return context().channels();
  }

  default Groups groups() {
    return context().groups();
  }

  default Inbox inbox() {
    return context().inbox();
  }

  default Outbox outbox() {
    return context().outbox();
  }

  default Receipts receipts() {
    return context().receipts();
  }
}
