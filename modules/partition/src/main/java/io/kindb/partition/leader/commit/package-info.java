/** Votes on transactions, and applies and forgets their outcomes. */
package io.kindb.partition.leader.commit;
