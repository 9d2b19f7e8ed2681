/**
 * The server side of PostgreSQL's wire protocol, version 3.0.
 *
 * <p>A connection runs on one of the node's event loops, together with its session. {@code
 * FrontendDecoder} turns bytes into messages. {@code StartupHandler} negotiates TLS, authenticates
 * and opens the session, and is then replaced by {@code ClientConnection}, which queues messages
 * for {@code QueryProcessor}. Responses collect in one buffer, which is flushed once per batch.
 *
 * <p>Memory per connection is bounded in both directions: reading stops while the queue is full,
 * and execution stops while the client does not read. {@code ClientTimer} bounds the time for which
 * a client can hold that memory.
 */
package io.kindb.pgwire;
