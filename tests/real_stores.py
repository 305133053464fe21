"""A real Garage and a real SeaweedFS on the loopback, for imports to copy."""

import json
import os
import shutil
import subprocess
from pathlib import Path

from botocore.exceptions import BotoCoreError, ClientError
from harness import conda_program, private_address, run, s3_client, wait_for
from other_store import expect_nothing

# Garage takes only keys of this form.
KEY = {"access_key_id": "GK" + "0a" * 12, "secret_access_key": "0b" * 32}
S3_PORT = 13900


class RealStore:
    def __init__(self, folder: Path) -> None:
        self.dir, self.host = folder, private_address()
        self.url = f"http://{self.host}:{S3_PORT}"
        with open(folder / "log", "w") as log:
            command, environment = self.prepare(), {"HOME": str(folder)}
            self.process = subprocess.Popen(command, cwd=folder, env=environment, stdout=log, stderr=log)
        self.s3 = s3_client(self.url, KEY, request_checksum_calculation="when_required")
        self.s3.meta.events.register("before-send.s3", expect_nothing)
        try:
            self.set_up()
            wait_for("the store to take an object", self.serves)
        except BaseException:
            self.close()
            raise

    def prepare(self) -> list[str]:
        """Writes its settings, and gives the command that starts it."""
        raise NotImplementedError

    def set_up(self) -> None:
        """Whatever it needs once it runs."""

    def serves(self) -> bool:
        assert self.process.poll() is None, (self.dir / "log").read_text()
        try:
            if not self.s3.list_buckets()["Buckets"]:
                self.s3.create_bucket(Bucket="probe")
            self.s3.put_object(Bucket="probe", Key="probe", Body=os.urandom(10_000))
        except (BotoCoreError, ClientError):
            return False
        return True

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)


class Garage(RealStore):
    def prepare(self) -> list[str]:
        (self.dir / "garage.toml").write_text(f"""
            metadata_dir = "{self.dir}/meta"
            data_dir = "{self.dir}/data"
            db_engine = "sqlite"
            replication_factor = 1
            rpc_bind_addr = "{self.host}:13901"
            rpc_public_addr = "{self.host}:13901"
            rpc_secret = "{os.urandom(32).hex()}"
            s3_api = {{ s3_region = "us-east-1", api_bind_addr = "{self.host}:{S3_PORT}" }}
        """)
        self.command = [str(conda_program("garage")), "--config", str(self.dir / "garage.toml")]
        return [*self.command, "server"]

    def set_up(self) -> None:
        wait_for("Garage to listen", lambda: run(*self.command, "status", check=False).returncode == 0)
        node = run(*self.command, "node", "id", "--quiet").stdout.split("@")[0]
        run(*self.command, "layout", "assign", "--zone", "home", "--capacity", "1G", node)
        run(*self.command, "layout", "apply", "--version", "1")
        run(*self.command, "key", "import", "--yes", *KEY.values())
        run(*self.command, "key", "allow", "--create-bucket", KEY["access_key_id"])


class Seaweed(RealStore):
    def prepare(self) -> list[str]:
        key = {"accessKey": KEY["access_key_id"], "secretKey": KEY["secret_access_key"]}
        operator = {"name": "operator", "credentials": [key], "actions": ["Admin"]}
        (self.dir / "s3.json").write_text(json.dumps({"identities": [operator]}))
        flags = (
            f"-dir={self.dir} -ip={self.host} -ip.bind={self.host} -master.telemetry=false "
            f"-master.volumeSizeLimitMB=16 -volume.max=100 -volume.minFreeSpace=0 -filer.localSocket=filer.sock "
            f"-s3 -s3.config=s3.json -s3.port={S3_PORT} -s3.port.iceberg=0 -s3.localSocket=s3.sock"
        )
        # It names sockets in /tmp after these ports, so no two stores may have the same.
        first = 20_000 + 4 * (int.from_bytes(os.urandom(2)) % 3000)
        ports = dict(enumerate(["master", "volume", "filer", "s3"], first))
        self.sockets = [Path(f"/tmp/seaweedfs-{name}-grpc-{port}.sock") for port, name in ports.items()]
        more = [f"-{name}.port.grpc={port}" for port, name in ports.items()]
        return [str(conda_program("weed")), "server", *flags.split(), *more]

    def close(self) -> None:
        super().close()
        for socket in self.sockets:
            socket.unlink(missing_ok=True)
