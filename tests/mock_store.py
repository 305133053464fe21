"""An S3 store in memory for imports to copy. It behaves as Amazon's does, but for the quirks that a test gives it."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from hashlib import md5
from http.server import BaseHTTPRequestHandler
from urllib.parse import parse_qsl, quote, unquote

from other_store import serving

Query = dict[str, str]
# A status, headers and a body.
Answer = tuple[int, dict[str, str], str | bytes]
# From a request's method, key and query, and the right answer, to the one that the client gets.
Quirk = Callable[[str, str, Query, Answer], Answer]

UNSET = {
    "cors": "NoSuchCORSConfiguration",
    "lifecycle": "NoSuchLifecycleConfiguration",
    "object-lock": "ObjectLockConfigurationNotFoundError",
    "policy": "NoSuchBucketPolicy",
    "publicAccessBlock": "NoSuchPublicAccessBlockConfiguration",
    "tagging": "NoSuchTagSet",
    "website": "NoSuchWebsiteConfiguration",
}


def error(status: int, code: str) -> Answer:
    return status, {}, f"<Error><Code>{code}</Code></Error>"


def acl(is_public: bool = False) -> str:
    grant = "<Grant><Grantee>{}</Grantee><Permission>{}</Permission></Grant>".format
    grants = grant("<ID>one</ID>", "FULL_CONTROL")
    grants += grant("<URI>http://acs.amazonaws.com/groups/global/AllUsers</URI>", "READ") * is_public
    inside = f"<Owner><ID>one</ID></Owner><AccessControlList>{grants}</AccessControlList>"
    return f"<AccessControlPolicy>{inside}</AccessControlPolicy>"


@dataclass
class Stored:
    """A version, or without a body a delete marker."""

    key: str
    body: bytes | None
    id: str = ""
    tags: dict[str, str] = field(default_factory=dict)
    is_public: bool = False
    is_held: bool = False
    # The end of a retention in governance mode.
    until: str | None = None

    def etag(self) -> str:
        return f'"{md5(self.body or b"").hexdigest()}"'

    def answer(self, query: Query) -> Answer:
        if self.body is None:
            return 405 if "versionId" in query else 404, {"x-amz-delete-marker": "true"}, ""
        if "acl" in query:
            return 200, {}, acl(self.is_public)
        if "tagging" in query:
            tags = "".join(f"<Tag><Key>{key}</Key><Value>{value}</Value></Tag>" for key, value in self.tags.items())
            return 200, {}, f"<Tagging><TagSet>{tags}</TagSet></Tagging>"
        if "legal-hold" in query and self.is_held:
            return 200, {}, "<LegalHold><Status>ON</Status></LegalHold>"
        if "retention" in query and self.until:
            inside = f"<Mode>GOVERNANCE</Mode><RetainUntilDate>{self.until}</RetainUntilDate>"
            return 200, {}, f"<Retention>{inside}</Retention>"
        if "legal-hold" in query or "retention" in query:
            return error(404, "NoSuchObjectLockConfiguration")
        headers = {
            "ETag": self.etag(),
            "Last-Modified": "Wed, 01 May 2024 00:00:00 GMT",
            "x-amz-tagging-count": self.tags and str(len(self.tags)),
            "x-amz-object-lock-legal-hold": self.is_held and "ON",
            "x-amz-object-lock-mode": self.until and "GOVERNANCE",
            "x-amz-object-lock-retain-until-date": self.until,
        }
        return 200, {name: str(value) for name, value in headers.items() if value}, self.body


@dataclass
class MockStore:
    """It has one bucket, under any name. A test may change it while it serves."""

    has_versions: bool = False
    quirk: Quirk = lambda method, key, query, answer: answer
    # The rows in a page of a listing.
    page: int = 1000
    # The bucket's settings, by the parameter that asks for each.
    documents: dict[str, str] = field(default_factory=dict)
    # Oldest first.
    history: list[Stored] = field(default_factory=list)
    made: int = 0

    def put(self, key: str, body: bytes | None) -> Stored:
        """Without a body it deletes."""
        self.made += 1
        self.history = [it for it in self.history if self.has_versions or it.key != key]
        stored = Stored(key, body, f"v{self.made:04}")
        self.history += [stored] * (self.has_versions or body is not None)
        return stored

    def listing(self, query: Query) -> Answer:
        every, has_ids = sorted(reversed(self.history), key=lambda it: it.key), "versions" in query
        latest = {it.key: it for it in self.history}
        after, after_id = query.get("key-marker", query.get("continuation-token", "")), query.get("version-id-marker")
        left = [
            it
            for it in every
            if (has_ids or (latest[it.key] is it and it.body is not None))
            and it.key.startswith(query.get("prefix", ""))
            and (it.key > after or (it.key == after and it.id < (after_id or "")))
        ]
        shown = left[: min(self.page, int(query.get("max-keys", 1000)))]
        text = f"<EncodingType>url</EncodingType><IsTruncated>{str(len(shown) < len(left)).lower()}</IsTruncated>"
        if len(shown) < len(left) and has_ids:
            text += f"<NextKeyMarker>{quote(shown[-1].key)}</NextKeyMarker>"
            text += f"<NextVersionIdMarker>{shown[-1].id}</NextVersionIdMarker>"
        elif len(shown) < len(left):
            text += f"<NextContinuationToken>{shown[-1].key}</NextContinuationToken>"
        for it in shown:
            kind = "Contents" if not has_ids else "DeleteMarker" if it.body is None else "Version"
            text += f"<{kind}><Key>{quote(it.key)}</Key><LastModified>2024-05-01T00:00:00.000Z</LastModified>"
            if has_ids:
                text += f"<VersionId>{it.id}</VersionId><IsLatest>{str(latest[it.key] is it).lower()}</IsLatest>"
            if it.body is not None:
                text += f"<ETag>{it.etag()}</ETag><Size>{len(it.body)}</Size>"
            text += f"</{kind}>"
        root = "ListVersionsResult" if has_ids else "ListBucketResult"
        return 200, {}, f"<{root}>{text}</{root}>"

    def answer(self, key: str, query: Query) -> Answer:
        if key:
            found = [it for it in self.history if it.key == key and query.get("versionId", it.id) == it.id]
            absent = "NoSuchVersion" if "versionId" in query else "NoSuchKey"
            return found[-1].answer(query) if found else error(404, absent)
        status = "<Status>Enabled</Status>" * self.has_versions
        always = {"acl": acl(), "versioning": f"<VersioningConfiguration>{status}</VersioningConfiguration>"}
        documents = always | self.documents
        setting = next((name for name in query if name in documents or name in UNSET), None)
        if setting is None:
            return self.listing(query)
        return (200, {}, documents[setting]) if setting in documents else error(404, UNSET[setting])

    @contextmanager
    def serving(self) -> Iterator[str]:
        """Gives its URL."""
        store = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_GET(self) -> None:
                path, _, rest = self.path.partition("?")
                key, query = unquote(path[1:].partition("/")[2]), dict(parse_qsl(rest, keep_blank_values=True))
                status, headers, text = store.quirk(self.command, key, query, store.answer(key, query))
                body = text if isinstance(text, bytes) else text.encode()
                self.send_response_only(status)
                for header in (headers | {"Content-Length": str(len(body))}).items():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(body if self.command == "GET" else b"")

            do_HEAD = do_GET

        with serving(Handler) as url:
            yield url
