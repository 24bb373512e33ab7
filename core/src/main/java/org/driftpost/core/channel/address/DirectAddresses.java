package org.driftpost.core.channel.address;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.device.ReceiveWindow;
import org.jspecify.annotations.Nullable;

/** The addresses by which a peer offers a chain for direct delivery, each with its window. */
public final class DirectAddresses {
  private final LongArrayList addresses = new LongArrayList(0);
  private final List<ReceiveChain> chains = new ArrayList<>(0);
  private final IntArrayList spaces = new IntArrayList(0);

  void add(ReceiveWindow window) {
    addresses.add(window.getDirectAddress());
    chains.add(window.chain);
    spaces.add(window.space);
  }

  public int getSize() {
    return addresses.size();
  }

  /** Returns an array whose first {@link #getSize} elements are the addresses. */
  public long[] getAddresses() {
    return addresses.buffer;
  }

  /** Returns null if its chain has no key for that epoch any more. */
  public @Nullable ReceiveWindow findWindow(int position) {
    return chains.get(position).findLiveWindow(spaces.get(position));
  }
}
