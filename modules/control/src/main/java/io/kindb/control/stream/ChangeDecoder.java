package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Schema;
import io.kindb.catalog.StreamProperties;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.control.job.CommitDecision;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.partition.protocol.CommittedChange;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives logged transactions the tables and publications of their catalog version. It takes them in
 * commit order.
 */
final class ChangeDecoder {
  private final SlotHold hold;
  private final int databaseId;
  private final List<String> publicationNames;
  private final Runnable cancellationCheck;
  private final Map<Integer, Set<Publication.Operation>> operationsByTableId = new HashMap<>();

  /** Null for a slot in plain commit order. */
  private final @Nullable DeleteDelayer delayer;

  /** Those of the start, until there is a schema. */
  private List<DelayedDelete> initialDeletes;

  private @Nullable Schema schema;

  /** Never decreases, although the commits of two adjacent versions interleave (I14). */
  private long catalogVersion;

  ChangeDecoder(
      SlotHold hold,
      ReplicationSlot slot,
      List<String> publicationNames,
      Runnable cancellationCheck) {
    this.hold = hold;
    databaseId = slot.databaseId();
    this.publicationNames = publicationNames;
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
            shared ->
                isMigration && shared.getCatalog().transitional()
                    ? advanceSchema(shared.getVersion() + 1)
                        .then(
                            view ->
                                decodeRows(transaction, view, listTruncatedTables(shared, view)))
                    : decodeRows(transaction, shared, List.of()));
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
              schema = fetched;
              if (delayer != null) {
                delayer.changeSchema(fetched);
                initialDeletes.forEach(
                    delete ->
                        delayer.addDelete(
                            fetched.getTable(Keys.getRelationId(delete.key())), delete));
                initialDeletes = List.of();
              }
              operationsByTableId.clear();
              Catalog catalog = fetched.getCatalog(databaseId);
              catalog
                  .streamObjects(Publication.class)
                  .filter(publication -> publicationNames.contains(publication.name()))
                  .forEach(
                      publication ->
                          catalog.tables().stream()
                              .filter(publication::includesTable)
                              .forEach(
                                  table ->
                                      operationsByTableId
                                          .computeIfAbsent(
                                              table.id(),
                                              _ -> EnumSet.noneOf(Publication.Operation.class))
                                          .addAll(publication.operations())));
              return fetched;
            });
  }

  private boolean isPublished(TableSchema table, Publication.Operation operation) {
    return operationsByTableId.getOrDefault(table.getId(), Set.of()).contains(operation);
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
              return isPublished(table, Publication.Operation.TRUNCATE)
                  && properties.truncationVersion()
                      > versionsByStreamId.getOrDefault(properties.id(), 0L);
            })
        .toList();
  }

  private Promise<DecodedTransaction> decodeRows(
      LoggedTransaction transaction, Schema current, List<TableSchema> truncatedTables) {
    var changes = new ArrayList<Change>();
    boolean mayDelay = delayer != null && (!delayer.isEmpty() || transaction.hasTombstone());
    long delayedLsn = transaction.commitLsn();
    for (CommittedChange logged : transaction.changes()) {
      for (CommittedChange.Row row : logged.rows()) {
        TableSchema table = current.findTable(Keys.getRelationId(row.key()));
        if (table == null || table.getTable().namespace().databaseId() != databaseId) {
          continue;
        }
        if (mayDelay
            && row.newValue() == null
            && table.getTable().isVisible()
            && !table.getChildEdges().isEmpty()) {
          requireNonNull(delayer)
              .addDelete(
                  table,
                  new DelayedDelete(
                      --delayedLsn,
                      logged.transactionId(),
                      row.key(),
                      requireNonNull(row.oldValue()),
                      row.hasTombstone(),
                      logged.cascadeId() == null && !row.hasTombstone(),
                      isPublished(table, Publication.Operation.DELETE)));
        } else {
          changes.add(new Change(table, row.key(), row.oldValue(), row.newValue()));
        }
      }
    }
    var orderer = new ChangeOrderer();
    if (delayer != null) {
      transaction
          .changes()
          .forEach(logged -> logged.endedTombstoneKeys().forEach(delayer::endTombstone));
      changes.stream().filter(change -> change.newValue() != null).forEach(delayer::acceptWrite);
      delayer.takeReleasedDeletes(transaction.beginLsn()).forEach(orderer::addChange);
    }
    changes.stream()
        .filter(change -> operationsByTableId.containsKey(change.table().getId()))
        .forEach(orderer::addChange);
    return orderer
        .orderChanges(
            hold.gateway().loop(),
            table ->
                isPublished(table, Publication.Operation.DELETE)
                    && isPublished(table, Publication.Operation.INSERT)
                    && isPublished(table, Publication.Operation.UPDATE))
        .map(
            ordered -> {
              ordered.removeIf(
                  change ->
                      change.lsn() == 0 && !isPublished(change.table(), change.getOperation()));
              return new DecodedTransaction(transaction, truncatedTables, ordered);
            });
  }
}
