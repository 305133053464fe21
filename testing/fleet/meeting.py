"""Where the machines wait for each other, and leave their results. It runs on the judge's machine.

It only stores values and files. Once one machine has given up, every wait of the others fails too.
"""

import gzip
import http.client
import json
import re
import threading
import time
from collections.abc import Sequence
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

Address = tuple[str, int]

# No step takes this long, so a machine that has not come by then is lost.
PATIENCE_S = 1800
# The machines are started by hand, and the judge's need not be the first.
START_PATIENCE_S = 120
GAVE_UP = "gave-up"


class Meeting:
    """One machine's view. The judge has the number 0."""

    def __init__(self, address: Address, number: int, machines: int) -> None:
        self.address, self.number, self.workers = address, number, range(1, machines)

    def post(self, step: str, value: object = None) -> None:
        self._ask("PUT", f"/value/{step}/{self.number}", json.dumps(value).encode())

    def wait(self, step: str, numbers: Sequence[int]) -> list[Any]:
        """What those machines have posted for a step, once all have."""
        return list(json.loads(self._ask("GET", f"/value/{step}/{','.join(map(str, numbers))}")))

    def gather(self, step: str, value: object = None) -> list[Any]:
        """A barrier for all machines but the judge's."""
        self.post(step, value)
        return self.wait(step, self.workers)

    def send(self, path: Path) -> None:
        self._ask("PUT", f"/file/{path.name}", gzip.compress(path.read_bytes(), compresslevel=1))

    def _ask(self, method: str, path: str, body: bytes | None = None) -> bytes:
        deadline = time.monotonic() + START_PATIENCE_S
        while True:
            connection = http.client.HTTPConnection(*self.address, timeout=2 * PATIENCE_S)
            try:
                connection.request(method, path, body)
                reply = connection.getresponse()
                if reply.status != 200:
                    raise RuntimeError(reply.read().decode())
                return reply.read()
            except ConnectionRefusedError:
                if time.monotonic() > deadline or GAVE_UP in path:
                    raise
                time.sleep(0.5)
            finally:
                connection.close()


class Room(ThreadingHTTPServer):
    """Serves from the moment that it is made. Files go into `folder`."""

    request_queue_size = 1024

    def __init__(self, address: Address, folder: Path) -> None:
        super().__init__(address, Visit)
        self.folder, self.changed = folder, threading.Condition()
        self.values: dict[str, dict[str, bytes]] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Visit(BaseHTTPRequestHandler):
    server: Room

    def do_PUT(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if named := re.fullmatch(r"/file/(\w[\w.-]*)", self.path):
            (self.server.folder / named[1]).write_bytes(gzip.decompress(body))
        elif named := re.fullmatch(r"/value/([\w-]+)/(\d+)", self.path):
            with self.server.changed:
                self.server.values.setdefault(named[1], {})[named[2]] = body
                self.server.changed.notify_all()
        else:
            return self.answer(404, b"that is no name for a file or a step")
        self.answer(200, b"")

    def do_GET(self) -> None:
        if not (named := re.fullmatch(r"/value/([\w-]+)/([\d,]+)", self.path)):
            return self.answer(404, b"that is no name for a step")
        step, numbers, values = named[1], named[2].split(","), self.server.values
        with self.server.changed:
            posted = values.setdefault(step, {})
            self.server.changed.wait_for(lambda: GAVE_UP in values or posted.keys() >= set(numbers), PATIENCE_S)
            missing = [number for number in numbers if number not in posted]
            first_to_give_up = next(iter(values.get(GAVE_UP, {}).items()), None)
        if first_to_give_up:
            self.answer(500, b"machine %b gave up: %b" % (first_to_give_up[0].encode(), first_to_give_up[1]))
        elif missing:
            self.answer(500, f"the machines {', '.join(missing)} never finished `{step}`".encode())
        else:
            self.answer(200, b"[%b]" % b",".join(posted[number] for number in numbers))

    def answer(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: Any) -> None:
        pass
