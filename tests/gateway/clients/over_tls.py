"""over_tls.py PORT CERTIFICATE uses a gateway through TLS."""

import socket
import ssl
import sys
import time

import redis

port, certificate = int(sys.argv[1]), sys.argv[2]
large = bytes(range(251)) * 12_000
client = redis.Redis("127.0.0.1", port, ssl=True, ssl_ca_certs=certificate, socket_timeout=60)
assert client.set("large", large) and client.get("large") == large and client.get("plain") is None

for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
    context = ssl.create_default_context(cafile=certificate)
    context.maximum_version = version
    with context.wrap_socket(
        socket.create_connection(("127.0.0.1", port), 60), server_hostname="127.0.0.1"
    ) as raw:
        # The replies fill the socket in the middle of a record.
        raw.sendall(b"GET large\r\n" * 4 + b"PING\r\n" * 9000)
        with raw.makefile("rb") as replies:
            time.sleep(0.3)
            expected = b"$%d\r\n%s\r\n" % (len(large), large) * 4 + b"+PONG\r\n" * 9000
            assert replies.read(len(expected)) == expected
            raw.sendall(b"PING\r\n" * 9000)
            socket.socket.shutdown(raw, socket.SHUT_WR)
            assert replies.read(7 * 9000) == b"+PONG\r\n" * 9000
