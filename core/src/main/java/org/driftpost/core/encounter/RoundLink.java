package org.driftpost.core.encounter;

import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.link.LinkProperties;

/** What a round knows about its link. Each side hashes what it lists under its own salt. */
record RoundLink(
    LinkProperties properties,
    int number,
    LinkProof proof,
    AddressPrf ownSalt,
    AddressPrf peerSalt,
    Handoffs handoffs) {}
