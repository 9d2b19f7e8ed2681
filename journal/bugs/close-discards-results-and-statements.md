# Closing a connection discarded results, and a half-close discarded statements

- **Found by:** A model's review of the code's assumptions about Netty.
- **Symptom:** A client that began to read after 3 s received 3,872 of 3,900 to 4,100 rows, without an error, if its session had ended by a pipelined Terminate, `idle_session_timeout` or SIGTERM. Three pipelined INSERTs followed by `shutdown(SHUT_WR)` gave one row and no reply.
- **Cause:** `Channel.close` fails the pending writes, and a channel counts as writable with up to 256 kB of them. Without `ALLOW_HALF_CLOSURE`, Netty closes a channel at the client's FIN.
- **Fix:** The session ends at once, so its locks do not wait for a slow reader. The channel closes when its last write completes, or at `client_stall_timeout`. It discards input meanwhile, because the kernel resets a socket that is closed with unread input. A FIN or a TLS close_notify enters the input queue as a Terminate.
- **The side effect:** A FIN no longer cancels the running statement, and a killed client sends the same FIN. PostgreSQL lets that statement run, with its locks; KinDB had always cancelled it. So after a FIN, the node writes a ParameterStatus every 100 ms. A closed socket answers the first with a reset, and the second fails.
- **Rejected, not built:** Waiting for the client's FIN after the last write. An idle pooled connection never sends one, so every drain would take its whole timeout. As with PostgreSQL, a client that sends again after the node has closed the socket therefore loses what the node's kernel had not sent.
- **Tests:** `ConnectionCloseTest`, and `PgServerTest` on a real socket.
- **A second cause, on epoll only:** After 3,000 pipelined INSERTs of 1.5 kB and a half-close, a client received 2,772 to 3,000 rows, and the last statements sometimes did not run. Netty 4.2.21 deletes a descriptor from epoll when its event mask becomes empty, and the next mask change fails with ENOENT. The tests above use NIO or no socket. `PersistentEpollHandler` replaces the empty mask with EPOLLET; `LoopGroupTest` covers it.
