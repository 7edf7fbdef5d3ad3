"""A node's pages, through a proxy."""

import http.client

from ways import Server

from evencast._connection import get_page


class Proxy(Server):
    """It answers with the host that it was asked for."""

    def serve(self, stream):
        with stream, stream.makefile("rb") as request:
            request.readline()
            stream.sendall(b"HTTP/1.0 200 OK\r\n\r\n" + http.client.parse_headers(request)["Host"].encode())


def test_a_proxy_is_told_the_host_by_which_to_pick_the_node():
    with Proxy() as proxy:
        assert get_page("/status", proxy.address, None) == (200, proxy.address)
