/**
 * The control plane: membership, placement, the catalog and schema changes.
 *
 * <p>This package holds what the layers above use. The metadata group (Raft group 0) decides every
 * change; each node keeps a durable copy of the result, so the data path never waits for the group.
 */
package io.kindb.control;
