package org.driftpost.replay.distributed;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/** An undirected graph without loops. The weights of repeated edges add up. */
final class WeightedGraph {
  /** The edges of one vertex, in the order of their first occurrence. */
  record Edges(IntArrayList neighbors, LongArrayList weights, IntIntHashMap indexByNeighbor) {
    private void add(int neighbor, long weight) {
      if (indexByNeighbor.putIfAbsent(neighbor, neighbors.size())) {
        neighbors.add(neighbor);
        weights.add(0);
      }
      weights.buffer[indexByNeighbor.get(neighbor)] += weight;
    }
  }

  final long[] vertexWeights;
  final long[] vertexBytes;
  final Edges[] edges;

  WeightedGraph(int vertexCount) {
    vertexWeights = new long[vertexCount];
    vertexBytes = new long[vertexCount];
    edges = new Edges[vertexCount];
    Arrays.setAll(
        edges, vertex -> new Edges(new IntArrayList(), new LongArrayList(), new IntIntHashMap()));
  }

  void addEdge(int first, int second, long weight) {
    if (first != second) {
      edges[first].add(second, weight);
      edges[second].add(first, weight);
    }
  }

  /** Returns the graph in which the vertices of each cluster are one vertex. */
  WeightedGraph contract(int[] clusters, int clusterCount) {
    WeightedGraph contracted = new WeightedGraph(clusterCount);
    for (int vertex = 0; vertex < clusters.length; vertex++) {
      contracted.vertexWeights[clusters[vertex]] += vertexWeights[vertex];
      contracted.vertexBytes[clusters[vertex]] += vertexBytes[vertex];
      for (int edge = 0; edge < edges[vertex].neighbors.size(); edge++) {
        int neighbor = edges[vertex].neighbors.get(edge);
        if (neighbor > vertex) {
          contracted.addEdge(clusters[vertex], clusters[neighbor], edges[vertex].weights.get(edge));
        }
      }
    }
    return contracted;
  }
}
