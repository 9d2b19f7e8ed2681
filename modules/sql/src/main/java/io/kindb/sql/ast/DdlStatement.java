package io.kindb.sql.ast;

/** A statement that changes the catalog. */
public sealed interface DdlStatement extends Statement {}
