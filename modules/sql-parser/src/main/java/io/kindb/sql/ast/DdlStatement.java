package io.kindb.sql.ast;

/** A statement that changes the catalog, or TRUNCATE, with its source text {@code sql}. */
public record DdlStatement(DdlCommand command, String sql) implements Statement {}
