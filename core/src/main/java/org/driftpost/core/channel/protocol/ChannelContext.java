package org.driftpost.core.channel.protocol;

import org.driftpost.core.channel.mailbox.Drafts;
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
import org.driftpost.core.model.Counters;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.platform.RandomSource;
import org.driftpost.core.policy.AddressingPolicy;
import org.driftpost.core.time.NodeClock;

/** One node's loaded channels and messages, and the parts of the node that act on them. */
public record ChannelContext(
    ChannelStore store,
    NodeClock clock,
    RandomSource random,
    NodeListener listener,
    Counters counters,
    Carrier carrier,
    AddressingPolicy policy,
    ZoneResolver zones,
    Timeouts timeouts,
    Identity identity,
    Channels channels,
    Groups groups,
    Inbox inbox,
    Outbox outbox,
    Drafts drafts,
    Receipts receipts) {}
