# Alarm recipients follow the office

The recipients were contact IDs, while an office replaces a worker's team, supervisor and even itself without any act of the worker. In 19 of 20 random histories of `AlarmConvergenceTest`, release 0.5.0
sent an alarm to nobody without a sign, or not to the present team, supervisor or office. That run took the old `reachable` field for a warning, although `status` had none. Now 0 of 150 do.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a recipient replaced? | At each use, from the stored choice and the facts (`AlarmRouter`) | Rewriting the choice in the reconciler: the result would depend on the order of arrival, need space, and not repair what 0.5.0 has stored |
| How does a phone know its supervisor? | The token hash 1 in the office's unsigned Bind, a field that was 0 there | Guessing from the unsigned log: it also has supervised workers and former teammates. A new kind of fact: it needs its own rules for restores, which a Bind has |
| Which office is the present one? | That of the latest card. For cards from before 0.6.0, the one that was heard last | Relying on the office's notice of a deleted row: it is sent once, and can be lost ([RO1](bugs/RO1.md)) |
| When is a chosen recipient dropped? | When it refuses and has a successor, or its own office names another that answers. A later card only adds that office's successors | At a later card, as in the first version: the card may be for a secondment, whose end nothing reports ([TA1](bugs/TA1.md)). At once: a new channel takes days, and a void card never connects |
| An earlier office's contacts | They get the alarm, with a warning until the owner removes them or chooses that office itself anew | Trusting each one that is chosen anew ([AR1](bugs/AR1.md)). Clearing the warning at any save: adding one recipient would hide it. Trusting an office that was heard after the later card: it often deletes the row days later, and an idle one is never heard |
| An alarm that has reached nobody | `AlarmForwarder` keeps it pending for each present holder of its role ([TA5](bugs/TA5.md), [TV1](bugs/TV1.md)) | Letting the former team accept it: a removed phone may be a thief's |
| A full team | Takes alarms until the office removes its members, 14 days later. Its next part replaces it once that can be reached | Refusing them like other messages: the notice that closes it can arrive days before the next part |
| A colleague who later becomes the supervisor | Stays. If no supervisor was known at the choice, the next one is added | Replacing it: the owner may have chosen the person |
| A choice from 0.5.0, whose supervisor no Bind has marked | The supervisor is added beside an unreachable person of the unsigned log | Replacing that person ([TA6](bugs/TA6.md)). Only warning: a better recipient is known |

## What the check found in the first versions

- A worker who went from North to South and back trusted a Bind in a team that it had left, whose log no longer reaches it (3 of 200 histories). Only the unsigned log and present groups now count, and a choice records the number of changes of office, not the office.
- A restored phone that its office had not yet accepted wrote to a colleague who had departed since the backup, and whose phone still answered (4 of 150). The office's contacts are now `unanswered` until the office answers.
- The check itself first expected alarms to pass a `restore_unconfirmed` contact, which only its owner can accept. It now accepts those after the alarm, and still requires the arrival.

With the first version, real daemons of 0.5.0 were left with a former team, a departed supervisor and a former office. Upgrading the phones replaced the team and the office, and warned of the supervisor, whom upgrading the office then replaced too.

## Limits

- A phone that misses the notice of its deleted row, and gets no other card, warns only once a message has had no answer for a week.
- An office that runs 0.5.0 marks no supervisor, so there a departed one raises the warning, and a former one stays.
- A supervisor who was chosen with 0.5.0, and stays on the staff in another role, gets alarms beside the present one.
- Nothing tells an author that a recipient has restored an old backup, and awaits its office's decision.
