# The time of the test command

`.ci/run` took 30.5 minutes on 32 idle cores, and the limit is 20.

## Causes

A JUnit listener recorded each class's CPU time, and its compiler's. The machine was shared, at a load of 60 to 120, which inflates CPU times, so only their ratios count.

- **A module ends with its longest class, on one or two threads.** `SimulatorTest` took over 700 CPU seconds on two, `PendingDataTest` over 300 on one, and `OverwrittenStoreTest` mostly waited for fsync.
- **Each test JVM compiles the same code again.** In `core`, the optimizing compiler took half of the CPU time, so more JVMs alone would have added work.
- **The tests of the packaged jars** took 3 minutes, mostly in timers, while the app's build waited.

## Choices

| CPU seconds | With the optimizing compiler | Without | Chosen |
|---|---|---|---|
| 119 classes of `core` | 1,134 | 603 | Without |
| `cli` but `PendingDataTest`; 6 JVMs with, 12 without | 2,340 | 2,370 | Without: each further JVM would compile for about 80 s |
| `DeliveryRegressionTest` | 237 | 301 | With, for `replay` |
| `RadioChannelTest` | 75 | 183 | With, for `daemon` |

- **The long classes run their tests on several threads,** with `@Execution(CONCURRENT)`. They share compiled code, which split classes would not. `OverwrittenStoreTest` went from 446 s to 31 s under that load.
- **With one JVM, Surefire passes all classes at once,** and a concurrent class overlapped the others. So the thread count equals the JVM count, and up to 4 cores there is one of each.
- **The tests of the jars are the module `tools`,** which runs beside `android` from 16 cores on. On fewer, the dex compiler could starve the fault test.

Not done: a cheaper Argon2 or a RAM disk for tests, which would test other code and other file metadata than users have; and a Maven extension that starts a module before the tests of its dependencies end, which every first start of the launcher would download.

## Result

One run took 18.1 minutes at a mean load of 73, with 133 CPU minutes: `core` 5.6, of which 2.7 compiling; `host` 1.1; `operator` and `replay` 3.4; `cli` 5.4; `tools` 2.5.
The listener's class path broke the app's tests in that run; alone they take 50 s, beside `tools`. An idle machine was not measured.

## A hang at exit

A test JVM sometimes waited 30 s at its end. The demo's shutdown hook called `Process.onExit` for daemons that had ended minutes before, and that method then polls the process ID, which another process had got.
Setting `ns_last_pid` in a PID namespace reproduces this in the JDK. `LocalWorkers` had the same fault after a worker's failure.
