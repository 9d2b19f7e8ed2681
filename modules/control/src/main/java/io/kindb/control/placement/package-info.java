/**
 * Decides which nodes hold each Raft group. The package consists of pure functions and values; a
 * result depends only on the arguments, so a new metadata leader can plan again at any time.
 */
package io.kindb.control.placement;
