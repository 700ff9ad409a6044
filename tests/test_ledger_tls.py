"""A ledger on an etcd that takes only TLS, and only clients with a certificate."""

from harness.cluster.security import Security
from harness.paths import tool
from harness.system.process import Process, free_port


def test_a_coordinator_needs_its_certificate(tmp_path, new_cluster, tpch):
    security, address = Security(tmp_path), f"127.0.0.1:{free_port()}"
    ca, cert, key = (security.settings[name] for name in ("tls_ca", "tls_cert", "tls_key"))
    command = [
        tool("etcd"),
        f"--data-dir={tmp_path / 'etcd'}",
        f"--listen-client-urls=https://{address}",
        f"--advertise-client-urls=https://{address}",
        f"--listen-peer-urls=http://127.0.0.1:{free_port()}",
        *("--client-cert-auth", f"--trusted-ca-file={ca}", f"--cert-file={cert}", f"--key-file={key}"),
    ]
    etcd = Process(command, tmp_path / "etcd.log")
    try:
        known = new_cluster(tpch, ledger=f"etcds://{address}/prefix?ca={ca}&cert={cert}&key={key}").start(workers=1)
        assert known.client(patience=60).query("SELECT count(*) FROM nation").rows == [(25,)]

        stranger = new_cluster(tpch, ledger=f"etcds://{address}/prefix?ca={ca}")
        stranger.add_coordinator()
        assert stranger.client().request("GET", "/v1/queries").json()["error"]["code"] == "LEDGER_UNAVAILABLE"
    finally:
        etcd.kill()
