package io.kindb.transaction;

import static io.kindb.transaction.Statements.insertRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.kindb.catalog.Index;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitOutcome;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Committer;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.transaction.audit.AuditReport;
import io.kindb.transaction.audit.AuditWorker;
import io.kindb.transaction.audit.Auditor;
import io.kindb.transaction.audit.ClusterAuditor;
import io.kindb.transaction.audit.Finding;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Defects are planted by commits that bypass the constraint checks. */
class AuditorTest {
  final TestCluster cluster =
      new TestCluster(
          CatalogBuilder.createTracker().addIndex("workspaces", "counter", Index.Kind.UNIQUE));
  final TestClient client = cluster.addClient();

  @BeforeEach
  void loadRows() {
    client.execute(insertRow("workspaces", 1, 5));
    client.execute(insertRow("projects", 11, 1));
    client.execute(insertRow("tasks", 111, 11));
  }

  @Test
  void runningCascadeIsNoDefect() {
    cluster.cascadeGate.holdRequests(PartitionRequest.ApplySteps.class::isInstance);
    client.cascadeWaitMillis = 0;
    client.execute(Statements.deleteRow("workspaces", 1));
    assertThat(client.audit())
        .isEqualTo(new AuditReport(2, 2, TestCluster.PARTITION_COUNT, 0, List.of(), 0));
  }

  @Test
  void findsOrphan() {
    plantRow("projects", true, 12, 9);
    assertThat(client.audit().findings())
        .containsExactly(
            new Finding(
                Finding.Kind.ORPHAN,
                "projects",
                "projects_workspace_id_fkey",
                "(id)=(12)",
                "Key (workspace_id)=(9) is not present in table \"workspaces\"."));
  }

  @Test
  void findsMissingEntryAndDuplicateKey() {
    plantRow("projects", false, 12, 1);
    plantRow("workspaces", true, 2, 5);
    assertThat(client.audit().findings())
        .extracting(Finding::kind, Finding::key)
        .containsExactly(
            tuple(Finding.Kind.DUPLICATE_KEY, "(id)=(2)"),
            tuple(Finding.Kind.MISSING_INDEX_ENTRY, "(id)=(12)"));
  }

  @Test
  void staleEntryIsNoDefectAndHidesNone() {
    TableSchema table = cluster.getSchema().findTable("projects");
    Row earlierRow = table.createRow(Statements.toValues(12, 1), 2);
    var request = new CommitRequest(FenceTag.forTransaction(1));
    addEntries(request, table, earlierRow);
    commitRequest(request);
    assertThat(client.audit().findings()).isEmpty();

    plantRow("projects", false, 12, 1);
    assertThat(client.audit().findings())
        .extracting(Finding::kind, Finding::key)
        .containsExactly(tuple(Finding.Kind.MISSING_INDEX_ENTRY, "(id)=(12)"));
  }

  @Test
  void onlyMismatchedPartitionsGetSecondPass() {
    var secondPassIds = new TreeSet<Integer>();
    cluster.simulation.setCallObserver(
        (_, _, request, _) -> {
          if (request instanceof AuditWorker.Slice slice && slice.mismatches() != null) {
            secondPassIds.addAll(slice.partitionIds());
          }
        });
    var auditor = new ClusterAuditor(client.gateway);
    cluster.simulation.await(auditor.audit(() -> {}, _ -> {}));
    assertThat(secondPassIds).isEmpty();

    plantRow("projects", false, 12, 1);
    cluster.simulation.await(auditor.audit(() -> {}, _ -> {}));
    assertThat(secondPassIds).hasSize(1);
  }

  @Test
  void slicesFindWhatOneAuditorFindsEvenIfTheirNodeFails() {
    for (int id = 12; id < 40; id++) {
      plantRow("projects", id % 2 == 0, id, id % 3);
    }
    plantRow("workspaces", true, 7, 5);
    AuditReport expected = client.audit();
    AuditWorker.serveSlices(
        client.gateway.loop(), new Auditor(client.gateway, TestClient.EVALUATOR));
    var auditor = new ClusterAuditor(client.gateway);

    assertThat(cluster.simulation.await(auditor.audit(() -> {}, _ -> {})))
        .usingRecursiveComparison()
        .ignoringCollectionOrder()
        .isEqualTo(expected);

    cluster.getNode(3).crash();
    assertThat(cluster.simulation.await(auditor.audit(() -> {}, _ -> {})).findings())
        .containsExactlyInAnyOrderElementsOf(expected.findings())
        .hasSizeGreaterThan(20);
  }

  @Test
  void findsDivergedReplicaWhileAnotherNodeIsDown() {
    var process = cluster.getNode(2).getProcess();
    process
        .getStorage()
        .getSession(process.getEventLoop(0))
        .put(Keys.createRelationPrefix(3, 5), new byte[1]);
    cluster.getNode(3).crash();
    AuditReport report = client.audit();
    assertThat(report.findings())
        .extracting(Finding::kind)
        .containsExactly(Finding.Kind.REPLICA_DIVERGENCE);
    assertThat(report.uncheckedReplicaCount()).isEqualTo(TestCluster.PARTITION_COUNT);
  }

  @Test
  void repeatedChecksumRequestIsNoDivergence() {
    int[] requestCount = {0};
    client.gate.holdEnvelopes(
        envelope ->
            envelope.partitionId() == 1
                && envelope.request() instanceof PartitionRequest.GetChecksum
                && ++requestCount[0] == 3);
    Promise<AuditReport> report = client.startAudit();
    cluster.simulation.runUntil(client.gate::hasHeldRequests);
    cluster.simulation.runFor(500);

    TestClient writer = cluster.addClient();
    for (int id = 2; id < 40; id++) {
      writer.execute(insertRow("workspaces", id, 100 + id));
    }
    PartitionRequest.Envelope original =
        client.gate.findRequest(PartitionRequest.ComputeChecksum.class);
    assertThat(original.partitionId()).isEqualTo(1);
    cluster.simulation.await(writer.gateway.router().send(1, original.request()));
    cluster.simulation.runFor(500);
    client.gate.releaseRequests();

    assertThat(cluster.simulation.await(report).findings()).isEmpty();
    assertThat(report.getValue().uncheckedReplicaCount()).isZero();
  }

  void plantRow(String tableName, boolean withEntries, Integer... values) {
    TableSchema table = cluster.getSchema().findTable(tableName);
    Row row = table.createRow(Statements.toValues(values), 1);
    var request = new CommitRequest(FenceTag.forTransaction(1));
    request.addCondition(new Condition.RowAbsent(row.key(), LockMode.EXCLUSIVE));
    request.addWrite(new Write.PutRow(row.key(), table.getRowCodec().encodePayload(row)));
    if (withEntries) {
      addEntries(request, table, row);
    }
    commitRequest(request);
  }

  static void addEntries(CommitRequest request, TableSchema table, Row row) {
    table
        .getIndexes()
        .forEach(index -> request.addWrite(new Write.PutEntry(index.computeEntryKey(row))));
  }

  void commitRequest(CommitRequest request) {
    Committer committer = client.gateway.committer();
    assertThat(cluster.simulation.await(committer.commit(request, committer.createTransactionId())))
        .isInstanceOf(CommitOutcome.Committed.class);
  }
}
