/** Generates workspaces deterministically from a seed and loads them with COPY. */
package io.kindb.bench.load;
