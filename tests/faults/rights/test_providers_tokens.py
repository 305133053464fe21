"""Sign-in through a provider whose tokens have unusual claims."""

import base64
import json
import re
import ssl
import subprocess
import threading
import time
from contextlib import ExitStack
from html import unescape
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlencode, urlsplit

from support.harness import eventually, finish, known_issue, need, slow, with_control
from support.layouts import await_absence
from support.losses import accept_loss
from support.steps import FOUR_SITES, answered, kill, run


def encoded(data):
    return (
        base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).rstrip(b"=").decode()
    )


class Provider:
    def __init__(self, node, cleanup):
        self.node, self.key, chain = node, node.cluster.root / "provider.key", node.cluster.root / "provider.crt"
        extensions = "-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"
        run(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=id",
            *extensions,
            "-keyout",
            self.key,
            "-out",
            chain,
        )
        modulus = subprocess.check_output(["openssl", "rsa", "-in", self.key, "-noout", "-modulus"], text=True).split(
            "="
        )[1]
        self.pages = {
            "/keys": {"keys": [{"kty": "RSA", "kid": "1", "n": encoded(bytes.fromhex(modulus.strip())), "e": "AQAB"}]}
        }
        pages = self.pages

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                body = json.dumps(pages[self.path]).encode()
                self.wfile.write(
                    b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
                    % (len(body), body)
                )

            do_POST = do_GET

        server, tls = ThreadingHTTPServer(("127.0.0.1", 0), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(chain, self.key)
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cleanup.callback(server.shutdown)
        self.issuer = issuer = f"https://127.0.0.1:{server.server_address[1]}"
        pages["/.well-known/openid-configuration"] = {
            "issuer": issuer,
            "authorization_endpoint": f"{issuer}/authorize",
            "token_endpoint": f"{issuer}/token",
            "jwks_uri": f"{issuer}/keys",
            "response_types_supported": ["code"],
            "subject_types_supported": ["public"],
            "id_token_signing_alg_values_supported": ["RS256"],
        }
        settings = (
            f"oidc_issuer={issuer}",
            "oidc_client_id=cobble",
            "oidc_client_secret=secret",
            f"oidc_root={chain.read_text()}",
        )
        need(
            node.cli("settings", "set", *settings, "oidc_sign_up=true", "page_url=https://s3.example.org"),
            "the settings",
        )

    def call(self, **fields):
        body, connection = urlencode(fields).encode(), HTTPConnection("127.0.0.1", self.node.port, timeout=30)
        connection.request("POST", "/?sign-in=", headers={"Content-Length": len(body)})
        return finish(connection, body)

    def sign_in(self, header=None, reply=None, **claims):
        """Takes the page's two steps, and returns the node's answer to the second."""
        verifier = "v" * 50
        begun = self.call(Action="BeginProviderSignIn", Verifier=verifier)
        url = unescape(need(re.search("<Url>(.*?)<", begun.body.decode()), f"a sign-in to begin: {begun}")[1])
        now, nonce = int(time.time()), parse_qs(urlsplit(url).query)["nonce"][0]
        usual = {
            "iss": self.issuer,
            "aud": "cobble",
            "sub": "1",
            "preferred_username": "ada",
            "iat": now,
            "exp": now + 300,
        }
        signed = f"{encoded(header or {'alg': 'RS256', 'kid': '1'})}.{encoded(usual | {'nonce': nonce} | claims)}"
        signature = subprocess.check_output(["openssl", "dgst", "-sha256", "-sign", self.key], input=signed.encode())
        self.pages["/token"] = {
            "access_token": "a",
            "token_type": "Bearer",
            "id_token": f"{signed}.{encoded(signature)}",
        } | (reply or {})
        return self.call(Action="SignIn", Verifier=verifier, Code="code")


@slow
@with_control
def test_a_member_signs_in_whatever_form_an_unused_claim_has(lyon, control):
    """The provider writes `updated_at` as a date, as Auth0 does. In the control it writes a number."""
    with ExitStack() as cleanup:
        provider = Provider(lyon, cleanup)
        claims = {"updated_at": 1767225600 if control else "2026-01-01T00:00:00.000Z"}
        assert provider.sign_in(aud="another", **claims).status != 200
        answer = provider.sign_in(**claims)
        assert answer.status == 200 and b"SecretAccessKey" in answer.body, f"the sign-in got {answer}"


def test_a_token_may_name_further_audiences_if_it_was_issued_to_cobble(lyon):
    """Zitadel adds its project's id to `aud`."""
    with ExitStack() as cleanup:
        provider = Provider(lyon, cleanup)
        for claims in {"azp": "another"}, {}:
            assert provider.sign_in(aud=["another", "cobble"], **claims).status != 200, claims
        assert provider.sign_in(aud=["another", "4711"], azp="cobble").status != 200
        assert provider.sign_in(aud=["cobble", "4711"], azp="cobble").status == 200


@slow
@known_issue(2655, "members are locked out")
@with_control
def test_members_sign_in_by_the_provider_after_an_accepted_loss(new_cluster, control):
    """They join while porto is off, or in the control before. Lyon and gent then lose their disks, and porto returns.
    Graz has run all the while, and knows every account."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, gent, porto, graz = cluster.nodes
    names = [f"member{number}" for number in range(24)]
    with ExitStack() as cleanup:
        provider = Provider(graz, cleanup)

        def sign_in(name):
            return answered(lambda: provider.sign_in(sub=name, preferred_username=name))

        if not control:
            kill(porto)
            await_absence(porto, graz)
        for name in names:
            need(eventually(lambda name=name: sign_in(name).status == 200, 60), "a member to join")
        need(graz.cli("settings", "set", "oidc_sign_up=false"), "the end of joining")
        time.sleep(10)
        kill(lyon, gent, porto)
        for node in (lyon, gent):
            node.wipe("meta", "blocks")
        for node in (lyon, gent, porto):
            node.start()
        time.sleep(15)
        accept_loss(graz)
        need(eventually(cluster.is_whole, 120), "a whole cluster")
        need(all(graz.cli("account", "show", name) for name in names), "every account to be kept")
        refused = [reply for reply in map(sign_in, names) if reply.status != 200]
    assert not refused, f"{len(refused)} of {len(names)} members are locked out: {refused[0]}"
