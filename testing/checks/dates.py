"""Scenarios in which most clocks jump at once, or one of the only two in reach. The clients' own clocks stay right, so no failure is excused."""

import base64
import hmac
import json
import time

from clients import amz_date, answer, query_string, tags
from editors import Editor, editing_crew
from scenarios import CALM, scenario

MINUTE, HOUR, DAY = 60, 3600, 86400
BUCKET, KEY = "dated", "kept/first"
DEADLINE = 30  # seconds from a rule to its expiries


def iso_date(ahead):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + ahead))


class Signer(Editor):
    """Reads or writes in each way that has a date. Times are in seconds from the true present."""

    def header(self, dated):
        self.skew = dated
        return self.send("GET", KEY)

    def url_v4(self, dated, lasts):
        date, path = amz_date(dated), self.path(KEY)
        fields = {"Algorithm": "AWS4-HMAC-SHA256", "Credential": self.credential(date), "Date": date}
        fields |= {"Expires": lasts, "SignedHeaders": "host"}
        query = query_string({f"X-Amz-{name}": value for name, value in fields.items()})
        signature = self.sign(date, "GET", path, query, {"host": self.endpoint.address})
        return self.exchange("GET", f"{path}?{query}&X-Amz-Signature={signature}")

    def signed_v2(self, text):
        signature = hmac.digest(self.key["secret_access_key"].encode(), text.encode(), "sha1")
        return {"AWSAccessKeyId": self.key["access_key_id"], "Signature": base64.b64encode(signature).decode()}

    def url_v2(self, ends):
        end, path = int(time.time() + ends), self.path(KEY)
        fields = self.signed_v2(f"GET\n\n\n{end}\n{path}") | {"Expires": end}
        return self.exchange("GET", f"{path}?{query_string(fields)}")

    def form(self, ends):
        policy = {"expiration": iso_date(ends), "conditions": [{"bucket": self.bucket}, {"key": "posted"}]}
        policy = base64.b64encode(json.dumps(policy).encode()).decode()
        fields = {"key": "posted", "policy": policy} | self.signed_v2(policy) | {'file"; filename="f': "posted"}
        parts = [f'--_\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n{fields[name]}\r\n' for name in fields]
        kind = {"content-type": "multipart/form-data; boundary=_"}
        return self.exchange("POST", self.path(""), "".join([*parts, "--_--\r\n"]).encode(), kind)

    def put_rules(self):
        """Only what is under `due/` has had its time. The rest has a day or more to live."""
        past = "<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>"
        rules = {
            "kept/": "<Expiration><Days>1</Days></Expiration>",
            "until/": f"<Expiration><Date>{iso_date(2 * DAY)[:10]}T00:00:00Z</Date></Expiration>",
            "open/": "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation>"
            "</AbortIncompleteMultipartUpload>",
            f"due/{time.monotonic_ns()}": past,  # No two documents are alike.
            "due/": past,
        }
        rule = "<Rule><Filter><Prefix>{}</Prefix></Filter><Status>Enabled</Status>{}</Rule>".format
        xml = "".join(rule(*item) for item in rules.items())
        return self.send_xml("PUT", "", "lifecycle", f"<LifecycleConfiguration>{xml}</LifecycleConfiguration>")


def verdicts(offsets, before):
    """Yields (status, way, times). The cluster's time may be that of any of these clocks, or between them.

    `before` is the offset of the time from before, which URLs of version 4 go by.
    """
    ahead = max(0, *offsets)
    for dated in (0, -10 * MINUTE, 10 * MINUTE):
        yield 200, Signer.header, [dated]
    for dated in (-20 * MINUTE, 20 * MINUTE, min(0, *offsets) - HOUR, ahead + HOUR):
        yield 403, Signer.header, [dated]
    yield 200, Signer.url_v4, [0, max(0, before) + 5 * MINUTE]
    yield 200, Signer.url_v4, [-DAY, max(0, before) + DAY + 5 * MINUTE]
    yield 403, Signer.url_v4, [-10 * MINUTE, 9 * MINUTE]
    yield 403, Signer.url_v4, [ahead + HOUR, 5 * MINUTE]
    for behind in {offset for offset in offsets if offset < 0} - {before}:
        yield 403, Signer.url_v4, [behind - MINUTE, 10 * MINUTE]  # It ran out, though not by those clocks.
    for way in (Signer.url_v2, Signer.form):
        yield 200, way, [ahead + 5 * MINUTE]
        yield 403, way, [-MINUTE]


class Calendar:
    """A bucket whose objects and uploads are made at all sorts of wrong times, and a key that has run out."""

    def __init__(self, rig):
        self.rig, self.offsets, self.objects, self.uploads = rig, [0], {KEY}, set()
        self.starting = []  # Nodes that still count as away. They may give a 503, but no wrong verdict.
        self.before = 0  # The offset of the time from before.
        self.skews = {}  # For nodes that are excused from taking right dates: the offset that they do take.
        self.lapsed = json.loads(rig.nodes[0].cli("key", "create", "lapsed", "--json"))
        for key in ("", KEY):
            self.expect(200, rig.nodes[0], f"PUT {key}", lambda client: client.send("PUT", key))
        self.try_lapsed(200, rig.nodes[0])
        rig.nodes[0].cli("key", "expire", self.lapsed["access_key_id"], "--in", "1s")
        time.sleep(3)

    def breach(self, kind, evidence):
        self.rig.breaches.append((kind, f"at {self.rig.load.now():.0f} s, with clocks {self.offsets}: {evidence}"))

    def expect(self, status, node, what, action, whose=(BUCKET,)):
        def ask(client):
            client.skew = self.skews.get(node, 0)
            return answer(lambda: action(client))

        got, body = self.rig.load.at(node.endpoint, ask, *whose, client=Signer).result()
        self.rig.tally[f"dates that had to get {status}"] += 1
        if got != status and not (got == 503 and node in self.starting):
            kind = "a right date was refused" if status == 200 else "a wrong date was not refused"
            self.breach(kind, f"{what} at {node.endpoint.name}: {got} {body[:200]}")
        return body.decode() if got == 200 else None

    def try_lapsed(self, status, node):
        self.expect(status, node, "the key that runs out", lambda client: client.send("GET", ""), ("", self.lapsed))

    def jump(self, offsets):
        self.offsets = offsets
        for node in self.rig.nodes:
            node.set_clock(offsets[node.site])
        time.sleep(CALM)

    def start_wrong(self, offset):
        """Every node starts at once with its clock wrong alike, and so knows no other time."""
        with self.rig.down(self.rig.nodes):
            self.jump([offset] * len(self.rig.nodes))
        time.sleep(2 * CALM)
        self.before = offset
        for node in self.rig.nodes:
            self.expect(200, node, "the date of every clock", lambda client: client.header(offset))
            self.expect(403, node, "the date of no clock", lambda client: client.header(0))

    def follow(self, node):
        """From now on, dates requests to this node wrongly if it does not take the true time."""
        got, _ = self.rig.load.at(node.endpoint, lambda c: answer(lambda: c.header(0)), BUCKET, client=Signer).result()
        self.skews[node] = self.before if got == 403 else 0
        self.rig.tally["nodes left with the wrong time"] += got == 403

    def try_dates(self, nodes):
        for node in nodes:
            self.try_lapsed(403, node)
            for status, way, times in verdicts(self.offsets, self.before):
                self.expect(status, node, f"{way.__name__} {times}", lambda client: way(client, *times))

    def names(self, node, query):
        """Returns None if the listing failed, which is a breach of its own."""
        xml = self.expect(200, node, "LIST", lambda client: client.send("GET", "", query))
        return xml and set(tags("Key", xml))

    def make(self, node, lives, method, key, query=None):
        if self.expect(200, node, f"{method} {key}", lambda client: client.send(method, key, query)) is not None:
            lives.add(key)

    def try_rules(self, nodes):
        """That the due objects go shows that the rules were applied. Nothing else may go."""
        for node in nodes:
            name = f"{node.endpoint.name}-at-{self.rig.load.now():.0f}"
            for folder, lives in (("kept", self.objects), ("until", self.objects), ("due", set())):
                self.make(node, lives, "PUT", f"{folder}/{name}")
            self.make(node, self.uploads, "POST", f"open/{name}", {"uploads": ""})
        self.expect(200, nodes[0], "the rules", Signer.put_rules)
        deadline = time.monotonic() + DEADLINE
        while (due := self.names(nodes[-1], {"prefix": "due/"})) and time.monotonic() < deadline:
            time.sleep(0.5)
        if due:
            self.breach("what was due did not expire", sorted(due))
        time.sleep(2)
        for expected, query in ((self.objects, {}), (self.uploads, {"uploads": ""})):
            if (listed := self.names(nodes[-1], query)) is None:
                continue
            self.rig.tally["lives checked"] += len(expected)
            if gone := expected - listed:
                self.breach("expired early", sorted(gone))
                expected -= gone

    def try_all(self, nodes):
        self.try_dates(nodes)
        self.try_rules(nodes)


def through_jumps(rig, jumps):
    """After each jump one site restarts, and so must learn the time from before. Another is then cut off."""
    calendar, sites = Calendar(rig), len(jumps[0])
    calendar.try_all(rig.nodes)
    for turn, offsets in enumerate(jumps):
        restarted, absent = turn % sites, (turn + 1) % sites
        calendar.jump(offsets)
        calendar.try_all(rig.nodes)
        with rig.down(rig.live(restarted)):
            calendar.starting = rig.live(restarted)
        calendar.try_dates(calendar.starting)
        calendar.starting = []
        time.sleep(3)
        calendar.try_dates(rig.live(restarted))
        with rig.cut(absent):
            calendar.try_rules([node for node in rig.nodes if node.site != absent])
        time.sleep(3)
    calendar.jump([0] * sites)
    calendar.try_all(rig.nodes)


@scenario([0, 1, 2], 40, false_clocks=True, crew=editing_crew)
def jumps_ahead(rig):
    through_jumps(rig, [[HOUR, HOUR, 0], [5 * DAY] * 3, [0, 3650 * DAY, 5 * DAY], [3650 * DAY] * 3])


@scenario([0, 1, 2], 40, false_clocks=True, crew=editing_crew)
def jumps_back(rig):
    through_jumps(rig, [[0, -HOUR, -HOUR], [-5 * DAY] * 3, [-1000 * DAY, -5 * DAY, 0], [-1000 * DAY] * 3])


@scenario([0, 0, 1, 2, 3, 4], 40, false_clocks=True, crew=editing_crew)
def jumps_about(rig):
    """Only just most sites jump, first one way and then the other, and at last no two clocks agree."""
    far = 5 * DAY
    through_jumps(rig, [[0, 0, far, far, far], [-far, -far, -far, 0, 0], [far, 2 * far, -far, HOUR, 3 * far]])


@scenario([0, 1, 2], 40, false_clocks=True, crew=editing_crew)
def two_clocks(rig):
    """One site is away and one of the two clocks left is wrong, from before or only since. Every date goes by the true time."""
    calendar = Calendar(rig)
    lasting = json.loads(rig.nodes[0].cli("key", "create", "lasting", "--json"))
    rig.nodes[0].cli("key", "expire", lasting["access_key_id"], "--in", "30m")
    for turn, (offset, seconds) in enumerate([(5 * DAY, 150), (HOUR, 80), (-5 * DAY, 80), (3650 * DAY, 20)]):
        wrong, right, absent = (rig.nodes[(turn + step) % 3] for step in range(3))
        if turn % 2:
            wrong.set_clock(offset)
            time.sleep(CALM)
        with rig.down([absent]) if turn == 1 else rig.cut(absent.site):
            end = time.monotonic() + seconds
            time.sleep(CALM)
            wrong.set_clock(offset)
            while time.monotonic() < end:
                time.sleep(CALM)
                calendar.try_all([wrong, right])
                for node in (wrong, right):
                    calendar.expect(200, node, "the key that lasts", lambda c: c.send("GET", ""), ("", lasting))
        wrong.set_clock(0)
        time.sleep(CALM)


def set_right(rig, offset):
    """All three clocks are wrong alike from the start, and then all but the last are set right."""
    calendar = Calendar(rig)
    with rig.away(0, 1, 2):
        calendar.start_wrong(offset)
        calendar.jump([0, 0, offset])
    time.sleep(CALM)
    calendar.try_all(rig.nodes)
    return calendar


def outlast(calendar, nodes):
    """Tries everything, until well after the two minutes in which an absent site's clock might still be remembered."""
    end = time.monotonic() + 170
    while time.monotonic() < end:
        time.sleep(CALM)
        calendar.try_all(nodes)
        nodes = nodes[::-1]


@scenario([0, 1, 2], 40, false_clocks=True, crew=editing_crew)
def left_behind(rig):
    """One of the two sites that were set right is killed. Their jump stands, so nothing that had run out is revived."""
    calendar = set_right(rig, -5 * DAY)
    with rig.down(rig.live(0)):
        outlast(calendar, rig.live(1, 2))
    time.sleep(CALM)
    calendar.try_all(rig.nodes)


@scenario([0, 1, 2], 40, false_clocks=True, crew=editing_crew)
def left_ahead(rig):
    """One of the two sites that were set right is cut off. Nothing expires early, even after the others restart.

    A node that restarts knows nothing of the absent clock, so from then on only the lives of objects and uploads are judged.
    """
    calendar = set_right(rig, 5 * DAY)
    _, right, wrong = rig.nodes
    with rig.cut(0):
        outlast(calendar, [right, wrong])
        with rig.away(1, 2):
            for restarted in ([wrong], [right], [wrong, right]):
                with rig.down(restarted):
                    pass
                time.sleep(CALM)
                for node in restarted:
                    calendar.follow(node)
                calendar.try_rules([right, wrong])
                calendar.try_rules([wrong, right])
            calendar.jump([0, 0, 0])
            calendar.skews = {}
    time.sleep(CALM)
    calendar.try_rules(rig.nodes)
