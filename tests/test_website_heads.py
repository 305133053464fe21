"""An answer to HEAD has no body, in either version of HTTP."""

import subprocess

import pytest
from harness import make_certificate


@pytest.mark.parametrize("protocol", ["--http2", "--http1.1"])
def test_a_head_of_a_missing_page_gets_its_status(new_cluster, protocol):
    cluster = new_cluster(settings='[s3]\nwebsite_domains = ["web.test"]\n', partitions=16)
    cluster.settings += make_certificate(cluster.dir, "sites", "DNS:*.web.test")
    s3 = cluster.form().s3()
    s3.create_bucket(Bucket="site", ACL="public-read")
    s3.put_object(Bucket="site", Key="index.html", Body=b"home", ACL="public-read")
    s3.put_bucket_website(Bucket="site", WebsiteConfiguration={"IndexDocument": {"Suffix": "index.html"}})
    host = f"site.web.test:{cluster.nodes[0].s3_port}"

    def head(path):
        command = ["curl", "-sSI", protocol, "--noproxy", "*", "--cacert", cluster.dir / "sites.crt", "-m", "20"]
        command += ["--resolve", f"{host}:{cluster.host}", "-o", "/dev/null", "-w", "%{http_code}"]
        ran = subprocess.run([*command, f"https://{host}{path}"], capture_output=True, text=True, check=False)
        return ran.stdout, ran.stderr

    assert [head("/"), head("/missing")] == [("200", ""), ("404", "")]
