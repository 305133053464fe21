"""Real proxies in front of a node."""

import re
import shutil
import socket
import subprocess
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from support.harness import Node, eventually, need

GUIDE = Path(__file__).parents[3] / "docs/operators/one-name.md"
NGINX = """daemon off; master_process off; pid nginx.pid; events {}
http { access_log off; client_body_temp_path a; proxy_temp_path b; fastcgi_temp_path c;
  uwsgi_temp_path d; scgi_temp_path e;
  upstream cobble { server NODE; keepalive 32; }
  server { listen PROXY; location / {
    proxy_pass http://cobble; proxy_http_version 1.1; proxy_set_header Connection "";
    proxy_set_header Host $http_host; proxy_set_header X-Forwarded-For $remote_addr; } } }"""
CADDY = "{\n admin off\n}\nhttp://PROXY {\n reverse_proxy NODE\n}\n"


def recipe(kind: str) -> tuple[str, str]:
    """A command and its settings. The guide's checks of health, which only end connections, are left out."""
    guide: str = re.findall(r"```haproxy\n(.*?)```", GUIDE.read_text(), re.DOTALL)[0]
    guide = re.sub(r".* backup\n", "", guide).replace("127.0.0.1:8443", "PROXY")
    guide = guide.replace("192.0.2.1:443", "NODE no-check")
    return {
        "guide": ("haproxy -db -f", guide),
        "haproxy_http": ("haproxy -db -f", guide.replace("mode tcp", "mode http\n  option abortonclose")),
        "nginx": ("nginx -p . -e stderr -c", NGINX),
        "caddy": ("caddy run --adapter caddyfile --config", CADDY),
    }[kind]


@contextmanager
def proxy_to(node: Node, kind: str) -> Iterator[Callable[[], socket.socket]]:
    """Gives a function that connects to the proxy."""
    command, settings = recipe(kind)
    name, *arguments = command.split()
    program = shutil.which(name)
    if not program and name != "haproxy":
        pytest.skip(f"{name} is not installed")
    port, folder = node.port + 5, node.cluster.root / "proxy"
    folder.mkdir()
    settings = settings.replace("PROXY", f"127.0.0.1:{port}").replace("NODE", f"127.0.0.1:{node.port}")
    (folder / "settings").write_text(settings)

    def listens() -> bool:
        with closing(socket.socket()) as attempt:
            return attempt.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen([need(program, name), *arguments, "settings"], cwd=folder, env={"HOME": folder}) as process:
        try:
            need(eventually(listens, 30), f"{name} to listen")
            yield lambda: socket.create_connection(("127.0.0.1", port), 60)
        finally:
            process.kill()
