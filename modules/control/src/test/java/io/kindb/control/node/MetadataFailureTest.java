package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.image.ImageStore;
import io.kindb.control.metadata.ImageFetcher;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.replication.Replica;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataFailureTest {
  @Test
  @SuppressWarnings("NullAway") // A local call is not encoded, so the null reaches the handler.
  void exceptionInAHandlerFailsOneRequestWithoutARetry() {
    TestCluster cluster = TestCluster.createInitialized(1, 3, 4);
    cluster.simulation.runFor(5_000);
    List<RuntimeException> defects = new ArrayList<>();
    cluster.simulation.setDefectListener((_, defect) -> defects.add(defect));
    NodeRuntime runtime = cluster.findLeader(Replica.METADATA_GROUP_ID).machine.getProcess();
    var fetcher = new ImageFetcher(runtime, new ImageStore(runtime, new SchemaRegistry()));
    var client = new MetadataClient(runtime.getEventLoop(0), fetcher);
    cluster.await(client.send(new MetadataRequest.ListJobs()));

    Promise<MetadataResponse> response =
        client.sendForStatement(
            new MetadataRequest.ReleaseDdlLock(null), SqlState.SERIALIZATION_FAILURE);

    SqlException error = cluster.awaitError(response);
    assertThat(error.getSqlState()).isEqualTo(SqlState.INTERNAL_ERROR);
    cluster.simulation.runFor(10_000);
    assertThat(defects).singleElement().isInstanceOf(NullPointerException.class);
    cluster.createParentsAndChildren(2, 4);
    cluster.assertConsistent();
  }
}
