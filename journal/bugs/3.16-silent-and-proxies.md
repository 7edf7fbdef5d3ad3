# 3.16: no `silent` came after a reconnection, and a proxy to the Unix socket got 403

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

A publisher died just as a subscriber changed nodes, and no `silent` came in 65 s. A proxy that passed on its host's name and the right credential was
refused for having none.

## The cause

Each connection learned publishers' habits by itself. A Unix listener knew nothing of the credential.

## The fix

The API's thread follows the log and keeps the habits for all. After a start, a publisher whose habit is not known is silent after 60 s.

On the Unix socket, a credential that is shown is checked, and one is demanded of a request that names a host or has a proxy's header. That left a proxy which only passes bytes on.
So a node now asks every client of the socket, if its config says `credential_on_socket`. `join` and `config --credential-file` write that line.

## What it costs, and what is left

The API's thread wakes twice a second even with no clients, and reads each record once.

Under such a config, local programs need the credential too.

A config that lacks the line still lets a traceless proxy through, and must. Release 0.2.0 promised that a client of the socket needs no credential, and a proxy that relays such a client is a local
process of the same group which sends the same bytes. A node that refused the one would refuse the other.

The API is still not encrypted. Clients of protocol 1 send the credential in their first frame, before the node has said anything, so no change to a node can hide it. TLS beside that protocol would be a new feature.

## The option is gone

The argument above kept a hole open by default, for the sake of old local clients. Now a node that has a credential asks every client for it. That deleted the guessing from proxies' headers,
and it costs such clients one upgrade step. `credential_on_socket` still parses, and means nothing.

## Encryption

The API now [speaks TLS](../tokens-and-tls.md), and a new config cannot leave loopback without it unless its writer says so. That closes the bug. A stored config with a bare listener
still opens, as every stored config must, and its node logs a warning.

## Tests

`a_publisher_that_stopped_before_the_subscriber_came_is_reported` and `a_client_of_the_unix_socket_is_asked_for_the_credential`, in crates/api.
The expected failure in its guards.rs became `whoever_is_on_the_path_cannot_read_the_credential_or_an_order`, which taps a whole session.
