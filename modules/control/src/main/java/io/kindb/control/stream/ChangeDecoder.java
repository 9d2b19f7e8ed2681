package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Schema;
import io.kindb.catalog.StreamProperties;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.job.CommitDecision;
import io.kindb.control.stream.ChangeReplayer.ReplayedChange;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.control.stream.ReferenceOrder.ChangedKeys;
import io.kindb.partition.protocol.CommittedChange;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.transaction.constraint.Edges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives logged transactions the tables and publications of their catalog version. It takes them in
 * commit order.
 */
final class ChangeDecoder {
  private final SlotHold hold;
  private final int databaseId;
  private final List<String> publicationNames;
  private final Catalog latestCatalog;
  private final long startLsn;
  private final Runnable cancellationCheck;

  /** Null for a slot in plain commit order. */
  private final @Nullable DeleteDelayer delayer;

  /** Those of the start, until there is a schema. */
  private List<DelayedDelete> initialDeletes;

  private @Nullable Schema previousSchema;
  private @Nullable Schema schema;
  private @Nullable PublicationFilter filter;

  /** Never decreases, although the commits of two adjacent versions interleave (I14). */
  private long catalogVersion;

  /** The consumer does not get the transactions that have committed below {@code startLsn}. */
  ChangeDecoder(
      SlotHold hold,
      ReplicationSlot slot,
      List<String> publicationNames,
      long startLsn,
      Runnable cancellationCheck) {
    this.hold = hold;
    databaseId = slot.databaseId();
    this.publicationNames = publicationNames;
    latestCatalog = hold.gateway().getLatestSchema().getCatalog(databaseId);
    this.startLsn = startLsn;
    catalogVersion = slot.position().catalogVersion();
    delayer = slot.delaysDeletes() ? new DeleteDelayer() : null;
    initialDeletes = slot.position().delayedDeletes();
    this.cancellationCheck = cancellationCheck;
  }

  long getCatalogVersion() {
    return catalogVersion;
  }

  /** Returns the size of {@link #listDelayedDeletes}. */
  long getDelayedBytes() {
    return delayer == null ? 0 : delayer.getSizeBytes();
  }

  long getHeapBytes() {
    return delayer == null ? 0 : delayer.getHeapBytes();
  }

  List<DelayedDelete> listDelayedDeletes() {
    return delayer == null || schema == null ? initialDeletes : delayer.listDeletes();
  }

  /** Returns the planner that must get each decoded transaction, or null if nothing is delayed. */
  @Nullable JoinPlanner createJoinPlanner() {
    return delayer == null ? null : new JoinPlanner(hold.gateway().loop(), delayer);
  }

  Promise<DecodedTransaction> decodeTransaction(LoggedTransaction transaction) {
    long version = 0;
    boolean changesSchema = false;
    for (CommittedChange change : transaction.changes()) {
      version = Math.max(version, change.catalogVersion());
      for (CommittedChange.Row row : change.rows()) {
        changesSchema |= CommitDecision.isCommit(row);
      }
    }
    boolean isMigration = changesSchema;
    // A migration commits under a transitional version, and the next one has its schema (I18).
    return advanceSchema(version)
        .then(
            shared -> {
              PublicationFilter sharedFilter = requireNonNull(filter);
              return isMigration && shared.getCatalog().transitional()
                  ? advanceSchema(shared.getVersion() + 1)
                      .then(view -> decodeMigration(transaction, shared, view, sharedFilter))
                  : decodeRows(transaction, id -> findTable(shared, id), sharedFilter, List.of());
            });
  }

  private Promise<Schema> advanceSchema(long version) {
    if (schema != null && version <= catalogVersion) {
      return Promise.of(schema);
    }
    if (schema == null && !initialDeletes.isEmpty() && version > catalogVersion) {
      return advanceSchema(catalogVersion).then(_ -> advanceSchema(version));
    }
    catalogVersion = Math.max(catalogVersion, version);
    return hold.fetchSchema(catalogVersion, cancellationCheck)
        .map(
            fetched -> {
              previousSchema = schema == null ? fetched : schema;
              schema = fetched;
              if (delayer != null) {
                delayer.changeSchema(fetched);
                initialDeletes.forEach(
                    delete ->
                        delayer.addDelete(
                            fetched.getTable(Keys.getRelationId(delete.key())), delete));
                initialDeletes = List.of();
              }
              filter =
                  new PublicationFilter(
                      fetched.getCatalog(databaseId), publicationNames, latestCatalog);
              return fetched;
            });
  }

  private List<TableSchema> listTruncatedTables(Schema shared, Schema view) {
    var versionsByStreamId = new HashMap<Integer, Long>();
    shared.getCatalog().tables().stream()
        .filter(Table::isVisible)
        .map(Table::streamProperties)
        .forEach(
            properties -> versionsByStreamId.put(properties.id(), properties.truncationVersion()));
    return view.getTables().stream()
        .filter(
            table -> {
              StreamProperties properties = table.getTable().streamProperties();
              return requireNonNull(filter).isPublished(table, Publication.Operation.TRUNCATE)
                  && properties.truncationVersion()
                      > versionsByStreamId.getOrDefault(properties.id(), 0L);
            })
        .toList();
  }

  /** A TRUNCATE that is sent supersedes the events of the table that it has discarded. */
  private Promise<DecodedTransaction> decodeMigration(
      LoggedTransaction transaction, Schema shared, Schema view, PublicationFilter sharedFilter) {
    List<TableSchema> truncatedTables = listTruncatedTables(shared, view);
    Set<Integer> truncatedOids =
        truncatedTables.stream().map(table -> table.getTable().getOid()).collect(toSet());
    var discardedTablesById = new HashMap<Integer, @Nullable TableSchema>();
    transaction.changes().stream()
        .flatMap(logged -> logged.events().stream())
        .flatMap(event -> Stream.ofNullable(event.discardedTable()))
        .forEach(
            table ->
                discardedTablesById.put(
                    table.id(),
                    truncatedOids.contains(table.getOid()) ? null : compileTable(shared, table)));
    return decodeRows(
        transaction,
        id ->
            discardedTablesById.containsKey(id) ? discardedTablesById.get(id) : findTable(view, id),
        sharedFilter,
        truncatedTables);
  }

  /** Only the definition in {@code shared} has foreign keys, which order the table's changes. */
  private @Nullable TableSchema compileTable(Schema shared, Table table) {
    TableSchema sharedTable = findTable(shared, table.id());
    if (sharedTable != null && sharedTable.getTable().columns().equals(table.columns())) {
      return sharedTable;
    }
    var catalog =
        new Catalog(shared.getVersion(), 0, List.of(table), List.of(), List.of(), List.of());
    return findTable(shared.compileCatalog(catalog, Set.of()), table.id());
  }

  private @Nullable TableSchema findTable(Schema source, int tableId) {
    TableSchema table = source.findTable(tableId);
    return table == null || table.getTable().namespace().databaseId() != databaseId ? null : table;
  }

  /** {@code initialFilter} is the one from before the transaction's own schema changes. */
  private Promise<DecodedTransaction> decodeRows(
      LoggedTransaction transaction,
      IntFunction<@Nullable TableSchema> tableLookup,
      PublicationFilter initialFilter,
      List<TableSchema> truncatedTables) {
    PublicationFilter finalFilter = requireNonNull(filter);
    List<ReplayedChange> replayed = ChangeReplayer.replayChanges(transaction, tableLookup);
    if (transaction.commitLsn() >= startLsn && needsPublications(replayed)) {
      finalFilter.checkComplete();
    }
    Predicate<Change> isPublished =
        change ->
            change.target() == null
                ? finalFilter.isPublished(change.table(), change.getOperation())
                : initialFilter.includesAny(change.target().publicationIds())
                    || finalFilter.includesAny(change.target().publicationIds());
    var changes = new ArrayList<Change>(replayed.size());
    List<Change> undelayed =
        delayer == null
            ? replayed.stream().map(ReplayedChange::change).toList()
            : delayDeletes(transaction, replayed, isPublished, changes);
    for (Change change : undelayed) {
      if (change.target() != null || finalFilter.includesTable(change.table())) {
        changes.add(change);
      }
    }
    var hasEventsByTableId = new HashMap<Integer, Boolean>(0);
    return ChangeOrderer.orderChanges(
            hold.gateway().loop(),
            changes,
            table ->
                hasEventsByTableId.computeIfAbsent(table.getId(), id -> hasEvents(replayed, id)),
            table ->
                finalFilter.isPublished(table, Publication.Operation.DELETE)
                    && finalFilter.isPublished(table, Publication.Operation.INSERT)
                    && finalFilter.isPublished(table, Publication.Operation.UPDATE))
        .map(
            ordered -> {
              ordered.removeIf(change -> change.lsn() == 0 && !isPublished.test(change));
              JoinedTables.renameDelayedDeletes(
                  ordered, requireNonNull(previousSchema), requireNonNull(schema));
              return new DecodedTransaction(
                  transaction, truncatedTables, ordered, /* isContinued= */ false);
            });
  }

  private static boolean hasEvents(List<ReplayedChange> replayed, int tableId) {
    return replayed.stream()
        .anyMatch(
            candidate -> candidate.isEvent() && candidate.change().table().getId() == tableId);
  }

  private static boolean needsPublications(List<ReplayedChange> replayed) {
    for (ReplayedChange candidate : replayed) {
      if (Publication.isPublishable(candidate.change().table().getTable())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the changes that the delayer does not take, and adds the published deletes that it
   * releases to {@code released}.
   */
  private List<Change> delayDeletes(
      LoggedTransaction transaction,
      List<ReplayedChange> replayed,
      Predicate<Change> isPublished,
      List<Change> released) {
    DeleteDelayer deletes = requireNonNull(delayer);
    Set<Integer> cascadeTableIds = new HashSet<>(0);
    List<TableSchema> tombstoneTables =
        replayed.stream()
            .filter(ReplayedChange::hasTombstone)
            .map(delete -> delete.change().table())
            .distinct()
            .toList();
    tombstoneTables.forEach(table -> cascadeTableIds.addAll(Edges.findAffectedTableIds(table)));
    CommittedChange first = transaction.changes().getFirst();
    boolean mayDelay =
        !deletes.isEmpty()
            || !tombstoneTables.isEmpty()
            || deletes.isAwaited(first.transactionId());
    var undelayed = new ArrayList<Change>(replayed.size());
    var delayed = new ArrayList<Change>(0);
    for (ReplayedChange next : replayed) {
      Change change = next.change();
      if (mayDelay && canBeDelayed(change)) {
        delayed.add(change);
        deletes.addDelete(
            change.table(),
            createDelayedDelete(
                first,
                next,
                transaction.commitLsn() - delayed.size(),
                cascadeTableIds,
                isPublished.test(change)));
      } else {
        undelayed.add(change);
        if (change.newValue() != null) {
          deletes.acceptWrite(change);
        }
      }
    }
    transaction
        .changes()
        .forEach(logged -> logged.endedTombstoneKeys().forEach(deletes::endTombstone));
    for (Change change : undelayed) {
      if (change.getOperation() == Publication.Operation.UPDATE) {
        deletes.acceptUpdate(change);
      }
    }
    if (!delayed.isEmpty()) {
      findUncheckedKeys(undelayed).forEach(deletes::releaseHolder);
    }
    for (Change delete : deletes.takeReleasedDeletes(first.followsUpgrade())) {
      released.add(
          delete.lsn() < transaction.beginLsn()
              ? delete
              : delayed.get((int) (transaction.commitLsn() - 1 - delete.lsn())));
    }
    return undelayed;
  }

  /**
   * Returns the primary keys of the rows that got a deferrable reference. If the transaction has
   * then deleted such a row, its parent may never have existed, so the delete cannot be delayed.
   */
  private static Set<byte[]> findUncheckedKeys(List<Change> changes) {
    Set<byte[]> keys = new TreeSet<>(Bytes.ORDER);
    for (Change change : changes) {
      TableSchema table = change.table();
      if (change.newValue() != null
          && !table.getChildEdges().isEmpty()
          && table.getParentEdges().stream().anyMatch(edge -> edge.getForeignKey().isDeferrable())
          && (keys.remove(change.oldKey())
              || !ChangedKeys.computeKeys(change).addedReferences().isEmpty())) {
        keys.add(change.key());
      }
    }
    return keys;
  }

  private static boolean canBeDelayed(Change change) {
    return change.newValue() == null
        && change.target() == null
        && change.table().getTable().isVisible()
        && !change.table().getChildEdges().isEmpty();
  }

  /** {@code cascadeTableIds} are the tables that the transaction's tombstones can reach. */
  private static DelayedDelete createDelayedDelete(
      CommittedChange logged,
      ReplayedChange delete,
      long lsn,
      Set<Integer> cascadeTableIds,
      boolean isPublished) {
    Change change = delete.change();
    boolean isOutsideCascade =
        delete.isEvent()
            && !delete.hasTombstone()
            && change.table().getChildEdges().stream()
                .noneMatch(edge -> cascadeTableIds.contains(edge.getChild().getId()));
    return new DelayedDelete(
        lsn,
        isOutsideCascade ? DelayedDelete.NO_CASCADE : logged.transactionId(),
        change.key(),
        requireNonNull(change.oldValue()),
        delete.hasTombstone(),
        logged.cascadeId() == null && !delete.hasTombstone() && !delete.isEvent(),
        isPublished);
  }
}
