# TLS records and handshakes

Timings are from a 32-core AMD EPYC virtual machine on which identical runs differ by up to 30%.

## Records

With TLS, a quarter of a host's and of a storage server's time in bulk transfers was in libcrypto, and more in its copies.
OpenSSL 3.0 encrypts 3.1 GB/s here because it has no VAES code. It also copies each byte twice in each direction.
Intel's multi-buffer library encrypts 13 GB/s.

| Option | Assessment |
|---|---|
| Kernel TLS | The test kernel lacks it. |
| An OpenSSL provider around the faster cipher | Not built. It keeps OpenSSL's record layer, and with it the copies and the per-record parameter lookups. |
| OpenSSL's handshake, then our own record framing | Built. It is the division that kernel TLS makes. The bytes on the wire are standard, so old and new daemons interoperate. |

The risk is a bug in about 200 lines of framing. `tls_records_test.cc` therefore runs them against OpenSSL in both roles, with
padding, key updates, replays and a change of every bit.

| One loopback connection, `stream_benchmark`, 1 run each | GB/s |
|---|---|
| OpenSSL's records ([earlier runs](event-loop.md)) | 0.9-1.1 |
| Own records | 1.66; 3.5 without TLS |
| The same without BBR ([why](data-path-tuning.md)) | 3.0; 5.5 without TLS |

By itself, the change lowered the host's user time for cold sequential reads from 1.10 to 0.60 s/GiB and the servers' from 1.17
to 0.78 (1 run each).

### Wrong guess: no copy is fastest

The first version encrypted and decrypted directly between the caller's and the socket's buffers. The cipher then took 0.26 s/GiB
in a profile, not 0.09. Its stores wait for cache lines that another core has read, such as a kernel thread or the device.

| Microbenchmark, s/GiB | Direct | With prefetches | Into a 16 KiB buffer, then `rep movsb` |
|---|---|---|---|
| Cached destination | 0.086 | 0.091 | 0.101 |
| Uncached destination | 0.145 | 0.168 | 0.140 |
| Destination last read by another core | 0.258 | 0.219 | 0.098 |

With the copy, one disk wrote 511, 520, 505 and 485 MiB/s against 472, 504, 397 and 396, and read 1,715, 1,662, 1,593 and 1,499
against 1,727, 1,900, 1,803 and 1,444. That is within the noise. The copy stayed because the code is shorter and no
unauthenticated byte reaches the caller's buffer.

## Handshakes

A drain opens thousands of connections. The arithmetic of a mutual handshake is 0.4 ms (`openssl speed`). The rest is mostly
OpenSSL 3.0 building a decoder for each certificate's key, and setting up and checking P-256 points.

| CPU time of both sides, `stream_benchmark` | ms |
|---|---|
| P-256 key exchange | 2.63 |
| X25519, with a ticket issued | 1.85, 1.90 |
| Resumed | 0.87, 0.89 |

- Tickets refer to the server's cache. A self-contained ticket would have the server decode the certificate again.
- A resumed session gets no new ticket. Otherwise one verification could be extended forever.
- The ticket is sent with the server's first reply. Sent at once, it could be unread when the client closes, which resets
  the connection and discards the client's untransmitted data. This was found by reading the code.
- Connections that start together to a new peer all make full handshakes. Letting them wait for the first was not tried.
