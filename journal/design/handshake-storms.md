# TLS handshake storms

## Problem

When 6,000 clients reconnected to three nodes with TLS, the p99 of the established clients rose from 10 ms to over 11 s, and some got 40003.
Thread dumps showed the event loops in Netty's `runDelegatedTasks`. When clients timed out and retried, the node kept computing handshakes for
connections that were about to close.

## Design

`HandshakeExecutor` runs the delegated tasks on one thread for every four processors. Peers have their own executor, and HTTP its own thread.
A closed connection leaves the queue at once. Netty's handshake timeout of 10 s, which had closed 1,321 queued connections in one run, is off;
the login timeout of 60 s remains.

| Order of the queue | Verdict |
|---|---|
| Oldest first (not built) | Under overload, the head has waited almost its client's timeout, so its work is wasted |
| Newest first (not built) | Makes progress, but starves a client without a timeout |
| Oldest first until the delay passes a threshold (not built) | Needs a clock, and a guess at the clients' timeouts |
| Started handshakes, then both ends alternately | Chosen: half of the work is always fresh, and nothing starves |

A login computes only HMACs. The first login after a change of the password file used to run PBKDF2 on its loop, under a lock that the other loops shared.
The thread that reloads the file now does that. `CREATE ROLE ... PASSWORD` still hashes on its loop, as part of its statement.

## Results

Three runs of each version, alternately, on an AMD EPYC virtual machine. Each node had two CPUs and one event loop.

| 6,000 clients without a timeout, three nodes, RSA-2048 | Storm, s | p99 of established clients, ms |
|---|--:|--:|
| Release 0.3.0 | 13.1 to 13.8 | 12,450 in one run; 40003 in the other two |
| Executor | 14.2 to 16.5 | 253, 280, 479; no error |

| 4,000 clients that retry after 5 s, one cold node | Until all have a session, s | Failed attempts | p99 of an established `SELECT 1`, ms |
|---|--:|--:|--:|
| Release 0.3.0, RSA-2048 | 39, 41, and only 1,473 sessions after 60 | 12,950 to 22,482 | 549 to 2,322 |
| Executor, RSA-2048 | 26 to 30 | 8,479 to 10,226 | 37 to 51 |
| Release 0.3.0, P-256 | 27 to 34 | 8,772 to 11,856 | 498 to 931 |
| Executor, P-256 | 21 to 24 | 6,419 to 8,282 | 33 to 61 |
| Executor with BoringSSL, RSA-2048 | 7 to 9 | 357 to 992 | 100 to 125 |

BoringSSL did almost all its work on the loop. [TLS by default](tls-by-default.md) says why it is not used.

## A wrong guess

A session cost 5 to 7 ms of the handshake thread, and the suspects were cold code and the node's compiler options. But with those options, a loop of
handshakes in memory took 0.7 ms each. A profile showed P-384 arithmetic: the OpenSSL configuration of the test machine made its clients offer that group first.
With P-256, a session cost 2.2 ms, in one run on a busy machine. So the durations above are those of unusually costly clients. Disabling P-384 would
make them retry with a cheaper group, but would refuse clients that allow no other, so the node keeps the JDK's groups.
