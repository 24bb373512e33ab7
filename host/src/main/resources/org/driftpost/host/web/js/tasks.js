// Scheduling of asynchronous work.

export function waitMillis(durationMillis) {
  return new Promise((resolve) => setTimeout(resolve, durationMillis));
}

/**
 * Returns a function that runs `task`, one run at a time. Calls during a run share one later run, so
 * each call's promise belongs to a run that started after the call.
 */
export function coalesceCalls(task) {
  let lastRun = Promise.resolve();
  let pendingRun = null;
  const startRun = () => {
    pendingRun = null;
    return task();
  };
  return () => {
    if (!pendingRun) {
      pendingRun = lastRun = lastRun.then(startRun, startRun);
    }
    return pendingRun;
  };
}

export class Signal {
  constructor() {
    this.listeners = new Set();
  }

  /** Returns the function that removes `listener`. */
  addListener(listener) {
    this.listeners.add(listener);
    return () => this.listeners.delete(listener);
  }

  notifyListeners() {
    [...this.listeners].forEach((listener) => listener());
  }
}
