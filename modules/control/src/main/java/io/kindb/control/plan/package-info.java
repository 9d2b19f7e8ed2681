/**
 * Derives the catalog versions and the data work of a schema change from its base and target. The
 * package consists of pure functions and values.
 */
package io.kindb.control.plan;
