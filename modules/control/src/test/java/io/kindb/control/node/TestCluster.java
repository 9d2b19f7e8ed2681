package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.CatalogEditor;
import io.kindb.control.NodeStatus;
import io.kindb.control.PartitionStatus;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.audit.Auditor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Simulated nodes, each of which has the first node as its join address, and an operator's machine.
 */
final class TestCluster {
  final Simulation simulation;
  final List<TestNode> nodes = new ArrayList<>();
  private final SimulatedProcess operator;

  /** Starts the nodes without forming a cluster. */
  TestCluster(long seed, int nodeCount) {
    simulation = new Simulation(seed);
    operator = simulation.addNode(1).start();
    IntStream.range(0, nodeCount).forEach(_ -> addNode());
  }

  static TestCluster createInitialized(long seed, int nodeCount, int partitionCount) {
    return createInZones(seed, Collections.nCopies(nodeCount, ""), partitionCount);
  }

  /** Forms a cluster with one node for each element of {@code zones}. */
  static TestCluster createInZones(long seed, List<String> zones, int partitionCount) {
    int nodeCount = zones.size();
    var cluster = new TestCluster(seed, 0);
    zones.forEach(cluster::addNode);
    assertThat(cluster.administer(new AdminRequest.Initialize(partitionCount, 3, nodeCount)))
        .isEqualTo(new AdminResponse.Initialized(nodeCount));
    cluster.waitUntilReady();
    return cluster;
  }

  TestNode addNode() {
    return addNode("");
  }

  TestNode addNode(String zone) {
    nodes.add(startNode(simulation.addNode(2), zone));
    return nodes.getLast();
  }

  TestNode restartNode(TestNode node) {
    return restartNode(node, List.of(nodes.getFirst().machine.getAddress()));
  }

  TestNode restartNode(TestNode node, List<NodeAddress> joinAddresses) {
    var restarted = new TestNode(node.machine, joinAddresses, node.zone);
    nodes.set(nodes.indexOf(node), restarted);
    return restarted;
  }

  void waitUntilReady() {
    simulation.runUntil(
        () -> nodes.stream().allMatch(node -> node.ready.isDone() || !node.process.isRunning()));
  }

  List<TestNode> listServingNodes() {
    return nodes.stream().filter(TestNode::isServing).toList();
  }

  TestNode selectServingNode() {
    List<TestNode> serving = listServingNodes();
    return serving.get(simulation.getRandom().nextInt(serving.size()));
  }

  TestNode findLeader(int groupId) {
    simulation.runUntil(() -> nodes.stream().filter(node -> node.isLeader(groupId)).count() == 1);
    return nodes.stream().filter(node -> node.isLeader(groupId)).findFirst().orElseThrow();
  }

  List<PartitionStatus> listPartitions() {
    TestNode node = nodes.getFirst();
    return await(node.control.getInspector(node.gateway.loop()).listPartitions());
  }

  <T> T await(Promise<T> promise) {
    return simulation.await(promise);
  }

  /** Returns the error of {@code promise}, which must fail. */
  SqlException awaitError(Promise<?> promise) {
    return assertThrows(SqlException.class, () -> await(promise));
  }

  Promise<AdminResponse> sendAdminRequest(TestNode node, AdminRequest request) {
    return operator
        .getEventLoop(0)
        .getMessenger()
        .callAddress(
            AdminRequest.SERVICE, node.machine.getAddress(), request, AdminRequest.TIMEOUT_MILLIS)
        .recover(failure -> Promise.of(new AdminResponse.Retry(failure.getMessage())));
  }

  /** Sends {@code request} to running nodes until one gives an answer other than {@code Retry}. */
  AdminResponse administer(AdminRequest request) {
    return administerUntil(request, response -> !(response instanceof AdminResponse.Retry));
  }

  AdminResponse administerUntil(AdminRequest request, Predicate<AdminResponse> condition) {
    AdminResponse response = null;
    for (int attempt = 0; attempt < 600; attempt++) {
      List<TestNode> running =
          nodes.stream()
              .filter(node -> node.process.isRunning() && !node.control.getRemoval().isDone())
              .toList();
      response = await(sendAdminRequest(running.get(attempt % running.size()), request));
      if (condition.test(response)) {
        return response;
      }
      simulation.runFor(500);
    }
    throw new AssertionError(
        "seed=%d: the last response to %s was %s"
            .formatted(simulation.getSeed(), request, response));
  }

  /**
   * Waits until {@code nodeCount} live nodes hold all replicas and leaders, evenly, and no others
   * remain.
   */
  AdminResponse.Status waitUntilBalanced(int nodeCount) {
    return (AdminResponse.Status)
        administerUntil(
            new AdminRequest.GetStatus(),
            response ->
                response instanceof AdminResponse.Status status && isBalanced(status, nodeCount));
  }

  void changeSchema(UnaryOperator<CatalogEditor> edit) {
    await(selectServingNode().changeSchema(edit));
  }

  /**
   * Creates parents {@code p(id)} and children {@code t(id, a, b)} with {@code a = id %
   * parentCount} and {@code b = id}.
   */
  void createParentsAndChildren(int parentCount, int childCount) {
    changeSchema(editor -> editor.createTable("p", "id").createTable("t", "id", "a", "b"));
    await(
        selectServingNode()
            .insertRows(
                "p", LongStream.range(0, parentCount).mapToObj(id -> new Long[] {id}).toList()));
    await(
        selectServingNode()
            .insertRows(
                "t",
                LongStream.range(0, childCount)
                    .mapToObj(id -> new Long[] {id, id % parentCount, id})
                    .toList()));
  }

  List<Row> readRows(String tableName) {
    return await(selectServingNode().readRows(tableName));
  }

  /** Returns the keys of a table or index, from the storage of each partition's leader. */
  List<byte[]> listStoredKeys(int relationId) {
    IntStream.rangeClosed(1, getSchema().getPartitionCount()).forEach(this::findLeader);
    return nodes.stream()
        .flatMap(node -> node.listLedKeys(relationId).stream())
        .sorted(Bytes.ORDER)
        .toList();
  }

  /** Returns the least key of {@code p} whose partition id satisfies {@code condition}. */
  long findKey(IntPredicate condition) {
    KeyCodec keyCodec = getSchema().findTable("p").getPrimaryKeyCodec();
    return LongStream.range(0, 100)
        .filter(
            key -> condition.test(Keys.getPartitionId(keyCodec.encodePrefix(new Object[] {key}))))
        .findFirst()
        .orElseThrow();
  }

  Schema getSchema() {
    return listServingNodes().stream()
        .map(node -> node.schemas.findLatestSchema())
        .max(Comparator.comparingLong(Schema::getVersion))
        .orElseThrow();
  }

  /**
   * Lets cascades finish, then requires a clean audit and exactly the entries that the rows imply.
   */
  void assertConsistent() {
    simulation.runFor(15_000);
    assertThat(
            await(
                    new Auditor(selectServingNode().gateway, TestNode.EVALUATOR)
                        .audit(new Cancellation()))
                .findings())
        .isEmpty();
    for (TableSchema table : getSchema().getTables()) {
      List<Row> rows = readRows(table.getTable().name());
      for (IndexSchema index : table.getIndexes()) {
        List<String> expectedKeys =
            rows.stream()
                .map(index::computeEntryKey)
                .filter(Objects::nonNull)
                .map(Bytes::formatHex)
                .sorted()
                .toList();
        assertThat(listStoredKeys(index.getIndex().id()).stream().map(Bytes::formatHex).toList())
            .isEqualTo(expectedKeys);
      }
    }
  }

  private TestNode startNode(SimulatedNode machine, String zone) {
    return new TestNode(
        machine,
        nodes.isEmpty() ? List.of() : List.of(nodes.getFirst().machine.getAddress()),
        zone);
  }

  private static boolean isBalanced(AdminResponse.Status status, int nodeCount) {
    List<NodeStatus> live =
        status.nodes().stream().filter(node -> node.state().equals("live")).toList();
    var replicaCounts = live.stream().mapToInt(NodeStatus::replicaCount).summaryStatistics();
    var leaderCounts = live.stream().mapToInt(NodeStatus::leaderCount).summaryStatistics();
    return status.pendingMoveCount() == 0
        && live.size() == nodeCount
        && replicaCounts.getSum() == (long) Math.min(3, nodeCount) * status.partitionCount()
        && replicaCounts.getMin() > 0
        && leaderCounts.getSum() == status.partitionCount()
        && leaderCounts.getMax() - leaderCounts.getMin() <= 1;
  }
}
