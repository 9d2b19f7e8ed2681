/**
 * The cluster image: the nodes, the placement and the catalog as one immutable value. The metadata
 * group numbers its revisions. Every node holds a copy, in memory and on disk, that only moves
 * forwards and that any other node can bring up to date.
 */
package io.kindb.control.image;
