/**
 * The expected contents of the database, and the checks of every answer against them.
 *
 * <p>Requests on one workspace run concurrently, and may race: an insert with the delete of its
 * parent, a move with the delete of either project, a read with any write. The only exclusion is
 * that a row has one unfinished write of its own. An answer is correct if the model's state at the
 * start of the request, together with the writes that overlapped the request, can explain it.
 */
package io.kindb.bench.model;
