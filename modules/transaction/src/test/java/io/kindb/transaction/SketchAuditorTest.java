package io.kindb.transaction;

import static io.kindb.transaction.Statements.insertRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.transaction.audit.AuditReport;
import io.kindb.transaction.audit.AuditWorker;
import io.kindb.transaction.audit.ClusterAuditor;
import io.kindb.transaction.audit.Finding;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats {@link AuditorTest} in a cluster version whose slices share a snapshot and a sketch. */
class SketchAuditorTest extends AuditorTest {
  private final List<AuditWorker.Slice> secondPassSlices = new ArrayList<>();
  private final Set<Long> pinIds = new HashSet<>();

  @BeforeEach
  void activateLatestVersion() {
    cluster.simulation.setCallObserver(
        (_, _, request, _) -> {
          if (request instanceof AuditWorker.Slice slice && slice.mismatches() != null) {
            secondPassSlices.add(slice);
          } else if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.Pin pin) {
            pinIds.add(pin.pinId());
          }
        });
  }

  @Test
  void staleEntriesNeedNoSecondPass() {
    plantStaleEntries(1_000);

    assertThat(cluster.simulation.await(startClusterAudit()).findings()).isEmpty();
    assertThat(secondPassSlices).isEmpty();
  }

  /** The sketch of this cluster holds about 2,500 entries. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 5_000})
  void findsDefectsAmongStaleEntries(int staleEntryCount) {
    plantStaleEntries(staleEntryCount);
    plantRow("projects", false, 12, 1);
    plantRow("projects", true, 13, 9);

    AuditReport report = cluster.simulation.await(startClusterAudit());

    assertThat(report.findings())
        .extracting(Finding::kind)
        .containsExactlyInAnyOrder(Finding.Kind.MISSING_INDEX_ENTRY, Finding.Kind.ORPHAN);
    assertThat(report.rowCount()).isEqualTo(5);
    assertThat(secondPassSlices.getFirst().mismatches().missingHashes())
        .hasSize(staleEntryCount == 1_000 ? 2 : 0);
  }

  @Test
  void concurrentWritesNeedNoSecondPass() {
    TestClient writer = cluster.addClient();
    Promise<AuditReport> report = startClusterAudit();
    for (int id = 100; !report.isDone(); id++) {
      writer.execute(insertRow("projects", id, 1));
    }

    assertThat(report.getValue().findings()).isEmpty();
    assertThat(secondPassSlices).isEmpty();
    assertThat(pinIds).hasSize(1);
  }

  private Promise<AuditReport> startClusterAudit() {
    return new ClusterAuditor(client.gateway).audit(() -> {}, _ -> {});
  }

  private void plantStaleEntries(int entryCount) {
    TableSchema table = cluster.getSchema().findTable("projects");
    var request = new CommitRequest(FenceTag.forTransaction(1));
    for (int id = 12; id < 12 + entryCount; id++) {
      addEntries(request, table, table.createRow(Statements.toValues(id, 1), 2));
    }
    commitRequest(request);
  }
}
