# Alarm recipients follow the office

The recipients were contact IDs, while an office replaces a worker's team, supervisor and even itself without any act of the worker. In 19 of 20 random histories of `AlarmConvergenceTest`, release 0.5.0
sent an alarm to nobody without a sign, or not to the present team, supervisor or office. That run took the old `reachable` field for a warning, although `status` had none. Now 0 of 150 do.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a recipient replaced? | At each use, from the stored choice and the facts (`AlarmRouter`) | Rewriting the choice in the reconciler: the result would depend on the order of arrival, need space, and not repair what 0.5.0 has stored |
| How does a phone know its supervisor? | The token hash 1 in the office's unsigned Bind, a field that was 0 there | Guessing from the unsigned log: it also has supervised workers and former teammates. A new kind of fact: it needs its own rules for restores, which a Bind has |
| Which office is the present one? | That of the latest card. For cards from before 0.6.0, the one that was heard last | Telling a departed phone: its keys are erased at once, and it may be a thief's |
| When does the successor take over? | Once it answers, or at once if the chosen one refuses | At once: a new channel takes days, and a void card never connects |
| A former office's other contacts | They get the alarm, with a warning until the owner removes them. Chosen anew, they are trusted | Clearing the warning at any save: adding one recipient would hide it |
| A full team | Takes alarms until the office removes its members, 14 days later. Its next part replaces it once that can be reached | Refusing them like other messages: the notice that closes it can arrive days before the next part |
| A colleague who later becomes the supervisor | Stays, if another supervisor was known at the choice | |
| A choice from 0.5.0, whose supervisor no Bind has marked | An unreachable person of the unsigned log counts as the supervisor | Only warning: the worker would keep a dead recipient although a better one is known |

## What the check found in the first versions

- A worker who went from North to South and back trusted a Bind in a team that it had left, whose log no longer reaches it (3 of 200 histories). Only the unsigned log and present groups now count, and a choice records the number of changes of office, not the office.
- A restored phone that its office had not yet accepted wrote to a colleague who had departed since the backup, and whose phone still answered (4 of 150). The office's contacts are now `unanswered` until the office answers.
- The check itself first expected alarms to pass a `restore_unconfirmed` contact, which only its owner can accept. It now accepts those after the alarm, and still requires the arrival.

Real daemons of 0.5.0 were left with a former team, a departed supervisor and a former office. Upgrading the phones replaced the team and the office, and warned of the supervisor, whom upgrading the office then replaced too.

## Limits

- A phone whose row is deleted, and that gets no other card, is not told. It warns after a week without an answer.
- An office that runs 0.5.0 marks no supervisor, so there a departed one raises the warning, and a former one stays.
- Nothing tells an author that a recipient has restored an old backup, and awaits its office's decision.
