package org.driftpost.core.node;

import org.driftpost.core.encounter.wire.Hello;

/** Notices when most recent peers disagree with this node's clock by over 6 hours. */
public final class PeerClocks {
  private static final int WARNING_SCORE = 3;

  private int disagreementScore;

  void recordPeerTime(int peerCoarseTime, long nowSeconds) {
    if (peerCoarseTime == Hello.NO_TIME) {
      return;
    }
    boolean agrees = Math.abs((short) (peerCoarseTime - Hello.toCoarseTime(nowSeconds))) <= 1;
    disagreementScore =
        Math.max(0, Math.min(2 * WARNING_SCORE, disagreementScore + (agrees ? -1 : 1)));
  }

  public boolean doPeersDisagree() {
    return disagreementScore >= WARNING_SCORE;
  }
}
