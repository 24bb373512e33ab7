package org.driftpost.replay.engine;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.driftpost.core.model.Position;
import org.driftpost.replay.scenario.LinkSettings;
import org.driftpost.replay.scenario.LinkType;

/**
 * All that a device keeps across a restart, besides its disk and its log. Every field is part of
 * the snapshot; state that is kept elsewhere would make the result depend on the workers.
 */
final class DeviceState {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setVisibility(PropertyAccessor.ALL, Visibility.NONE)
          .setVisibility(PropertyAccessor.FIELD, Visibility.ANY);

  @JsonMerge final VirtualClock clock;
  @JsonMerge final Map<LinkType, TransmitBudget> budgets = new HashMap<>();
  @JsonMerge final Residence residence = new Residence();
  int bootCount;
  boolean destroyed;

  /** The messages that the node has delivered, and that the owner has not taken yet. */
  int unreadCount;

  // The true position and the start of the latest encounter.
  Position lastPosition;
  int lastSeconds;

  DeviceState(NodeSpec spec, RunSettings settings) {
    long skewMillis = settings.devices().clockSkewSeconds() * 1000L;
    RandomGenerator random = RandomStream.CLOCK.createGenerator(settings.seed(), spec.index(), 0);
    clock = new VirtualClock(random.nextLong(-skewMillis, skewMillis + 1));
    Map<LinkType, LinkSettings> links = settings.scenario().links();
    links.forEach((type, link) -> budgets.put(type, new TransmitBudget(link)));
    lastPosition = spec.getHome();
  }

  void write(ByteBuf target) {
    byte[] json = MAPPER.valueToTree(this).toString().getBytes(StandardCharsets.UTF_8);
    target.writeInt(json.length).writeBytes(json);
  }

  void read(ByteBuf source) {
    byte[] json = ByteBufUtil.getBytes(source.readSlice(source.readInt()));
    try {
      MAPPER.readerForUpdating(this).readValue(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
