package io.kindb.transaction;

import static io.kindb.transaction.Statements.insertRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.DataType;
import io.kindb.catalog.Keys;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.RowProjection;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitOutcome;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Committer;
import io.kindb.partition.leader.cascade.TombstoneHandle;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.HandlerException;
import io.kindb.runtime.Promise;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that make their leader throw, such as a read of a column that does not exist. */
class HandlerFailureTest extends IntegrityTestBase {
  private final List<RuntimeException> defects = new ArrayList<>();

  @BeforeEach
  void start() {
    startTracker();
  }

  @Test
  void exceptionOnALeaderFailsTheSimulation() {
    assertThatThrownBy(() -> await(sendDefectiveRead(11)))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("defect in the handler")
        .hasCauseInstanceOf(IndexOutOfBoundsException.class);

    // The error has interrupted a turn, so the final audit needs another cluster.
    startTracker();
  }

  @Test
  void requestIsNotRepeatedAndItsClientGetsAnInternalError() {
    cluster.simulation.setDefectListener((_, defect) -> defects.add(defect));

    assertThatThrownBy(() -> await(sendDefectiveRead(11)))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.INTERNAL_ERROR))
        .hasMessageContaining("IndexOutOfBounds");

    assertThat(defects).hasSize(1);
    assertThat(selectAll("projects")).hasSize(2);
  }

  @Test
  void exceptionInAContinuationIsReported() {
    cluster.simulation.setDefectListener((_, defect) -> defects.add(defect));
    otherClient.gate.holdRequests(PartitionRequest.Resolve.class::isInstance);
    otherClient.execute(insertRow("projects", 12, 1));
    assertThat(otherClient.gate.hasHeldRequests()).isTrue();

    PartitionRequest.ProjectRows read = createDefectiveRead(12);
    Promise<? extends PartitionResponse> response =
        client.gateway.router().send(getPartitionId(read), read);
    cluster.simulation.runFor(50);
    assertThat(response.isDone()).as("done before the prepared insert is resolved").isFalse();
    otherClient.gate.releaseRequests();

    assertThatThrownBy(() -> await(response)).isInstanceOf(HandlerException.class);
    assertThat(defects).singleElement().isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void exceptionInTheEvaluationOfACommitAbortsOnlyThatCommit() {
    cluster.simulation.setDefectListener((_, defect) -> defects.add(defect));
    Schema schema = client.gateway.getLatestSchema();
    var request = new CommitRequest(FenceTag.forTransaction(schema.getVersion()));
    byte[] key = schema.findTable("projects").getPrimaryKeyCodec().encodePrefix(new Object[] {12L});
    request.addCondition(new Condition.RowAbsent(key, LockMode.EXCLUSIVE));
    request.addWrite(new Write.DeleteRow(key));
    Committer committer = client.gateway.committer();

    CommitOutcome outcome = await(committer.commit(request, committer.createTransactionId()));

    assertThat(outcome).isEqualTo(new CommitOutcome.Aborted(AbortReason.INTERNAL_ERROR, null));
    assertThat(defects).isNotEmpty().hasOnlyElementsOfType(NullPointerException.class);
    client.execute(insertRow("projects", 12, 1));
    assertThat(selectAll("projects")).hasSize(3);
  }

  @Test
  void exceptionInAWriteHandlerReplacesOnlyThatLeadership() {
    cluster.simulation.setDefectListener((_, defect) -> defects.add(defect));
    otherClient.gate.holdRequests(PartitionRequest.Resolve.class::isInstance);
    otherClient.execute(insertRow("projects", 12, 1));
    int partitionId = getPartitionId(createDefectiveRead(12));

    Promise<? extends PartitionResponse> response =
        client.gateway.router().send(partitionId, createDefectiveWrite());

    assertThatThrownBy(() -> await(response)).isInstanceOf(HandlerException.class);
    assertThat(defects).hasSize(1);
    otherClient.gate.releaseRequests();
    assertThat(selectAll("projects")).as("with the insert that was prepared").hasSize(3);
    client.execute(insertRow("projects", 13, 1));
    assertThat(selectAll("projects")).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"takeFirstPages", "computePriority", "addRowCount", "finishTombstone"})
  void cascadeCompletesAfterAnExceptionInItsDriver(String methodName) {
    cluster.simulation.setDefectListener((_, defect) -> defects.add(defect));
    cluster.handleDecorator = handle -> failOnce(handle, methodName);

    client.execute(Statements.deleteRow("workspaces", 1));

    assertThat(defects).isNotEmpty().hasOnlyElementsOfType(IllegalStateException.class);
    assertThat(selectAll("projects")).hasSize(1);
    assertThat(selectAll("tasks")).isEmpty();
  }

  /** Returns a handle whose method {@code methodName} throws until a defect has been reported. */
  private TombstoneHandle failOnce(TombstoneHandle handle, String methodName) {
    return (TombstoneHandle)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {TombstoneHandle.class},
            (_, method, arguments) -> {
              if (defects.isEmpty() && method.getName().equals(methodName)) {
                throw new IllegalStateException("planted in " + methodName);
              }
              return method.invoke(handle, arguments);
            });
  }

  private Promise<? extends PartitionResponse> sendDefectiveRead(long projectId) {
    PartitionRequest.ProjectRows read = createDefectiveRead(projectId);
    return client.gateway.router().sendOrRefuse(getPartitionId(read), read);
  }

  /** An increment of 0 causes a division by zero, after the leader has activated the sequence. */
  private PartitionRequest<?> createDefectiveWrite() {
    return new PartitionRequest.AllocateSequenceValues(
        new Sequence(9_999, "defective", DataType.BIGINT, 1, 0, 1, 100, 1, 0, NamespaceKey.DEFAULT),
        client.gateway.getLatestSchema().getVersion(),
        1,
        /* fenced= */ false);
  }

  private PartitionRequest.ProjectRows createDefectiveRead(long projectId) {
    Schema schema = client.gateway.getLatestSchema();
    TableSchema table = schema.findTable("projects");
    byte[] key = table.getPrimaryKeyCodec().encodePrefix(new Object[] {projectId});
    var scan =
        new PartitionRequest.ScanRows(
            FenceTag.forTransaction(schema.getVersion()),
            ReadTime.LATEST,
            key,
            Bytes.computePrefixEnd(key),
            false,
            1);
    return new PartitionRequest.ProjectRows(
        scan, new RowProjection(table.getTable().columns(), new int[] {99}, List.of()));
  }

  private static int getPartitionId(PartitionRequest.ProjectRows read) {
    return Keys.getPartitionId(read.scan().startKey());
  }
}
