/**
 * Row-level transactions with every key constraint enforced. This package is the interface that SQL
 * execution uses; {@code Database} is its entry point. The subpackages hold the write buffer and
 * reads ({@code buffer}), the constraint checks ({@code constraint}), the statement and commit
 * loops ({@code execution}), blocks with DDL ({@code migration}), the entry points ({@code
 * database}) and the auditor ({@code audit}).
 */
package io.kindb.transaction;
