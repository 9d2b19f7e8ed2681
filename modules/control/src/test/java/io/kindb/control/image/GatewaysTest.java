package io.kindb.control.image;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.ProcessIds;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatewaysTest {
  private static final NodeDescriptor RESIDENT = createDescriptor(-1, "resident");

  @Test
  void processIdsStayUniqueAndTheImageSmallAfterManyStarts() {
    Gateways gateways = admitGateway(Gateways.NONE, RESIDENT);
    int residentPrefix = ProcessIds.computePrefix(gateways.findId(RESIDENT));
    int previousId = gateways.findId(RESIDENT);
    for (int start = 0; start < 200_000; start++) {
      NodeDescriptor applicant = createDescriptor(start, "restarted");
      gateways = admitGateway(gateways, applicant);
      int nodeId = gateways.findId(applicant);
      int prefix = ProcessIds.computePrefix(nodeId);
      if (nodeId <= previousId
          || prefix == residentPrefix
          || ProcessIds.createProcessId(nodeId, 1) <= 0
          || gateways.isRemoved(previousId) != (start > 0)) {
        throw new AssertionError(
            "start=%d got nodeId=%d after previousId=%d".formatted(start, nodeId, previousId));
      }
      previousId = nodeId;
    }
    assertThat(gateways.descriptorsById()).hasSize(2);
  }

  @Test
  void idsWrapAroundAndSkipThoseInUse() {
    Gateways gateways =
        new Gateways(
            Gateways.ID_COUNT - 2, admitGateway(Gateways.NONE, RESIDENT).descriptorsById());
    var nodeIds = new ArrayList<Integer>();
    for (int start = 0; start < 3; start++) {
      NodeDescriptor applicant = createDescriptor(start, "restarted");
      gateways = admitGateway(gateways, applicant);
      nodeIds.add(gateways.findId(applicant));
    }

    int lastId = (1 << 23) - 1;
    assertThat(nodeIds).containsExactly(lastId - 1, lastId, Network.FIRST_GATEWAY_ID + 1);
    assertThat(TransactionId.create(1, lastId, 255).getNodeId()).isEqualTo(lastId);
    assertThat(gateways.isRemoved(lastId)).isTrue();
    assertThat(gateways.isRemoved(Network.FIRST_GATEWAY_ID)).isFalse();
    assertThat(gateways.isRemoved(Network.FIRST_GATEWAY_ID + 2)).as("the next id").isFalse();
  }

  @Test
  void repeatedAdmissionChangesNothing() {
    Gateways gateways = admitGateway(Gateways.NONE, RESIDENT);
    assertThat(admitGateway(gateways, RESIDENT)).isEqualTo(gateways);
    assertThat(gateways.isRemoved(Network.FIRST_GATEWAY_ID + 1)).as("the next id").isFalse();
  }

  private static Gateways admitGateway(Gateways gateways, NodeDescriptor applicant) {
    return gateways.applyChange(new ImageDelta.GatewayChange(List.of(), applicant));
  }

  private static NodeDescriptor createDescriptor(long storeId, String host) {
    return new NodeDescriptor(
        storeId, new NodeAddress(host, 5433), "", 1, ClusterVersion.LATEST, 0, true);
  }
}
