package org.driftpost.replay.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.driftpost.replay.engine.ProcessProfile.IdleCause;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest {
  private final TaskScheduler scheduler = new TaskScheduler(8);
  private final List<String> steps = new ArrayList<>();
  private final ArrayDeque<Runnable> commands = new ArrayDeque<>();
  private final TaskRunner runner =
      new TaskRunner(scheduler, idle -> steps.add(idle ? "idle" : "flush"));

  @BeforeEach
  void startRunner() {
    runner.startOnEventLoop(commands::add);
  }

  @Test
  void tasksThatAnUrgentTaskDependsOnRunBeforeOlderOnes() throws InterruptedException {
    submit("oldest", false, 0, 1);
    submit("before second", false, 2);
    submit("far before first", false, 3, 4);
    submit("before first", false, 4, 5);
    scheduler.addHeldTasks();
    submit("first", true, 5);
    submit("second", true, 2);
    runCommands();

    assertThat(steps)
        .filteredOn(step -> !step.equals("flush"))
        .containsExactly(
            "far before first",
            "before first",
            "first",
            "before second",
            "second",
            "oldest",
            "idle");
  }

  @Test
  void listenerIsCalledOnceAfterAllUrgentTasks() throws InterruptedException {
    submit("local", false, 0);
    submit("first", true, 1);
    submit("second", true, 2);
    runCommands();

    assertThat(steps).containsExactly("first", "second", "flush", "local", "idle");
  }

  @Test
  void threadTakesTheTaskThatItsPreviousOneMadeReady() throws InterruptedException {
    submit("first", false, 0, 1);
    submit("unrelated", false, 2);
    submit("successor", false, 1, 3);
    scheduler.addHeldTasks();

    for (TaskScheduler.NodeTask task = scheduler.pollTask(null, false); task != null; ) {
      task = scheduler.pollTask(new TaskScheduler.Run(task, task.run(), 0), false);
    }

    assertThat(steps).containsExactly("first", "successor", "unrelated");
  }

  @Test
  void nodeIsContinuedOnlyIfTheThreadTakesItsNextTask() throws InterruptedException {
    Random random = new Random(1);
    for (int i = 0; i < 2000; i++) {
      int[] nodes = random.ints(0, 6).distinct().limit(1 + random.nextInt(2)).toArray();
      submit("task", false, nodes);
    }
    scheduler.addHeldTasks();

    int continuedCount = 0;
    for (TaskScheduler.NodeTask task = scheduler.pollTask(null, false); task != null; ) {
      TaskScheduler.NodeTask running = task;
      int[] continued =
          Arrays.stream(task.nodes)
              .filter(node -> scheduler.isContinuedBy(running, node))
              .toArray();
      task = scheduler.pollTask(new TaskScheduler.Run(task, task.run(), 0), false);
      if (continued.length > 0) {
        assertThat(requireNonNull(task).nodes).contains(continued);
        continuedCount++;
      }
    }
    assertThat(continuedCount).isGreaterThan(1000);
  }

  @Test
  void noTaskRunsAfterClose() throws InterruptedException {
    submit("dropped", false, 0);
    scheduler.addHeldTasks();
    runner.close();
    runCommands();

    assertThat(steps).doesNotContain("dropped");
  }

  @Test
  void idleTimeIsChargedToTheSuspendedTaskAndThePathFollowsItsPeer() throws InterruptedException {
    TaskScheduler.NodeTask remote =
        new TaskScheduler.NodeTask(Activity.REMOTE_ENCOUNTER, true, 0) {
          @Override
          protected boolean run() {
            joinPeer(7_000_000_000L, 1_000_000_000L);
            return steps.contains("idle");
          }
        };
    scheduler.submit(remote);
    submit("dependent", false, 0, 1);
    runCommands();
    Thread.sleep(20);
    scheduler.resume(remote);
    runCommands();

    Map<IdleCause, Long> idleNanos = scheduler.readProfiler(tasks -> Map.copyOf(tasks.idleNanos));
    assertThat(idleNanos).containsOnlyKeys(IdleCause.EVENTS, IdleCause.OTHER_WORKERS);
    assertThat(idleNanos.get(IdleCause.OTHER_WORKERS)).isGreaterThan(19_000_000);
    long pathNanos = scheduler.readProfiler(tasks -> tasks.criticalPathNanos);
    assertThat(pathNanos).isBetween(8_000_000_000L, 9_000_000_000L);
  }

  private void submit(String name, boolean urgent, int... nodes) throws InterruptedException {
    scheduler.submit(
        new TaskScheduler.NodeTask(Activity.OTHER, urgent, nodes) {
          @Override
          protected boolean run() {
            return steps.add(name);
          }
        });
  }

  private void runCommands() throws InterruptedException {
    scheduler.addHeldTasks();
    while (!commands.isEmpty()) {
      commands.remove().run();
    }
  }
}
