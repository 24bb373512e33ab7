package org.driftpost.operator.plan;

import java.util.Arrays;

/** A union-find structure whose root is always the lowest element of its set. */
final class DisjointSets {
  private final int[] parents;
  private int setCount;

  DisjointSets(int elementCount) {
    parents = new int[elementCount];
    Arrays.setAll(parents, element -> element);
    setCount = elementCount;
  }

  int findRoot(int element) {
    int current = element;
    while (parents[current] != current) {
      parents[current] = parents[parents[current]];
      current = parents[current];
    }
    return current;
  }

  /** Returns whether the two elements were in different sets. */
  boolean join(int first, int second) {
    int firstRoot = findRoot(first);
    int secondRoot = findRoot(second);
    if (firstRoot == secondRoot) {
      return false;
    }
    parents[Math.max(firstRoot, secondRoot)] = Math.min(firstRoot, secondRoot);
    setCount--;
    return true;
  }

  int getSetCount() {
    return setCount;
  }
}
