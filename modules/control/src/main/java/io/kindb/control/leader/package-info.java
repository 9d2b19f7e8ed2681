/**
 * What the metadata leader decides about nodes and placement, and the dispatch of its requests. All
 * of it is rebuilt from the replicated state and from heartbeats when the leader changes.
 */
package io.kindb.control.leader;
