# GR97: a member that has removed the creator goes on writing to a replaced phone

**Found by.** An independent test of the latest fixes to contacts and groups, by a model.

**Symptom.** The creator replaced Bob's phone. Carol's `bob` had no problem, and her private message reached the stolen phone.

**Cause.** [GR71](GR71.md) made a blocked creator untrusted, and an untrusted creator's replacement was ignored.

**Fix.** The rule is that a private message never goes to a phone that an accepted team has replaced. Trust decides only how the contact is held: a trusted creator switches the device, a blocked one offers it, and a replaced or reported one, whose new phone may be a thief's, only reports the old phone. A team's offer also becomes a report once that team replaces the offered phone; confirming it would have connected a replaced phone.

**Cost.** The thief of a creator's phone can hold a member's contact until the owner declines, once for each entry.

**Test.** `ReplacedMemberTest`, `blocked_creator_hides_replacement.py`.
