"""What a client can meet at an endpoint: a long way to a real node, or a node that is of no use."""

import json
import queue
import socket
import struct
import threading
import time
from contextlib import suppress

from stand_in import frame
from venue import spare_address
from websockets.frames import Opcode
from websockets.server import ServerProtocol


def health(refusal=0, caught_up=True, cut_off=False, confirming=True):
    return frame(0x11, bytes([refusal, 1, caught_up, cut_off, confirming, 1]))


FIT, STALLED, ARCHIVE = health(), health(confirming=False), health(14)
CUT_OFF = health(5, caught_up=False, cut_off=True, confirming=False)
HEARTBEAT = frame(0x12, bytes(8))


def thread(target, *arguments):
    def run():
        with suppress(OSError):
            target(*arguments)

    threading.Thread(target=run, daemon=True).start()


def place(address):
    host, port = address.split(":")
    return host, int(port)


class Server:
    def __enter__(self):
        self.address, self.streams = spare_address(), []
        self.listener = socket.create_server(place(self.address))
        thread(self.accept)
        return self

    def __exit__(self, *_):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.cut()
        for it in self.listener, *self.streams:
            it.close()

    def accept(self):
        while stream := self.listener.accept()[0]:
            self.streams.append(stream)
            thread(self.serve, stream)

    def cut(self):
        for stream in self.streams[:]:
            with suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)


class Way(Server):
    """A proxy with this round trip, which TCP's handshake takes too. It may also have a rate."""

    def __init__(self, to, round_trip_s, bytes_per_s=None):
        self.to, self.round_trip_s, self.bytes_per_s, self.is_up = to, round_trip_s, bytes_per_s, True

    def serve(self, client):
        if not self.is_up:
            return client.shutdown(socket.SHUT_RDWR)
        time.sleep(self.round_trip_s)
        self.streams.append(node := socket.create_connection(place(self.to)))
        for source, sink in (client, node), (node, client):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            thread(self.take, source, line := queue.SimpleQueue())
            thread(self.give, line, sink)
        return None

    def take(self, source, line):
        try:
            while data := source.recv(4096 if self.bytes_per_s else 65536):
                self.bytes_per_s and time.sleep(len(data) / self.bytes_per_s)
                line.put((time.monotonic() + self.round_trip_s / 2, data))
        finally:
            line.put(None)

    def give(self, line, sink):
        for due, data in iter(line.get, None):
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


class Mute(Server):
    def serve(self, _):
        pass


def as_frame(request):
    start = request.get("from") if isinstance(request.get("from"), int) else 0
    return {
        "writer": (0x09, bytes(3) + start.to_bytes(8, "little")),
        "publish": (0x02, bytes.fromhex(request.get("id", ""))),
        "subscribe": (0x04, b""),
        "tape": (0x0F, start.to_bytes(8, "little")),
    }.get(request["type"], (0, b""))


def as_json(frames):
    while frames:
        end = 4 + int.from_bytes(frames[:4], "little")
        kind, body, frames = frames[4], frames[5:end], frames[end:]
        number, flags = int.from_bytes(body, "little"), map(bool, body[2:])
        yield {
            0x10: {"type": "welcome", "node": 9, "venue": "loopback"},
            0x11: {"type": "health", "refusal": {5: "cut_off", 14: "read_only"}.get(number & 255)}
            | dict(zip(["caught_up", "cut_off", "confirming"], flags, strict=False)),
            0x12: {"type": "heartbeat", "time_ns": 0},
            0x14: {"type": "closed", "reason": "forbidden"},
            0x20: {"type": "accepted", "id": body[:16].hex()},
            0x22: {"type": "refused", "id": body[:16].hex(), "reason": "cut_off"},
            0x24: {"type": "firm", "firm": 1, "auction_ms": 0},
            0x30: {"type": "bookmark", "text": '{"version":1,"cursor":{}}'},
            0x40: {"type": "taping", "next": number},
            0x42: {"type": "too_old", "first": number},
        }[kind]


class Dud(Server):
    """A node of firm 1 that shows no order and confirms none. It may seem fit until a client relies on it."""

    def __init__(self, health, *, seems_fit=False, to_readers=b""):
        self.health, self.seems_fit, self.to_readers = health, seems_fit, to_readers
        self.orders = self.readers = 0

    def serve(self, stream):
        if stream.recv(1, socket.MSG_PEEK) == b"G":
            return self.serve_websocket(stream)
        with stream.makefile("rb") as requests:
            requests.read(4)
            while body := requests.read(int.from_bytes(requests.read(4), "little")):
                stream.sendall(self.answer(body[0], body[1:]))
                if body[0] == 0x01:
                    thread(self.beat, stream.sendall)
        return None

    def serve_websocket(self, stream):
        """It has each request answered as a frame, and gives that answer as JSON."""
        protocol, lock = ServerProtocol(subprotocols=["evencast"]), threading.Lock()

        def send(frames):
            with lock:
                for message in as_json(frames) if protocol.state.name == "OPEN" else ():
                    protocol.send_text(json.dumps(message).encode())
                stream.sendall(b"".join(protocol.data_to_send()))

        while data := stream.recv(65536):
            with lock:
                protocol.receive_data(data)
            for event in protocol.events_received():
                if not hasattr(event, "opcode"):
                    protocol.send_response(protocol.accept(event))
                    send(self.answer(0x01, b"")), thread(self.beat, send)
                elif event.opcode is Opcode.TEXT:
                    send(self.answer(*as_frame(json.loads(event.data))))

    def answer(self, kind, body):
        match kind:
            case 0x01:
                return (
                    frame(0x10, b"\1\0\x09\0loopback") + (FIT if self.seems_fit else self.health) + HEARTBEAT
                )
            case 0x09:
                return frame(0x24, struct.pack("<HH", 1, 0)) + frame(0x40, body[body[0] + 3 :] or bytes(8))
            case 0x02:
                self.orders += 1
                answer = (
                    frame(0x22, body[:16] + b"\5")
                    if self.health == CUT_OFF
                    else frame(0x20, body[:16] + bytes(8))
                )
            case 0x04 | 0x0F:
                self.readers += 1
                answer = (frame(0x30, body) if kind == 0x04 else frame(0x40, body)) + self.to_readers
            case _:
                return b""
        self.seems_fit = False
        return self.health + answer

    def beat(self, send):
        while True:
            time.sleep(0.5)
            send(HEARTBEAT)
