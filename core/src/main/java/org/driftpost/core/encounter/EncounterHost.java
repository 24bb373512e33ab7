package org.driftpost.core.encounter;

import java.util.List;
import org.driftpost.core.encounter.relay.RelayLinks;
import org.driftpost.core.link.LinkProperties;

/** The node, as its encounters see it outside their rounds. */
public interface EncounterHost {

  /** Applies what time has made due to the copies and the position. Seals and commits nothing. */
  void runCarrierTasks();

  /** Returns whether the stay in which the open encounters began has lapsed without a fix. */
  boolean hasStayLapsed();

  /** Returns whether a storage error has ended the encounters. */
  boolean isFailed();

  RelayLinks getRelayLinks();

  /** Returns the side protocols in wire order. */
  List<Extension.Factory> getExtensions();

  /** Records a peer's first hello or its time record, with the time in units of 6 hours. */
  void handlePeer(int coarseTime);

  /** Returns whether no round needs the radio, and the owner's daily limit is far away. */
  boolean hasSpareAirtime(LinkProperties link);

  /** Records a frame that was sent or received. */
  void handleFrame(LinkProperties link, int length);

  /** Commits what an encounter has staged. */
  void handleEncounterClosed();
}
