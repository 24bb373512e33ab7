package org.driftpost.core.channel.upgrade;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.driftpost.core.channel.wire.Fields;

/** Reads repeated fields, and fields whose layout has not changed. */
final class OldFields {
  private OldFields() {}

  static void skipVarints(ByteBuffer input, int count) {
    getList(count, () -> Fields.getLongVarint(input));
  }

  /** Returns the bytes that {@code skipper} reads from {@code input}. */
  static byte[] copyFields(ByteBuffer input, Runnable skipper) {
    ByteBuffer start = input.duplicate();
    skipper.run();
    return Fields.getBytes(start, input.position() - start.position());
  }

  static <T> List<T> getList(int count, Supplier<T> decoder) {
    List<T> values = new ArrayList<>(0);
    while (values.size() < count) {
      values.add(decoder.get());
    }
    return values;
  }
}
