package io.kindb.control.image;

import io.kindb.runtime.Network;
import io.kindb.runtime.ProcessIds;
import io.kindb.runtime.Since;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The gateways of a cluster. They are no {@linkplain Member members}, so placement, backups and the
 * cluster's limits never see them. Its size does not depend on the number of past gateways.
 *
 * <p>Ids are assigned in a cycle of over seven million, and no two gateways share a {@link
 * ProcessIds} prefix.
 *
 * @param assignedIdCount the ids that have been assigned or skipped
 * @param descriptorsById is never modified
 */
@Since(7)
public record Gateways(long assignedIdCount, SortedMap<Integer, NodeDescriptor> descriptorsById) {
  public static final Gateways NONE = new Gateways(0, Collections.emptySortedMap());
  public static final int MAX_COUNT = 10_000;

  /** A {@link TransactionId} has 23 bits for its node. */
  static final int ID_COUNT = (1 << 23) - Network.FIRST_GATEWAY_ID;

  /** An absent id among this many next ones may belong to a gateway of a later revision. */
  private static final int LOOKAHEAD_ID_COUNT = 2 * MAX_COUNT;

  /** Returns the id of the gateway that {@code descriptor} describes, or {@code NO_NODE}. */
  public int findId(NodeDescriptor descriptor) {
    return descriptorsById.entrySet().stream()
        .filter(entry -> entry.getValue().storeId() == descriptor.storeId())
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(Network.NO_NODE);
  }

  /** Returns whether the gateway of {@code descriptor} has the id {@code nodeId}. */
  public boolean hasGateway(int nodeId, NodeDescriptor descriptor) {
    NodeDescriptor listed = descriptorsById.get(nodeId);
    return listed != null && listed.storeId() == descriptor.storeId();
  }

  /** Returns whether {@code nodeId} is that of a gateway that is known to have been removed. */
  public boolean isRemoved(int nodeId) {
    long position = (long) nodeId - Network.FIRST_GATEWAY_ID;
    return Network.isGatewayId(nodeId)
        && !descriptorsById.containsKey(nodeId)
        && position < assignedIdCount
        && Math.floorMod(position - assignedIdCount, ID_COUNT) >= LOOKAHEAD_ID_COUNT;
  }

  /** An admission also removes the gateway that had the address. */
  Gateways applyChange(ImageDelta.GatewayChange change) {
    var descriptors = new TreeMap<>(descriptorsById);
    change.removedIds().forEach(descriptors::remove);
    NodeDescriptor applicant = change.applicant();
    if (applicant == null || findId(applicant) != Network.NO_NODE) {
      return new Gateways(assignedIdCount, descriptors);
    }
    descriptors.values().removeIf(other -> other.address().equals(applicant.address()));
    if (descriptors.size() >= MAX_COUNT) {
      return new Gateways(assignedIdCount, descriptors);
    }
    var usedPrefixes = new BitSet();
    descriptors.keySet().forEach(nodeId -> usedPrefixes.set(ProcessIds.computePrefix(nodeId)));
    long position = assignedIdCount;
    while (usedPrefixes.get(ProcessIds.computePrefix(computeId(position)))) {
      position++;
    }
    descriptors.put(computeId(position), applicant);
    return new Gateways(position + 1, descriptors);
  }

  private static int computeId(long position) {
    return Network.FIRST_GATEWAY_ID + (int) (position % ID_COUNT);
  }
}
