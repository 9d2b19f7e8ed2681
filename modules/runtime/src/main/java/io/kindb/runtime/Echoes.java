package io.kindb.runtime;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.function.IntConsumer;

/**
 * One event loop's access to the {@link FollowedTerms} of other nodes, which travel in the frames
 * that the nodes exchange anyway. All loops of a node share the echoes. Not thread-safe. Needs
 * {@link ClusterFeature#ECHOES}.
 */
public interface Echoes {
  /**
   * The terms that the process {@code bootId} of a node followed at some instant after it had
   * received a frame of this process with the clock {@code timestamp}. Immutable.
   */
  record Echo(long bootId, long timestamp, long version, Int2LongMap termsByGroupId) {
    public static final Echo NONE = new Echo(0, 0, 0, Int2LongMaps.EMPTY_MAP);

    public long getTerm(int groupId) {
      return termsByGroupId.get(groupId);
    }
  }

  /** Returns the newest echo of {@code nodeId}, or {@link Echo#NONE}. */
  Echo getEcho(int nodeId);

  /** Returns whether an echo above {@code timestamp} has been requested, by any loop. */
  boolean isEchoRequested(int nodeId, long timestamp);

  /**
   * Requests an echo above every timestamp that this node has taken so far. That costs a frame in
   * each direction only if the link has no other one. The request or the echo may be lost.
   */
  void requestEcho(int nodeId);

  /** Returns the round-trip time of a request, or twice that if it needs a frame of its own. */
  long estimateCostNanos(int nodeId);

  /** Records that an echo of {@code nodeId} is late. Each frame to it then repeats the request. */
  void reportOverdue(int nodeId);

  /** Returns whether no echo of {@code nodeId} has arrived since {@link #reportOverdue}. */
  boolean isOverdue(int nodeId);

  /**
   * Calls the listener once, in a later task, when an echo of {@code nodeId} is above {@code
   * timestamp}. That call also ends this loop's other watches of the node.
   */
  void watchNode(int nodeId, long timestamp);

  /** {@code listener} gets the node id of {@link #watchNode}. */
  void setListener(IntConsumer listener);
}
