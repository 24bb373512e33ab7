# Confirming the wall clock by uptime

## Problem

A node cannot tell a clock that jumped two days ahead from two days switched off. It must serve at
once in both cases, erase nothing in the first, and eventually erase in the second.

## Options

The first two were rejected by reasoning, not built.

- **Never confirm a lead.** A solar box that is off each night lags by 12 more hours each day, and
  never erases keys or envelopes.
- **Catch up at twice the rate of uptime.** After one day with a clock a year ahead, the node has
  erased messages with a day to live.
- **Probation (chosen).** A lead is confirmed after it has held for 72 hours of uptime, by which time
  every message from before the jump has expired anyway. A larger jump while the node runs takes its own
  length, up to 30 days. Each lead has its own period: with one for all, the lag [grew without end](bugs/SE5.md).

Uptime also counts across a process restart if both clocks advanced alike. Otherwise a node that is
driven only by short commands would never confirm any time.

## What the simulator found

| Failure | Fix |
|---|---|
| A clock 4 to 35 hours ahead was confirmed after 72 hours, and its correction then left the node untrusted. | A correction may take back the largest lead that was confirmed. |
| A fast clock that was read often moved the confirmed time with it, and a partial correction used up all that could be taken back. | Small leads add to the revocable part, and a correction subtracts only itself. |
| A damaged clock record, replaced while the clock was a year ahead, made that year permanent. | Corrections after such damage are accepted. |
| A restore under a clock a year ahead refused every message for a year. | The restore time follows a backward correction. |
| A handshake between two clocks a year ahead blocked every later handshake. | A stored floor more than two days ahead is reset. |
| A message from a clock 5 hours ahead was delivered again after the recipient was restored. | None; it is a stated limit. Refusing everything first sealed before the new handshake needs no clock, but loses what contacts send during the days that the handshake takes. |
