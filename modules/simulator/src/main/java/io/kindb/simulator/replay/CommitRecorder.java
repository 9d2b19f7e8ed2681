package io.kindb.simulator.replay;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.WorkClass;
import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Learns a transaction's row writes from its prepare requests, and its outcome from the effects
 * that replicas apply. A crash can lose every response, but not the effect.
 */
final class CommitRecorder {
  /**
   * @param sentNanos precedes every effect of the commit
   * @param appliedNanos a read that starts later must see the commit
   */
  record Commit(
      Schema schema,
      List<Write> writes,
      long timestamp,
      long sentNanos,
      long appliedNanos,
      WorkClass workClass) {}

  private record Attempt(
      Schema schema,
      long sentNanos,
      WorkClass workClass,
      Map<Integer, List<Write>> writesByPartitionId) {}

  private record Outcome(long timestamp, long appliedNanos) {}

  private final SimulatedCluster cluster;
  private final Map<TransactionId, Attempt> attemptsById = new LinkedHashMap<>();
  private final Map<TransactionId, Outcome> outcomesById = new LinkedHashMap<>();

  CommitRecorder(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getSimulation().addCallObserver((_, _, request, _) -> recordRequest(request));
    cluster.addEffectListener(this::recordEffect);
  }

  List<Commit> listCommitsInOrder() {
    var commits = new ArrayList<Commit>();
    attemptsById.forEach(
        (id, attempt) -> {
          Outcome outcome = outcomesById.get(id);
          if (outcome != null) {
            List<Write> writes =
                attempt.writesByPartitionId.values().stream().flatMap(List::stream).toList();
            commits.add(
                new Commit(
                    attempt.schema,
                    writes,
                    outcome.timestamp,
                    attempt.sentNanos,
                    outcome.appliedNanos,
                    attempt.workClass));
          }
        });
    commits.sort(Comparator.comparingLong(Commit::timestamp));
    return commits;
  }

  /** The replay performs the cascades itself, so it ignores the transactions of their steps. */
  private void recordRequest(Object request) {
    if (request instanceof PartitionRequest.Envelope envelope
        && envelope.request() instanceof PartitionRequest.Prepare prepare
        && !prepare.tag().cascadeStep()) {
      recordPrepare(envelope.partitionId(), prepare, envelope.workClass());
    }
  }

  /** A partition refuses a catalog version that no node holds. */
  private void recordPrepare(
      int partitionId, PartitionRequest.Prepare prepare, WorkClass workClass) {
    Schema schema = cluster.findSchema(prepare.tag().version());
    if (schema == null) {
      return;
    }
    List<Write> writes =
        prepare.writes().stream().filter(write -> isReplayed(schema, write)).toList();
    if (!writes.isEmpty()) {
      attemptsById
          .computeIfAbsent(
              prepare.id(), _ -> new Attempt(schema, getNowNanos(), workClass, new TreeMap<>()))
          .writesByPartitionId
          .put(partitionId, writes);
    }
  }

  private static boolean isReplayed(Schema schema, Write write) {
    TableSchema table = schema.findTable(Keys.getRelationId(write.key()));
    return table != null && ReplayedRow.isReplayed(table);
  }

  private void recordEffect(Effect effect) {
    if (effect instanceof Effect.Commit commit) {
      outcomesById.putIfAbsent(commit.id(), new Outcome(commit.timestamp(), getNowNanos()));
    } else if (effect instanceof Effect.Resolve resolve
        && resolve.commitTimestamp() != PartitionRequest.Resolve.ABORT) {
      outcomesById.putIfAbsent(resolve.id(), new Outcome(resolve.commitTimestamp(), getNowNanos()));
    }
  }

  private long getNowNanos() {
    return cluster.getSimulation().getNowNanos();
  }
}
