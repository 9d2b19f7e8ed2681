package io.kindb.transaction;

import io.kindb.catalog.Edge;
import java.util.List;

/**
 * The key of a deleted parent whose cascade has yet to reach some of its children, under a foreign
 * key that also allows references to parents that never existed.
 *
 * @param values in the order, and with the types, of the referencing columns
 */
public record PendingDeleteKey(Edge edge, List<Object> values) {}
