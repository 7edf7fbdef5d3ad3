"""TLS, for an endpoint that is written `tls:HOST:PORT`."""

import os
import socket
import ssl
from typing import TypeAlias

from . import _sigpipe
from ._errors import Rejected

# The certificates to trust, in PEM form. By default those of `EVENCAST_CA_FILE`, or else this host's.
CaFile: TypeAlias = str | os.PathLike[str] | None
# How a TLS server begins its complaint about bytes that are not TLS.
ALERT = b"\x15\x03"
WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


def secure(stream: socket.socket, host: str, ca_file: CaFile) -> ssl.SSLSocket:
    """Takes the stream over, and closes it on a failure."""
    ca_file = ca_file or os.environ.get("EVENCAST_CA_FILE") or None
    with stream:
        try:
            context = ssl.create_default_context(cafile=ca_file)
        except OSError as error:
            raise ValueError(f"cannot read certificates in PEM form from {ca_file}: {error}") from None
        try:
            with _sigpipe.held():
                return context.wrap_socket(stream, server_hostname=host)
        except ssl.SSLCertVerificationError as error:
            raise Rejected(f"the node's certificate is not trusted: {error.verify_message}") from None
        except ssl.SSLError as error:
            if error.reason in ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE"):
                raise Rejected("that port does not speak TLS") from None
            raise
