# FU1: a list's owner does not give a pending message to a member that it meets

**Found by.** an independent test of lists, by a model.

**Symptom.** Once 14 other phones had taken the envelope, five encounters with the member delivered nothing.

**Cause.** A shared envelope reached a member only by replication, and its weight had fallen below the price.

**Fix.** A member fills its spare offer entries with its lists' owners, and since [GR96](GR96.md) reserves some. An owner that recognizes one sends copies in direct delivery, and neither stores nor seals them. Offering every member from the owner's side was rejected: 12 entries cannot cover 4,000 members, and would displace direct messages.

**Cost.** A member and an owner in range exchange an empty packet in each round, and may transfer a message twice. The member needs 0.4.0, unless the owner has something else for it.

**Test.** `ListDeliveryTest`; `list_message_not_given_to_linked_member.py`.
