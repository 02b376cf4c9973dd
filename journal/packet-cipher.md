# OpenSSL or ipsec-mb, and whether to cache key schedules

**Problem.** Each order is opened and its reply sealed under the keys of a different connection. OpenSSL 3.0 took about 7% of a gateway's
samples, part of it in `strcmp` and `OSSL_PARAM_locate`. Cached key schedules would avoid the expansion, but an idle connection has 2 KiB and
uses 1.7 KiB already.

`bench/experiments/packet_cipher.cpp` in commit a099aad has the four designs. The figures are microseconds per seal, the range of three runs
on a 32-core AMD EPYC virtual machine.

| Design | 160 bytes, random one of 20,000 keys | 160 bytes, one key | 1,440 bytes, one key | Bytes per connection |
|---|---|---|---|---|
| OpenSSL, expanded per packet | 0.53-0.56 | 0.46-0.50 | 0.75-0.79 | 0 |
| OpenSSL, cached | 0.55-0.75 | 0.30-0.31 | 0.60-0.61 | 2,360 |
| ipsec-mb, expanded per packet (chosen) | 0.15-0.16 | 0.14 | 0.45-0.46 | 0 |
| ipsec-mb, cached | 0.17-0.30 | 0.07-0.10 | 0.37-0.54 | 2,016 |

The guess that caching buys speed with memory was wrong. With 10,000 connections a schedule is out of the processor's cache by its next use, and
loading it takes longer than computing it. On a machine that was also compiling, the cached designs took 1.49 and 0.34 us against 0.49 and 0.19.
`PacketCipher` keeps only the last key of each direction, which gives a bulk transfer the cached figure.

| ipsec-mb by itself, in `hst node` | OpenSSL | ipsec-mb |
|---|---|---|
| CPU per order at 40,000 orders/s | 23.3-24.1 us | 22.4-24.1 us |

The expected gain of 0.9 us is within that noise. Bulk, where the cipher is a fifth of the profile even with ipsec-mb, went from 7.1-8.5 to
8.1-11.1 Gbit/s, measured together with the changes in [order-path.md](order-path.md). Loss multiplies the packets and so the gain, but does not
change the ranking; that was not measured.

**Cost.** ipsec-mb exists only for x86-64, so OpenSSL remains as a second implementation of one small class. `openssl_cipher_test` runs the same
known answers against it. The sanitizers cannot see into ipsec-mb's assembly.

**Key derivation** stays on OpenSSL. At 0.73 us each, a handoff's few derivations are about 3% of its 197 us.
