package org.driftpost.core.policy;

/**
 * A cursor: the uploads to one relay that a phone has been streamed, those after {@code oldest} up
 * to {@code newest}. Upload numbers wrap at 16 bits. Only the relay interprets it.
 *
 * @param run differs for each start of the relay, whose numbers then begin anew
 */
record StreamRange(int run, int newest, int oldest) {
  static StreamRange decode(long cursor) {
    return new StreamRange(
        (int) (cursor >>> Integer.SIZE), (char) (cursor >>> Character.SIZE), (char) cursor);
  }

  long encode() {
    return (long) run << Integer.SIZE | (long) (char) newest << Character.SIZE | (char) oldest;
  }

  boolean contains(int uploadNumber) {
    return (char) (newest - uploadNumber) < (char) (newest - oldest);
  }
}
