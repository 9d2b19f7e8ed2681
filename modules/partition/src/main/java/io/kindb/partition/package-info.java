/**
 * The replicated state machine of a partition: rows, index entries, prepared transactions,
 * outcomes, tombstones and the catalog fence.
 *
 * <p>Only the leader evaluates a request ({@code leader}). It replicates the resulting {@link
 * io.kindb.partition.state.Effect}, which every replica applies without reading storage ({@code
 * state}). Locks are held from evaluation until the effect is applied, so evaluation order and log
 * order agree on every key.
 */
package io.kindb.partition;
