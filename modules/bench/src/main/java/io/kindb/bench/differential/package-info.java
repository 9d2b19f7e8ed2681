/**
 * Runs random schemas and statements on a <em>subject</em> and on a <em>reference</em> PostgreSQL,
 * and compares results, SQLSTATEs and table contents.
 *
 * <p>A seed determines a case. A difference counts as explained only if an experiment on the
 * reference satisfies one of the rules in {@link io.kindb.bench.differential.Explanation}. Any
 * other difference is minimized and reported as an SQL script.
 */
package io.kindb.bench.differential;
