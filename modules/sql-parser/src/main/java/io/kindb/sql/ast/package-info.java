/**
 * The abstract syntax tree: immutable records, compared by value, that hold no source positions.
 *
 * <p>Identifiers are already unquoted and case-folded, and nothing is resolved against a catalog.
 * Every clause of a statement is represented: the parser refuses syntax that has no place here.
 */
package io.kindb.sql.ast;
