/** The leader's row locks and the writes that readers must wait for. */
package io.kindb.partition.lock;
