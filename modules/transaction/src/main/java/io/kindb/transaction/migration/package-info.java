/**
 * What a transaction block does once it has changed the schema. {@code Migration} follows its DDL,
 * and {@code TableLockRule} decides before each statement whether the altered tables stay online.
 * Nothing here runs for any other transaction, except that {@code WriterDrain} may delay a block.
 */
package io.kindb.transaction.migration;
