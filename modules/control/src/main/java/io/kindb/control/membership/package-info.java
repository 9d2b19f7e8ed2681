/**
 * How a node becomes a member: by the initialization of a new cluster, or by joining one. A node is
 * a member exactly if its durable image names its store id, so either step is atomic.
 */
package io.kindb.control.membership;
