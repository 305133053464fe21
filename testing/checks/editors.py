"""Clients that change tags and ACLs, have objects expire, delete in batches and copy objects that others are changing."""

import base64
import dataclasses
import hashlib
import os
import random
import time

from clients import BUCKET, Client, md5, once_key, tags
from edits import ACLS, DOOMED, KEPT

# A write that failed may land at any time, and so excuses much. Fresh keys, every few seconds, keep the rules sharp.
GENERATION = 8
EDITED = "edited/"


def tag_xml(name, value):
    return f"<Tag><Key>{name}</Key><Value>{value}</Value></Tag>"


def new_tag(fate=None):
    return f"{fate or random.choice([KEPT, KEPT, DOOMED])}-{os.urandom(6).hex()}"


class Editor(Client):
    """A tag is sent as two: the object's fate, for the lifecycle rule, and a value that nobody else sends."""

    def send_xml(self, method, key, resource, xml):
        checksum = {"content-md5": base64.b64encode(hashlib.md5(xml.encode()).digest()).decode()}
        return self.send(method, key, {resource: ""}, xml.encode(), checksum)

    def put_tagged(self, key, fate=None):
        body, tag, acl = os.urandom(random.choice([100, 5000, 20000])), new_tag(fate), random.choice(ACLS)
        headers = {"x-amz-tagging": "fate={}&id={}".format(*tag.split("-")), "x-amz-acl": acl}
        sent = {"etag": md5(body), "digest": md5(body), "size": len(body), "tag": tag, "acl": acl}
        return self.record("PUT", key, lambda _: self.send("PUT", key, body=body, headers=headers), **sent)

    def put_tags(self, key, fate=None):
        tag = new_tag(fate)
        xml = f"<Tagging><TagSet>{''.join(map(tag_xml, ['fate', 'id'], tag.split('-')))}</TagSet></Tagging>"
        return self.record("PUT tags", key, lambda _: self.send_xml("PUT", key, "tagging", xml), tag=tag, etag="")

    def put_acl(self, key):
        acl = random.choice(ACLS)
        self.record(
            "PUT acl", key, lambda _: self.send("PUT", key, {"acl": ""}, b"", {"x-amz-acl": acl}), acl=acl, etag=""
        )

    def get_tags(self, key):
        def action(request):
            xml = self.send("GET", key, {"tagging": ""})[1].decode()
            found = dict(zip(tags("Key", xml), tags("Value", xml)))
            request.tag = f"{found.get('fate')}-{found.get('id')}"

        return self.record("GET tags", key, action, etag="")

    def get_acl(self, key):
        def action(request):
            request.acl = ACLS[b"AllUsers" in self.send("GET", key, {"acl": ""})[1]]

        return self.record("GET acl", key, action, etag="")

    def put_rule(self):
        """Rules are applied as soon as they are put, so each of these starts a pass over the bucket."""
        which = f"<Filter><And><Prefix>{EDITED}</Prefix>{tag_xml('fate', DOOMED)}</And></Filter>"
        when = "<Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>"
        rule = f"<Rule><ID>{os.urandom(6).hex()}</ID>{which}<Status>Enabled</Status>{when}</Rule>"
        xml = f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>"
        self.record("PUT rule", "", lambda _: self.send_xml("PUT", "", "lifecycle", xml))

    def delete_batch(self, keys):
        """Is recorded as one deletion for each key. As on S3, a reply of 200 may still refuse some of them."""
        xml = "<Delete>{}</Delete>".format("".join(f"<Object><Key>{key}</Key></Object>" for key in keys))
        batch = self.attempt("DELETE", "", lambda _: self.send_xml("POST", "", "delete", xml))
        if batch.status != 200 or batch.ok:
            self.load.requests.extend(dataclasses.replace(batch, key=key) for key in keys)
            return
        for key in keys:
            errors = [error for error in tags("Error", self.refusal) if tags("Key", error) == [key]]
            error = ": ".join(tags("Code", errors[0]) + tags("Message", errors[0])) if errors else ""
            status = 503 if error.startswith("ServiceUnavailable") else 200
            self.load.requests.append(dataclasses.replace(batch, key=key, ok=not errors, status=status, error=error))

    def copy(self, source):
        def action(request):
            reply = self.send("PUT", request.key, headers={"x-amz-copy-source": f"{BUCKET}/{source}"})[1]
            [request.etag] = tags("ETag", reply.decode())

        self.record("COPY", f"copied/{os.urandom(6).hex()}", action, source=source)

    def read_back(self, key):
        return self.get(key) and (not key.startswith(EDITED) or (self.get_tags(key) and self.get_acl(key)))

    def edit_step(self):
        generation = max(0, int(self.load.now() / GENERATION) - random.choice([0, 0, 0, 0, 1, 4]))
        key = f"{EDITED}{generation:03}/{random.randrange(random.choice([2, 30, 30]))}"
        draw = random.random()
        if draw < 0.92:
            steps = [self.put_tagged, self.delete, self.put_tags, self.put_acl, self.get_tags, self.get_acl, self.get]
            random.choices(steps, [14, 2, 16, 10, 24, 14, 12])[0](key)
        elif draw < 0.94:
            self.list(key[: key.rindex("/") + 1])
        elif draw < 0.96:
            old = random.randrange(len(self.load.once))
            self.delete_batch([key, f"warm/{random.randrange(100)}", f"hot/{old % 4}", once_key(old - old % 2)])
        else:
            self.copy(random.choice([f"large/{random.randrange(4)}", f"hot/{random.randrange(4)}"]))

    def rule_step(self):
        self.put_rule()
        self.connection.close()  # Its node may be restarted before the next one.
        time.sleep(random.uniform(1, 6))


def editing_crew(_):
    return [Client.small_step] * 6 + [Editor.edit_step] * 8 + [Client.large_step, Editor.rule_step]


def slow_crew(number):
    return editing_crew(number) + [Client.slow_step] * 2


def wide_crew(number):
    """Fewer clients at each of many nodes. One node in three also gets large objects, and one in thirteen rules."""
    rare = [Client.large_step] * (number % 3 == 0) + [Editor.rule_step] * (number % 13 == 0)
    return [Client.small_step] * 4 + [Editor.edit_step] * 2 + rare
