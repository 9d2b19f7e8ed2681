# TLS by default

## Problem

Without a certificate, a node beyond loopback took the cluster's password in clear on its HTTP port, and its traffic to other nodes was not
authenticated after the handshake. The safe setup was an extra step, so the documented default was the unsafe one.

## The certificate

[Peers](peer-tls.md) already prove the cluster secret over the TLS session's exported key, so a self-signed certificate authenticates them fully.

| Generator | Verdict |
|---|---|
| Netty's `CertificateBuilder` | It is in a module for tests, and needs Bouncy Castle anyway |
| Running `keytool` | A second JVM, and a key store where operators need PEM |
| Bouncy Castle's `bcpkix` | Chosen. It adds 9 MB to the archive |

The certificate is stored and has no expiry, so Prometheus can pin it. Its key is P-256, because Ed25519 allows SCRAM no channel binding.
SQL clients are only offered TLS: `sslmode=disable` worked before, and SCRAM does not send the password.

## HTTP

Probes must stay plain on the port that now speaks HTTPS. The JDK's server does only one of the two, so the port moved to Netty, which tells them
apart by the first bytes. A plain request gets 403 without a challenge. After a redirect, a scraper would work, and send the password in clear forever.

## Upgrades and mixed clusters

The accepting node says whether TLS follows, and release 0.3.0 obeys that even without a certificate. So an upgraded node accepts only TLS from its
first start. It connects in clear to old nodes until cluster version 5, and then closes those links.

That left two gaps. A node with `--tls off` could still join, since its outgoing connections use TLS, and would then be a member that nobody connects to.
It now identifies itself by an ALPN name, which release 0.3.0 ignores, and is refused before its admission. A new handshake field would have made
old nodes unreadable. And no rolling restart led from `off` to `on`, so there is a third mode, `mixed`.

The reverse mistake remains: a new node with `on` learns the cluster version from its admission, so it joins a cluster that is `off`, and then logs the mismatch
and is unreachable.

Three nodes of 0.3.0 were upgraded one at a time under the mix, on an address beyond loopback, without a wrong answer. They then went through `mixed` to `off`.

## Cost and provider

Three nodes with one CPU each on an AMD EPYC virtual machine, 300,000 rows, 64 partitions and 192 connections, after 54 s of warm-up.
The five variants ran side by side on their own CPUs, three times. The first two columns are the second of two trials at 5,000 requests/s.

| TLS | CPU per request, µs | p50, ms | Saturated, requests/s |
|---|--:|--:|--:|
| None | 401, 410, 402 | 0.98, 1.05, 0.96 | 17,285, 18,077, 19,049 |
| JDK, between nodes | 443, 449, 452 | 1.33, 1.27, 1.29 | 17,498, 16,655, 17,736 |
| BoringSSL, between nodes | 440, 455, 435 | 1.22, 1.31, 1.13 | 16,010, 18,504, 19,301 |
| JDK, clients too | 451, 468, 462 | 1.39, 1.50, 1.44 | 14,806, 16,442, 17,837 |
| BoringSSL, clients too | 453, 461, 453 | 1.34, 1.42, 1.31 | 15,738, 16,584, 17,541 |

The JDK stays. BoringSSL (netty-tcnative 2.0.85) saves about 1% of the CPU, and its saturated rates overlap the JDK's. Netty's engine for it has no
key exporter, so the measured prototype had no channel binding and could not have connected to release 0.3.0. Its buffers would also be outside the memory budget.
Its one clear gain is in [handshakes](handshake-storms.md): a storm ended three to four times sooner, although with a higher p99 for established clients.
It would be the next step for the SQL port alone.
