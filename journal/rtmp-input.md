# RTMP input

The documented `ffmpeg -listen 1` loop put any stream key on air, and refused a reconnection until the old connection had timed out.

| option | verdict |
| --- | --- |
| librtmp, which has server primitives | Its last release is from 2015, and it would parse unauthenticated input. |
| An RTMP server of our own | A handshake, chunk streams and AMF to maintain, none of it particular to this product. |
| libavformat, refusing on its "Unexpected stream" warning | Fails open: a client that never publishes, or a reworded warning, passes. |
| libavformat with a placeholder name, so that it logs every real application and key | Chosen. It fails closed, and the end-to-end test notices a rewording. |

libavformat serves one connection per listener, so eight threads take turns to listen. The port is closed for about 10 ms after each accepted connection.
It is loaded with `dlopen`, so that seeders and viewers do not load its dependencies.

The remuxer does not interleave, and puts each audio frame in its own PES packet, so no frame waits for another.
