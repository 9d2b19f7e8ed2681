/** The online audit of foreign keys, indexes and replicas. It only reads, in bounded memory. */
package io.kindb.transaction.audit;
