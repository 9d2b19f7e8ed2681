package io.kindb.kvclient;

import io.kindb.catalog.Keys;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.OutcomeBatch;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Promise;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A gateway, and nodes 1 to 4 that answer as the test says. Only 1 to 3 are in the placement. */
final class ScriptedCluster implements ClusterView {
  /** A request other than a ping that a node has received. */
  record Received(int nodeId, int partitionId, PartitionRequest<?> request) {}

  final Simulation simulation = new Simulation(1);
  final List<Received> received = new ArrayList<>();
  final Gateway gateway;
  int leaderNodeId = 1;
  long pingDelayMillis;
  int pingCount;
  boolean hasReadLeases;
  Function<Received, Promise<PartitionResponse>> leaderScript =
      _ -> Promise.of(PartitionResponse.DONE);

  ScriptedCluster() {
    SimulatedProcess gatewayProcess = startProcess(9);
    for (int index = 1; index <= 4; index++) {
      int nodeId = index;
      SimulatedProcess process = startProcess(nodeId);
      gatewayProcess.getNetwork().setPeerAddress(nodeId, process.getNode().getAddress());
      process
          .getEventLoop(0)
          .getMessenger()
          .serve(PartitionRequest.SERVICE, (_, envelope) -> answer(nodeId, envelope));
      Messenger messenger = process.getEventLoop(0).getMessenger();
      messenger.subscribe(
          OutcomeBatch.TOPIC,
          (sourceNodeId, shard, batch) ->
              Promise.all(
                      batch.envelopes().stream().map(envelope -> answer(nodeId, envelope)).toList())
                  .onValue(
                      _ ->
                          messenger.send(
                              OutcomeBatch.Receipt.TOPIC,
                              sourceNodeId,
                              shard,
                              new OutcomeBatch.Receipt(new long[] {batch.number()}))));
    }
    gateway = Gateway.create(gatewayProcess.getEventLoop(0), gatewayProcess, this);
  }

  SimulatedNode getNode(int nodeId) {
    return simulation.getNodes().get(nodeId);
  }

  @Override
  public int[] getReplicaNodeIds(int partitionId) {
    return new int[] {1, 2, 3};
  }

  @Override
  public SchemaRegistry getSchemas() {
    return new SchemaRegistry();
  }

  @Override
  public void requestRefresh() {}

  @Override
  public boolean hasReadLeases() {
    return hasReadLeases;
  }

  static CommitRequest createCommit(int... partitionIds) {
    var request = new CommitRequest(FenceTag.forTransaction(1));
    for (int partitionId : partitionIds) {
      request.addCondition(
          new Condition.RowAbsent(Keys.createRelationPrefix(partitionId, 1), LockMode.EXCLUSIVE));
    }
    return request;
  }

  private SimulatedProcess startProcess(int nodeId) {
    SimulatedProcess process = simulation.addNode(1).start();
    process.getNetwork().setIdentity(1, nodeId);
    return process;
  }

  private Promise<PartitionResponse> answer(int nodeId, PartitionRequest.Envelope envelope) {
    var request = new Received(nodeId, envelope.partitionId(), envelope.request());
    boolean ping = request.request().equals(PartitionRoute.PING);
    if (ping) {
      pingCount++;
    } else {
      received.add(request);
    }
    if (nodeId != leaderNodeId) {
      return Promise.of(new PartitionResponse.NotLeader(leaderNodeId));
    }
    return ping
        ? getNode(nodeId)
            .getProcess()
            .getEventLoop(0)
            .sleep(pingDelayMillis)
            .map(_ -> PartitionResponse.DONE)
        : leaderScript.apply(request);
  }
}
