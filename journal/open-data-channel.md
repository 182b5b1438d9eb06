# The open data channel

**Problem.** TLS is two fifths of the CPU of large files on a processor without AVX-512: the cipher costs 0.39 CPU-seconds a GB, and each byte from tape passes it 4.6 times.
XRootD and dCache let a trusted network carry data in the clear. We wanted that too, but a changed or replayed byte must never reach a task or an output. An Adler-32 cannot promise that, since adding 1, −2 and 1 to three bytes keeps it.

**Design.** Requests and replies stay inside TLS. The server draws a key for one transfer and puts it in its reply. The body follows on the same socket, outside TLS, in frames of 256 KiB with a tag each.
The nonce is the frame's number, so no frame fits another place or another transfer. [The manual](../docs/operating/security.md#the-open-data-channel) has the setting.

| choice | why |
| --- | --- |
| The same socket | No second port, and no pairing of connections. OpenSSL reads no byte past a record, so the two kinds of bytes can alternate |
| A tag for each frame, checked before the write | We first meant to have one tag at the end. But a restarted node keeps a half-written copy that passes its Adler-32, so a forged copy could have outlived a crash |
| The server draws the key | A worker sends one request to two nodes. With the worker's key, a file that changed in between would have used a nonce twice |
| The server decides, by the caller's address | Pilots at other sites stay inside TLS with no setting of their own. A caller behind a proxy says so |
| `sendfile`, after a read for the tag | It spares the copy into the socket. Pages that change in between only make the tag wrong |

## What was tried

The whole job with files of 200 MB, on 32 cores of an AMD EPYC (Zen 3), in memory. [Method](memory-passes.md).

| | GB/s | CPU-seconds a GB |
| --- | --- | --- |
| TLS, at that time | 4.4 to 4.7 | 6.1 to 6.4 |
| GMAC from `cryptography`, in a Python loop (one run; `bench/alternatives/open_data_in_python.patch`) | **1.7** | 5.4 |
| **AEGIS-128X2, in the native loops** | 6.2, 6.7 | 4.2, 4.0 |
| the same, with [the later changes](memory-passes.md) | 7.3 to 7.5 | 3.5 to 3.7 |
| then with frames of 128 KiB; of 64 KiB | 7.2, 7.3; 7.1, 7.4 | 3.5, 3.7; 3.6, 3.7 |
| then with frames of 64 KiB that are also **encrypted** (`bench/alternatives/encrypted_frames.patch`) | 6.9, 7.5 | 3.8, 3.5 |

The Python loop had looked as good as TLS on six busy cores. On 32 it left 23 idle. The library's process handed the interpreter lock over three times a frame, or 10,000 times a second, which is [the known limit](real-bytes.md) on such VMs.

A native loop needs a tag function that C can call. In CPU-seconds a GB, on a Xeon with AVX-512:

| | | |
| --- | --- | --- |
| GMAC in `cryptography` | 0.04 | It exports no function for that, and has no vector code for AVX2 |
| GHASH in Debian 12's OpenSSL | 0.10 | As much as the whole cipher of TLS there. Some builds of Python hide its symbols |
| AEGIS-128X2 from `aeg` | 0.05 to 0.07 | It has wheels, but we found none for ARM, and it states no licence |
| **AEGIS-128X2 from `pyaegis`** | 0.065 | It is by libaegis's author, and has vector code for AVX2. It compiles for a minute, so it is an extra |

## The surprise: secrecy is free

Encrypting the frames with the same cipher cost nothing that showed. What is dear in TLS is AES-GCM without vector code, its 16 KB records, and their copies. It is not secrecy.
On a real network card `sendfile` should save the open form about 0.1 CPU-seconds a GB, which we could not measure.

So the next step is to encrypt the frames. The channel then needs no trusted network, and could be the default wherever both ends have the package.
We did not take that step: the default would no longer be TLS, and the framing is our own and has had no outside review.

## Limits

- The sender reads each byte for its tag, at about 0.3 CPU-seconds a GB. A node could keep the tags with which a copy arrived, and send with `sendfile` alone. That would save an estimated 9%, but only behind the simulated library, since a real site's servers speak TLS.
- For the same reason, a real site's first hop stays inside TLS. The channel then carries 1.3 of the 2.3 hops.
- A changed byte on the hop from the library costs a second read from tape.
