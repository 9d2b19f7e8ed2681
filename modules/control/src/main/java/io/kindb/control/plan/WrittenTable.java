package io.kindb.control.plan;

import io.kindb.catalog.NamespaceKey;

/** A name that a table has had in a transaction block, since the block first wrote the table. */
public record WrittenTable(int id, int oid, NamespaceKey namespace, String name) {}
