/**
 * What the seeded comparisons of a <em>subject</em> with a <em>reference</em> PostgreSQL share:
 * connections, responses, random choices, findings and minimization.
 */
package io.kindb.bench.comparison;
