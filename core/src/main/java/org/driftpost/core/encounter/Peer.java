package org.driftpost.core.encounter;

import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Role;

/** What an encounter knows about its link and the other side, after the first hello. */
record Peer(LinkProperties link, byte[] handshakeHash, boolean localInitiator, Role role) {}
