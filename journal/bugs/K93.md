# K93: delivery, gaps and order were checked only in part

- **Found by:** a review of the checks' exemptions, by a model.
- **Symptom:** Delivery was required only with 24 h left. Gaps were checked only in groups and only for an excess, and resent messages had no order.
- **Cause:** The checks predate the stable identity of a message.
- **Fix:** Delivery is required with 9 h left, and a resend must keep its position. A private conversation must report no false gap, and each gap that an expired message leaves. That last check found nothing new: 7 of 480 runs missed a gap across a restore or a new device, which like a new session start a new numbering, and one was [K28](K28.md), so it covers neither. Expiry is still judged by the recipient's clock, since no other is available to a node.
- **Cost:** None.
- **Test:** `SimulatorTest`; the planted bugs `false-gap` and `hidden-gap`
