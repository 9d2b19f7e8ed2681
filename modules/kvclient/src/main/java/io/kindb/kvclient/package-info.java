/**
 * The gateway's side of transactions on keys: routing to partition leaders, the commit protocol
 * (I5), snapshots (I6) and sequences. It knows nothing about constraints. Each event loop has its
 * own instances, which {@code Gateway} creates.
 */
package io.kindb.kvclient;
