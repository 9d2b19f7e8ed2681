/**
 * An independent specification of foreign keys, and a checker that a client history is linearizable
 * with respect to it. It shares no code with the database.
 *
 * <p>The specification deletes atomically. The database may differ in one way: a pending-delete
 * row, or a reference that is to be nulled, may remain visible until its cascade is complete.
 */
package io.kindb.simulator.model;
