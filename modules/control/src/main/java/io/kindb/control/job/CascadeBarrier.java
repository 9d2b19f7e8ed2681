package io.kindb.control.job;

import io.kindb.catalog.CascadeReach;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Schema;
import io.kindb.catalog.StreamProperties;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.plan.RolloutStep;
import io.kindb.runtime.Promise;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Makes one statement wait for the running cascades that can reach its tables before its versions
 * are published. A job that waited for them would delay all later DDL, and its versions might hold
 * other statements back meanwhile. Safety does not depend on this, because each rollout drains them
 * too (I14).
 */
final class CascadeBarrier {
  private final JobClient jobs;
  private final BooleanSupplier isCancelled;
  private int waitCount;

  CascadeBarrier(JobClient jobs, BooleanSupplier isCancelled) {
    this.jobs = jobs;
    this.isCancelled = isCancelled;
  }

  /**
   * Yields true if {@code steps} may start at once. Otherwise it has released the statement's turn,
   * if it held one, and has waited. After a few waits it yields true anyway, so that new cascades
   * cannot starve the statement.
   */
  Promise<Boolean> awaitCascadeBarrier(JobHeader header, Catalog base, List<RolloutStep> steps) {
    if (steps.isEmpty() || waitCount == jobs.maxCascadeWaitCount()) {
      return Promise.of(true);
    }
    var schema = new Schema(base, 1);
    Catalog target = computeTarget(base, steps);
    List<Integer> foreignKeyIds = listAffectedKeyIds(schema, target);
    if (foreignKeyIds.isEmpty()) {
      return Promise.of(true);
    }
    var request =
        new MetadataRequest.AwaitCascades(header.requestId(), header.statement(), foreignKeyIds);
    return isPending(request)
        .then(
            pending -> {
              if (!pending) {
                return Promise.of(true);
              }
              waitCount++;
              jobs.client().sendOnce(new MetadataRequest.ReleaseDdlLock(header.requestId()));
              return Promise.repeatWhile(
                      () ->
                          isCancelled.getAsBoolean()
                              ? Promise.failed(JobQueue.createCancellationError())
                              : isPending(request))
                  .map(_ -> false);
            })
        .then(
            isClear ->
                findDelayingTableIds(schema, target).isEmpty()
                    ? Promise.of(isClear)
                    : EndedCascades.awaitRemoval(jobs.gateway()).map(_ -> isClear));
  }

  private Promise<Boolean> isPending(MetadataRequest.AwaitCascades request) {
    return jobs.sendRequest(request).map(MetadataResponse.Pending.class::isInstance);
  }

  /**
   * Returns the foreign keys of {@code base} through which a cascade reaches what {@code steps}
   * change.
   */
  static List<Integer> listAffectedKeyIds(Catalog base, List<RolloutStep> steps) {
    return listAffectedKeyIds(new Schema(base, 1), computeTarget(base, steps));
  }

  private static List<Integer> listAffectedKeyIds(Schema base, Catalog target) {
    var reach = new CascadeReach(base, target, findDelayingTableIds(base, target));
    return base.getCatalog().foreignKeys().stream()
        .map(ForeignKey::id)
        .filter(reach::isAffected)
        .toList();
  }

  private static Catalog computeTarget(Catalog base, List<RolloutStep> steps) {
    Catalog target = base;
    for (RolloutStep step : steps) {
      target = step.delta().applyTo(target);
    }
    return target;
  }

  /**
   * Returns the descendants of the published tables that lose their name, key or rows. A stream
   * must send the deletes of those before that change, and after their children (L6).
   */
  private static Set<Integer> findDelayingTableIds(Schema base, Catalog target) {
    Map<Integer, Table> targetsById =
        target.tables().stream().collect(Collectors.toMap(Table::id, table -> table));
    var remaining = new ArrayDeque<TableSchema>();
    for (TableSchema table : base.getTables()) {
      Table changed = targetsById.get(table.getId());
      if (base.isPublished(table)
          && (changed == null || !StreamProperties.hasSameIdentity(table.getTable(), changed))) {
        remaining.add(table);
      }
    }
    var tableIds = new HashSet<Integer>();
    while (!remaining.isEmpty()) {
      for (Edge edge : remaining.remove().getChildEdges()) {
        if (tableIds.add(edge.getChild().getId())) {
          remaining.add(edge.getChild());
        }
      }
    }
    return tableIds;
  }
}
