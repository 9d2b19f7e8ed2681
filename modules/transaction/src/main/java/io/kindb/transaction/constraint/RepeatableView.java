package io.kindb.transaction.constraint;

import io.kindb.catalog.Schema;
import io.kindb.kvclient.read.KeyReader;

/**
 * The snapshot of a REPEATABLE READ transaction, for the checks that PostgreSQL makes against it.
 *
 * @param schema the catalog version under which the snapshot was taken
 * @param keys reads at {@code timestamp}
 */
public record RepeatableView(long timestamp, Schema schema, KeyReader keys) {}
