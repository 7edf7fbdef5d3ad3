# Tokens and TLS

## The problem

A node had one credential. Prometheus needed it, so whoever could read the monitoring host's files could place the firm's orders. It also travelled in the clear ([3.16](bugs/3.16-silent-and-proxies.md)),
and replacing it closed every client at once.

## Where tokens live

| Option | Verdict |
|---|---|
| The config names a file for each token | An operator would withdraw a token by deleting its file. The reload would then fail on the missing file, and keep the token. |
| One secret file that lists all tokens | It is one more format, and the node's host holds every client's secret. |
| **The config holds each token's SHA-256** | Chosen. The node keeps no secret, the config can lie in version control, and `sha256sum` lists a token from a vault. |

The hash of the empty string is refused, because `printf %s "$UNSET" | sha256sum` gives it, and it would admit every client that shows nothing.

Tokens need a credential beside them. Without one the API is open, so a token would restrict nobody, and `doctor` and `venue submit` need some secret on the host with which to ask their node.
So the first `token add` makes one, and says so.

## What a reload closes

Each connection remembers the hash that it showed, and is judged again by the rule that let it in. The first plan was to close every connection whose token had changed at all. But the libraries end a
subscription at `unauthorized`, so giving a desk one more scope would have stopped its readers.

A reload used to be all or nothing. With a certificate in it, a renewal that had gone wrong would have kept a withdrawn token alive. So the tokens are taken up first.

An order without the scope is refused as `forbidden`, and its connection stays. Closing would have made the libraries report the order as unknown, after its whole timeout.

## TLS

- It wraps the socket below the code that tells HTTP from the binary stream, so all three interfaces have it from one file. The server's sockets are edge-triggered, and it takes a short read for an empty socket.
  rustls's own `Stream` returns one record at a time, so the wrapper reads and writes until the socket would block.
- A port speaks TLS or does not. One that guessed from the first byte would go on taking credentials in the clear from a client that had forgotten `tls:`. Both mistakes get an error that names them.
- We began with the `ring` provider, for its quicker build. rustls has deprecated it, and the nodes already use aws-lc.
- `openssl req -x509` marks its certificate as an authority's. Python and curl accept it from a server, and rustls does not. The Rust client now accepts exactly that one error, and only if the very certificate is
  in its CA file. It still checks the dates and the name.
- A config with only TLS listeners is refused. The host's own commands would otherwise need a name that the certificate lists, and the authority's file.
- Python's `SSLSocket.recv` is Python code, so a signal's handler can raise between the read and the store. The client then gives the connection up and resumes, as it already did after an interrupted write.

## Files as people save them

A config with tokens, a certificate, its key and a credential were each rewritten in 10 to 28 ways, such as with a byte order mark or Windows line ends. Of those 59 files, 50 gave the same result, and the other nine were empty or invalid and got a message with the cause.

## What is left

A post's status page has no TLS and no tokens. Its credential opens nothing but that page. Handshakes run on the API's thread, so a flood of them delays confirmations.
