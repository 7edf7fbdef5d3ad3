# 3.16: no `silent` came after a reconnection, and a proxy to the Unix socket got 403

The testers of release 0.2.0's clients, who were models, found it.

## How it showed

A publisher died just as a subscriber changed nodes, and no `silent` came in 65 s. A proxy that passed on its host's name and the right credential was
refused for having none.

## The cause

Each connection learned publishers' habits by itself. A Unix listener knew nothing of the credential.

## The fix

The API's thread follows the log and keeps the habits for all. After a start, a publisher whose habit is not known is silent after 60 s.

On the Unix socket, a credential that is shown is checked, and one is demanded of a request that names a host or has a proxy's header.

## What it costs, and what is left

The API's thread wakes twice a second even with no clients, and reads each record once.

A proxy that leaves no trace cannot be told from a local client, which needs no credential. To ask every client on the socket would
shut out programs that follow the manual of release 0.2.0. The API is still not encrypted, which would be a new
feature.

## Tests

`a_publisher_that_stopped_before_the_subscriber_came_is_reported` and
`a_proxy_in_front_of_the_unix_socket_needs_the_credential_and_a_local_client_does_not`, in crates/api.
The last two tests in its guards.rs show the open parts.
