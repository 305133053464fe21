"""A member at the members' page: a browser, and S3 clients with which a test looks behind the page."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from browser import Browser
from harness import Cluster, iam_client, wait_for
from selenium.webdriver import ActionChains, Keys
from wire import read


class Member(Browser):
    def __init__(self, cluster: Cluster) -> None:
        ours = f"MAP *.test {cluster.host}, MAP *.localhost {cluster.host}"
        super().__init__(f"host-resolver-rules={ours}, MAP * ~NOTFOUND, EXCLUDE {cluster.host}")
        self.cluster, self.origin = cluster, f"http://store.test:{cluster.nodes[0].s3_port}"
        self.script, self.devtools = self.driver.execute_script, self.driver.execute_cdp_cmd

    def become_new(self, downloads: Path) -> None:
        """A new account with one bucket, in a new tab."""
        self.name = self.bucket = f"ada-{uuid.uuid4().hex[:8]}"
        self.key = self.cluster.new_key(self.name)
        self.s3, self.iam = self.cluster.s3(key=self.key), iam_client(self.cluster.nodes[0].s3_url, self.key)
        self.s3.create_bucket(Bucket=self.bucket)
        self.driver.switch_to.new_window("tab")
        self.devtools("Network.enable", {})
        self.devtools("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(downloads)})

    def put(self, objects: dict[str, bytes], **more: str) -> None:
        with ThreadPoolExecutor(8) as pool:
            list(
                pool.map(
                    lambda key: self.s3.put_object(Bucket=self.bucket, Key=key, Body=objects[key], **more), objects
                )
            )

    def stored(self) -> dict[str, bytes]:
        keys = [entry["Key"] for entry in self.s3.list_objects_v2(Bucket=self.bucket).get("Contents", [])]
        return {key: read(self.s3, self.bucket, key) for key in keys}

    def key_names(self) -> list[str]:
        return [key["UserName"] for key in self.iam.list_access_keys()["AccessKeyMetadata"]]

    def parts(self) -> list[list[int]]:
        """Without the part by which the page marks its own uploads."""
        uploads = self.s3.list_multipart_uploads(Bucket=self.bucket).get("Uploads", [])
        lists = [self.s3.list_parts(Bucket=self.bucket, Key=it["Key"], UploadId=it["UploadId"]) for it in uploads]
        return [[part["PartNumber"] for part in it.get("Parts", []) if part["PartNumber"] < 10_000] for it in lists]

    def sign_in(self, key: dict[str, str] | None = None) -> None:
        key = key or self.key
        self.driver.get(self.origin)
        self.type("[name=id]", key["access_key_id"])
        self.type("[name=secret]", key["secret_access_key"] + Keys.ENTER)

    def enter_bucket(self) -> None:
        self.sign_in()
        self.press(self.bucket)
        self.wait_for("h1", self.bucket)

    def shows(self, *names: str) -> None:
        wait_for(f"the names {names}", lambda: self.texts(".entries bdi") == list(names))

    def select(self, *names: str) -> None:
        find = "return [...document.querySelectorAll('input')].filter(e => e.ariaLabel === arguments[0])"
        for name in names:
            self.click_one(name, find, f"Select {name}")

    def drop(self, *paths: Path) -> None:
        """As from a file manager."""
        wait_for("the folder", lambda: self.texts(".entries, .empty"))
        data = {"items": [], "files": [str(path) for path in paths], "dragOperationsMask": 1}
        for step in ("dragEnter", "dragOver", "drop"):
            self.devtools("Input.dispatchDragEvent", {"type": step, "x": 300, "y": 300, "data": data})

    def block(self, *part_numbers: int) -> None:
        self.devtools("Network.setBlockedURLs", {"urls": [f"*partNumber={number}*" for number in part_numbers]})

    def keys(self, *keys: str) -> None:
        ActionChains(self.driver).send_keys(*keys).perform()

    def tab_to(self, label: str) -> None:
        def is_there() -> object:
            self.keys(Keys.TAB)
            return self.script("const e = document.activeElement; return e.ariaLabel ?? e.textContent") == label

        assert any(is_there() for _ in range(40)), f"the keyboard does not reach {label}"

    def complaints(self) -> list[str]:
        """What the browser has logged, but for answers that the page handles."""
        return [it["message"] for it in self.driver.get_log("browser") if it["source"] != "network"]
