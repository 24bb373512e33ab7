package org.driftpost.core.policy;

/**
 * A cursor: the uploads to one relay that a phone has been streamed, those after {@code oldest} up
 * to {@code newest}. Upload numbers wrap at 16 bits. Only the relay interprets it.
 *
 * @param run 16 bits that differ for each start of the relay, whose numbers then begin anew
 * @param announced the upload at which the phone's last announcement ended
 */
record StreamRange(int run, int announced, int newest, int oldest) {
  static StreamRange decode(long cursor) {
    return new StreamRange(
        (char) (cursor >>> 48), (char) (cursor >>> 32), (char) (cursor >>> 16), (char) cursor);
  }

  long encode() {
    return (long) run << 48
        | (long) (char) announced << 32
        | (long) (char) newest << 16
        | (char) oldest;
  }

  boolean contains(int uploadNumber) {
    return (char) (newest - uploadNumber) < (char) (newest - oldest);
  }
}
