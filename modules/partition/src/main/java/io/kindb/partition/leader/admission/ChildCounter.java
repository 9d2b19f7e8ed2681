package io.kindb.partition.leader.admission;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.cascade.EntryPage;
import io.kindb.partition.protocol.CountTarget;
import io.kindb.partition.protocol.PartitionRequest.CountChildren;
import io.kindb.partition.protocol.PartitionResponse.ChildCount;
import io.kindb.partition.protocol.Step;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.WorkScheduler;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates one {@link CountChildren}. An entry counts as one step, or as more if it is long. */
final class ChildCounter {
  private final Leadership leadership;
  private final Schema schema;
  private final StorageReader storage;
  private final CountChildren request;
  private final List<CountTarget> nextTargets = new ArrayList<>(0);
  private int stepCount;

  /** In the unit of {@link WorkScheduler#MAX_TASK_COST}. */
  private int cost;

  private ChildCounter(
      Leadership leadership, Schema schema, StorageReader storage, CountChildren request) {
    this.leadership = leadership;
    this.schema = schema;
    this.storage = storage;
    this.request = request;
  }

  static Promise<ChildCount> countChildren(Leadership leadership, CountChildren request) {
    Schema schema = leadership.context.schemas().findLatestSchema();
    if (schema == null) {
      return Promise.of(new ChildCount(/* targetCount= */ 0, /* stepCount= */ 0, List.of()));
    }
    return leadership.storage.readWithoutBlocking(
        storage -> new ChildCounter(leadership, schema, storage, request).countTargets());
  }

  private ChildCount countTargets() {
    int targetCount = 0;
    while (targetCount < request.targets().size()
        && stepCount < request.limit()
        && cost < WorkScheduler.MAX_TASK_COST) {
      switch (request.targets().get(targetCount++)) {
        case CountTarget.Parent parent -> countParent(parent);
        case CountTarget.Range range -> countRange(range);
      }
    }
    return new ChildCount(targetCount, stepCount, nextTargets);
  }

  /** The children of a tombstone belong to a cascade that has been admitted. */
  private void countParent(CountTarget.Parent parent) {
    TableSchema table = schema.findTable(Keys.getRelationId(parent.key()));
    if (table == null || leadership.state.findHeapTombstone(parent.key()) != null) {
      return;
    }
    for (Edge edge : table.getChildEdges()) {
      boolean needsNoSteps =
          !edge.getDeleteBehavior().changesChildren()
              || (parent.isRoot()
                  && edge.isColocated()
                  && table.getKeySubtree().getTables().contains(edge.getChild()));
      byte[] prefix = needsNoSteps ? null : findChildrenPrefix(edge, parent.key());
      if (prefix != null) {
        countRange(new CountTarget.Range(prefix, prefix.length, edge.getForeignKey().id()));
      }
    }
  }

  private byte @Nullable [] findChildrenPrefix(Edge edge, byte[] rowKey) {
    if (edge.getForeignKey().referencesPrimaryKey()) {
      return Keys.replaceRelation(rowKey, edge.getForeignKey().reverseIndexId());
    }
    byte[] storedValue = storage.get(rowKey);
    cost++;
    if (storedValue == null) {
      return null;
    }
    cost += storedValue.length / Step.ROW_BYTES_PER_COST;
    return edge.computeChildrenPrefix(
        edge.getParent().getRowCodec().decodeRow(rowKey, storedValue).values());
  }

  private void countRange(CountTarget.Range range) {
    Edge edge = schema.findEdge(range.foreignKeyId());
    if (edge == null) {
      return;
    }
    if (!leadership.isLocal(range.key()) || stepCount >= request.limit()) {
      nextTargets.add(range);
      return;
    }
    byte[] endKey = Bytes.computePrefixEnd(Arrays.copyOf(range.key(), range.prefixLength()));
    EntryPage page = EntryPage.read(storage, range.key(), endKey, request.limit() - stepCount);
    cost++;
    for (byte[] entryKey : page.entryKeys()) {
      countEntry(edge, entryKey);
    }
    if (page.hasMore()) {
      byte[] startKey = Bytes.computeSuccessor(page.entryKeys().getLast());
      nextTargets.add(new CountTarget.Range(startKey, range.prefixLength(), range.foreignKeyId()));
    }
  }

  private void countEntry(Edge edge, byte[] entryKey) {
    stepCount += Math.ceilDiv(entryKey.length, Keys.MAX_SHORT_KEY_LENGTH);
    if (Step.mayCreateTombstone(edge)) {
      byte[] rowKey = Keys.getRowKey(entryKey, edge.getChild().getId());
      nextTargets.add(new CountTarget.Parent(rowKey, /* isRoot= */ false));
    } else if (request.listsLeafPartitions()) {
      // No table has the id 0, so this target only contacts the partition.
      byte[] key = Keys.createRelationPrefix(Keys.getRowPartitionId(entryKey), 0);
      nextTargets.add(new CountTarget.Parent(key, /* isRoot= */ false));
    }
  }
}
