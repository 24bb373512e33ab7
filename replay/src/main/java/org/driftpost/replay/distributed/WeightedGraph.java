package org.driftpost.replay.distributed;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;

/**
 * An undirected graph without loops or parallel edges. The edges of vertex v are those from {@code
 * edgeStarts[v]} to before {@code edgeStarts[v + 1]}. Immutable.
 */
final class WeightedGraph {
  final long[] vertexWeights;

  final int[] edgeStarts;
  final int[] neighbors;
  final long[] edgeWeights;

  /** Collects weights. Repeated edges add up. */
  static final class Builder {
    private final LongArrayList vertexWeights = new LongArrayList();

    private final IntArrayList endpoints = new IntArrayList();
    private final LongArrayList weights = new LongArrayList();

    Builder(int vertexCount) {
      vertexWeights.resize(vertexCount);
    }

    void addVertexWeight(int vertex, long weight) {
      vertexWeights.buffer[vertex] += weight;
    }

    long sumVertexWeights() {
      return vertexWeights.stream().sum();
    }

    void addEdge(int first, int second, long weight) {
      if (first != second) {
        endpoints.add(first, second);
        weights.add(weight);
      }
    }

    WeightedGraph build() {
      return new WeightedGraph(this);
    }
  }

  private WeightedGraph(Builder builder) {
    vertexWeights = builder.vertexWeights.toArray();

    int endpointCount = builder.endpoints.size();
    int[] endpoints = builder.endpoints.buffer;
    edgeStarts = new int[vertexWeights.length + 1];
    for (int index = 0; index < endpointCount; index++) {
      edgeStarts[endpoints[index] + 1]++;
    }
    Arrays.parallelPrefix(edgeStarts, Integer::sum);
    neighbors = new int[endpointCount];
    edgeWeights = new long[endpointCount];
    int[] nextEdges = edgeStarts.clone();
    for (int index = 0; index < endpointCount; index++) {
      int edge = nextEdges[endpoints[index]]++;
      neighbors[edge] = endpoints[index ^ 1];
      edgeWeights[edge] = builder.weights.get(index / 2);
    }
    mergeParallelEdges();
  }

  int getVertexCount() {
    return vertexWeights.length;
  }

  /** Returns the graph in which the vertices of each cluster are one vertex. */
  WeightedGraph contract(int[] clusterByVertex, int clusterCount) {
    Builder builder = new Builder(clusterCount);
    for (int vertex = 0; vertex < getVertexCount(); vertex++) {
      int cluster = clusterByVertex[vertex];
      builder.addVertexWeight(cluster, vertexWeights[vertex]);

      for (int edge = edgeStarts[vertex]; edge < edgeStarts[vertex + 1]; edge++) {
        if (neighbors[edge] > vertex) {
          builder.addEdge(cluster, clusterByVertex[neighbors[edge]], edgeWeights[edge]);
        }
      }
    }
    return builder.build();
  }

  private void mergeParallelEdges() {
    int[] edgeByNeighbor = new int[getVertexCount()];
    Arrays.fill(edgeByNeighbor, -1);
    int mergedCount = 0;
    for (int vertex = 0; vertex < getVertexCount(); vertex++) {
      int mergedStart = mergedCount;
      for (int edge = edgeStarts[vertex]; edge < edgeStarts[vertex + 1]; edge++) {
        int neighbor = neighbors[edge];
        if (edgeByNeighbor[neighbor] >= mergedStart) {
          edgeWeights[edgeByNeighbor[neighbor]] += edgeWeights[edge];
        } else {
          edgeByNeighbor[neighbor] = mergedCount;
          neighbors[mergedCount] = neighbor;
          edgeWeights[mergedCount++] = edgeWeights[edge];
        }
      }
      edgeStarts[vertex] = mergedStart;
    }
    edgeStarts[getVertexCount()] = mergedCount;
  }
}
