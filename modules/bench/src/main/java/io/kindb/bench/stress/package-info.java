/** A seeded mix of statements on rows of all sizes, which tests the memory limits of a node. */
package io.kindb.bench.stress;
