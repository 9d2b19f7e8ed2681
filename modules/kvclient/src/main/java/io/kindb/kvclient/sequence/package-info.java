/**
 * The gateway's side of sequences. One partition's leader allocates all values of a sequence, so
 * with {@code CACHE 1} they increase in real time across nodes. With {@code CACHE n} each node
 * takes blocks of n values, which are unique but ordered only within that node.
 */
package io.kindb.kvclient.sequence;
