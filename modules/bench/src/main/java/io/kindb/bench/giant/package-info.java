/** Times the delete of one very large workspace, and verifies that it is complete. */
package io.kindb.bench.giant;
