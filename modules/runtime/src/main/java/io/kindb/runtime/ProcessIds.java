package io.kindb.runtime;

/**
 * The layout of a session's process id: a prefix that names its node, above a session number. The
 * lower half of the prefixes are the ids of storage nodes, and gateways share the upper half.
 */
public final class ProcessIds {
  private static final int SESSION_BITS = 15;
  public static final int SESSION_NUMBER_COUNT = 1 << SESSION_BITS;
  private static final int FIRST_GATEWAY_PREFIX = 1 << 15;

  private ProcessIds() {}

  /** Returns 0 for a storage node whose id does not fit. */
  public static int computePrefix(int nodeId) {
    if (Network.isGatewayId(nodeId)) {
      return FIRST_GATEWAY_PREFIX + nodeId % FIRST_GATEWAY_PREFIX;
    }
    return nodeId < FIRST_GATEWAY_PREFIX ? nodeId : 0;
  }

  public static int createProcessId(int nodeId, int sessionNumber) {
    return computePrefix(nodeId) << SESSION_BITS | sessionNumber;
  }

  /** Returns whether the node {@code nodeId} can have a session with {@code processId}. */
  public static boolean belongsToNode(int processId, int nodeId) {
    return processId >> SESSION_BITS == computePrefix(nodeId);
  }
}
