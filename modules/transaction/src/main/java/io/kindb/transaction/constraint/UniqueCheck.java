package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the primary keys and UNIQUE keys that a transaction newly takes. */
final class UniqueCheck {
  /** A key that the row of {@code delta} takes. {@code index} is null for the primary key. */
  private record Claim(RowDelta delta, Row row, @Nullable IndexSchema index, byte[] key) {}

  private final WriteScope scope;
  private final RowReader reader;
  private final CheckRequest request;
  private final CommitPlan plan;

  UniqueCheck(WriteScope scope, CheckRequest request, CommitPlan plan) {
    this.scope = scope;
    reader = scope.createRowReader();
    this.request = request;
    this.plan = plan;
  }

  Promise<Unit> checkDeltas(List<RowDelta> deltas) {
    return checkKeys(deltas, _ -> true);
  }

  /** Checks only the keys that ON CONFLICT found free. */
  Promise<Unit> checkArbiters(List<RowDelta> deltas) {
    return checkKeys(deltas, request.assumedAbsent());
  }

  private Promise<Unit> checkKeys(List<RowDelta> deltas, Predicate<byte[]> isChecked) {
    var claims = new ArrayList<Claim>();
    return scope
        .buffer()
        .runPass(deltas, delta -> addClaims(delta, claims))
        .then(
            _ -> {
              claims.removeIf(claim -> !isChecked.test(claim.key));
              return claims.isEmpty() ? Promise.done() : checkClaims(claims);
            });
  }

  private Promise<Unit> checkClaims(List<Claim> claims) {
    var claimsToRead = new ArrayList<Claim>(0);
    return prepareSearches(claims)
        .then(_ -> scope.buffer().runPass(claims, claim -> requireOrRead(claim, claimsToRead)))
        .then(_ -> readClaims(claimsToRead));
  }

  private Promise<Unit> prepareSearches(List<Claim> claims) {
    if (scope.buffer().getSize() == 1) {
      return Promise.done();
    }
    var claimsByIndexId = new TreeMap<Integer, Claim>();
    for (Claim claim : claims) {
      if (claim.index != null) {
        claimsByIndexId.putIfAbsent(claim.index.getIndex().id(), claim);
      }
    }
    return Parallel.forEach(
        List.copyOf(claimsByIndexId.values()),
        claim -> scope.buffer().prepareSearch(claim.delta.table(), requireNonNull(claim.index)));
  }

  /** A UNIQUE key that is assumed to be free needs only a condition of the commit. */
  private void requireOrRead(Claim claim, List<Claim> claimsToRead) {
    if (claim.index != null
        && assumesFree(claim.key)
        && countOwnRows(claim.delta.table(), claim.index, claim.key) == 1) {
      plan.requireNoEntries(claim.key, List.of());
    } else {
      claimsToRead.add(claim);
    }
  }

  private Promise<Unit> readClaims(List<Claim> claims) {
    if (claims.isEmpty()) {
      return Promise.done();
    }
    // The first failure counts, and a conflict that ON CONFLICT handles precedes any violation.
    claims.sort(Comparator.comparing(claim -> !request.assumedAbsent().test(claim.key)));
    List<byte[]> rowKeys =
        claims.stream().filter(claim -> claim.index == null).map(Claim::key).toList();
    return scope
        .keys()
        .getRows(rowKeys)
        .then(
            storedRows -> {
              Iterator<StoredRow> stored = storedRows.iterator();
              return CheckGroup.checkItems(
                  scope,
                  claims,
                  (claim, member) ->
                      claim.index == null
                          ? checkPrimaryKey(claim, stored.next(), member)
                          : checkIndex(claim, claim.index, member));
            });
  }

  /** The condition on a new row covers a primary key that is assumed to be free. */
  private void addClaims(RowDelta delta, List<Claim> claims) {
    Row row = delta.getNewRow();
    if (row == null || !delta.changesKeyColumns()) {
      return;
    }
    if (delta.oldRow() == null && delta.change().base() == null && !assumesFree(row.key())) {
      claims.add(new Claim(delta, row, null, row.key()));
    }
    for (IndexSchema index : delta.table().getIndexes()) {
      byte[] prefix = request.findCheckedUniqueKey(index, delta);
      if (prefix != null) {
        claims.add(new Claim(delta, row, index, prefix));
      }
    }
  }

  /** A verified commit reads in any case, since a backfill adds entries without a lock. */
  private boolean assumesFree(byte[] key) {
    return request.isCommit() ? request.isOptimistic() : scope.locks().isKnownFree(key);
  }

  private int countOwnRows(TableSchema table, IndexSchema index, byte[] prefix) {
    WriteBuffer buffer = scope.buffer();
    return buffer.getSize() == 1
        ? 1
        : buffer.findRows(table, index, KeyRange.forPrefix(prefix, table.getId())).size();
  }

  private Promise<Unit> checkPrimaryKey(Claim claim, StoredRow stored, CheckGroup.Member member) {
    byte[] value = stored.value();
    if (value != null) {
      return refuse(claim, claim.delta.table().getRowCodec().decodeRow(claim.key, value), member);
    }
    return stored.tombstone()
        ? Promise.failed(new RetryException(Reason.CASCADE_RUNNING, claim.key))
        : Promise.done();
  }

  private Promise<Unit> checkIndex(Claim claim, IndexSchema index, CheckGroup.Member member) {
    return reader
        .matchPrefix(claim.delta.table(), index, claim.key)
        .then(
            matches -> {
              for (Row other : matches.getRows()) {
                if (!Arrays.equals(other.key(), claim.row.key())) {
                  return refuse(claim, other, member);
                }
              }
              if (matches.getTombstoneKey() != null) {
                throw new RetryException(Reason.CASCADE_RUNNING, matches.getTombstoneKey());
              }
              plan.requireNoOtherEntries(claim.key, matches);
              return Promise.done();
            });
  }

  private Promise<Unit> refuse(Claim claim, Row holder, CheckGroup.Member member) {
    TableSchema table = claim.delta.table();
    SqlException violation = scope.errors().createDuplicateKey(table, claim.index, claim.row);
    if (holder.version() == 0) {
      return Promise.failed(violation);
    }
    // A deferrable key is no arbiter of ON CONFLICT, so a repetition would meet its holder again.
    boolean isDeferrable = claim.index != null && claim.index.getIndex().isDeferrable();
    return !isDeferrable && hasKeyAssumedAbsent(table, holder)
        ? Promise.failed(new RetryException(Reason.KEY_CONFLICT))
        : new DeletedAncestorCheck(scope, member)
            .failUnlessAncestorDeleted(table, holder, violation);
  }

  /** The new row hides a holder with its own primary key from the checks of its UNIQUE keys. */
  private boolean hasKeyAssumedAbsent(TableSchema table, Row holder) {
    return Stream.concat(
            Stream.of(holder.key()),
            table.getIndexes().stream().map(index -> RowConditions.computeUniqueKey(index, holder)))
        .anyMatch(key -> key != null && request.assumedAbsent().test(key));
  }
}
