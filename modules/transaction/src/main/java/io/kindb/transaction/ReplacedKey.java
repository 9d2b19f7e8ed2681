package io.kindb.transaction;

/**
 * A foreign key that gets a new id, because a block truncates or rewrites one of its tables.
 *
 * @param convertsValues whether one of its columns, at either end, gets new values
 */
public record ReplacedKey(int oldId, int newId, boolean convertsValues) {}
