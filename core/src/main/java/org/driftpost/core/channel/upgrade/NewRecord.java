package org.driftpost.core.channel.upgrade;

import org.driftpost.core.store.RecordType;

/** A record of the present release that is yet to be stored. */
record NewRecord(RecordType type, byte[] body, long state) {}
