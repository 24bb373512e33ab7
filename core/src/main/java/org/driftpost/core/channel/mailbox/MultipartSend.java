package org.driftpost.core.channel.mailbox;

import java.util.ArrayList;
import java.util.List;

/** The state of one message while it is sent to each part of a split list. Not stored. */
final class MultipartSend {
  /** The messages that this send has added, without those that an idempotency key has found. */
  final List<Long> addedIds = new ArrayList<>();

  boolean hasAllowance;
}
