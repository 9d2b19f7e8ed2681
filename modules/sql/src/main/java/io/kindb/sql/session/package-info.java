/**
 * Client sessions, independent of the wire protocol: statements and portals, settings, and the
 * transaction-block state machine. A {@link io.kindb.sql.session.SessionFactory} and its sessions
 * belong to one event loop.
 */
package io.kindb.sql.session;
