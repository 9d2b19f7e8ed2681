package io.kindb.sql.system;

import io.kindb.sql.type.SqlType;

/** A column of a system relation. */
public record VirtualColumn(String name, SqlType type) {}
