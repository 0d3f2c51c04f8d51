# One viewer core, without server code

## Problem

`libbraidcast.so` of 0.3.0 had 5,980,052 bytes of code, and `ldd` listed 28 lines for it, with GnuTLS and nghttp3. It contained
`Server` and `WebTransportServer`. The WebAssembly build kept its own list of the viewer's sources.

The cause was smaller than the design review suggested. `NodeHost` called two members of `Server`, and the file of
`TunnelHost` also defined `accept_browsers`. Those three references pulled in everything else.

## Options

| option | result |
| --- | --- |
| A second driver on Asio under the C API, as the review proposed | Not built. It would repeat the catch-up after a pause, the kernel's arrival times, receive batching and the repeated name lookup, each of which was once a bug fix. |
| Rely on `--gc-sections` | 0.3.0 did. Nothing fails when a reference returns. |
| Hooks in `NodeHost`, and a library of the role-independent runtime | Chosen. 806,300 bytes of code and 18 lines. The library links with `-z defs` against that and the core alone, so a use of a server is a link error. |

`cmake/ViewerCore.cmake` names the core's modules for every build. `portable/` builds them with their libraries from source.

## Windows

The core needed one change for MinGW: the header of `inet_ntop`. Mbed TLS needed its AES-NI file, which WebAssembly had never
referred to. Under Wine, `examples/windows` played a 20 s file from six seeders on one machine while two were killed, including its
bootstrap seeder. All 10,546,236 bytes were equal. That was one run. CI only compiles, links and lints the example.

## Related decisions

- **cpp-httplib** left the product, where it only decoded SRT stream IDs. Boost.URL rejects a lone `%`, which stored
  configurations may contain, so the code escapes it first. Two tests and two benchmark tools keep the library as an HTTP peer that
  shares no code with ours.
- **ngtcp2** is pinned to upstream 1.11.0, not to a Debian revision. The archive drops old revisions, and the present one carries a
  security fix. `apt-get source` takes no version pattern, so the script looks the revision up.
- **Assertions** are switched on at run time: in tests, fuzzers and `sim`. A compile-time switch would need a sixth build for the
  simulator. Checking them in production was rejected because all seeders see the same commits, so one wrong assertion would stop a
  whole pool at once.
- **JavaScript types** are JSDoc, so that the pages need no build step. `strictNullChecks` is off. Annotating the pages found no bug.
