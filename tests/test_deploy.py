"""What can be checked of deploy/ and the workflows without Docker, Kubernetes or GitHub."""

import contextlib
import functools
import json
import re
import shutil
import signal
import ssl
import subprocess
import tomllib
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

from harness import go, paths, wait_until
from harness.cluster.pods import Pods
from harness.cluster.security import Security

CHART = paths.ROOT / "deploy/helm"
PACKAGE = tomllib.loads((paths.ROOT / "Cargo.toml").read_text())["workspace"]["package"]
REQUIRED = {
    "image": {"repository": "registry.example/holdfast"},
    "store": "s3://lake/store",
    "tables": "s3://lake/tables",
}
POOLS = {
    "spot": None,
    "small": {"replicas": 1, "cores": 1, "memoryGiB": 1.5, "nodeSelector": {"size": "small"}},
    "large": {"replicas": 1, "maxReplicas": 100, "cores": 2, "settings": {"cache-disk": 10_000_000}},
}
WITH_RULES = {
    "tables": "",
    "catalogs": {"lake": "s3://lake/tables"},
    "access": '[[rule]]\ntable = "supplier"\nallow = []\n\n[[rule]]\nallow = ["read"]\n',
    "limits": '[[user]]\nname = "bob"\nquery_max_scan_physical_bytes = "1kB"\n',
    "ingress": {"host": "sql.example.org", "className": "nginx"},
    "extraVolumes": [{"name": "more", "secret": {"secretName": "holdfast-users"}}],
    "extraVolumeMounts": [{"name": "more", "mountPath": "/etc/more"}],
    "settings": {"users": "/etc/more/users.toml"},
    "podAnnotations": {"example.org/team": "data"},
    "podLabels": {"azure.workload.identity/use": "true"},
    "monitoring": {"dashboardLabels": {"grafana_dashboard": "1"}},
}


def helm(*words: object, values: dict, version: str = "1.35.0") -> str:
    command = [go.program("helm"), *words, CHART, "--kube-version", version, "--values", "-"]
    return subprocess.check_output(command, input=json.dumps(REQUIRED | values), text=True)


def render(**values: object) -> list[dict]:
    return [resource for resource in yaml.safe_load_all(helm("template", "sql", values=values)) if resource]


def test_a_bare_off_turns_reuse_off():
    settings = yaml.safe_load("reuse: off")
    assert "--reuse=off" in helm("template", "sql", values={"coordinators": {"settings": settings}})


@pytest.mark.parametrize(
    "values",
    [
        {"workers": {"pools": {"spot": {"maxreplicas": 9}}}},
        {"workers": {"defaults": {"replicas": "many"}}},
        {"podlabels": {}},
        {"etcd": {"bootstrap": "false"}},
    ],
)
def test_a_misspelt_value_is_refused(values, capfd):
    with pytest.raises(subprocess.CalledProcessError):
        render(**values)
    assert "schema" in capfd.readouterr().err


def test_every_pod_gets_the_labels_but_none_that_would_change_its_selection():
    resources = render(podLabels={"team": "data", "app.kubernetes.io/component": "other"})
    specs = [it["spec"] for it in resources if it["kind"] in ("Deployment", "StatefulSet")]
    labels = [spec["template"]["metadata"]["labels"] for spec in specs]
    assert len(specs) == 4 and labels == [spec["selector"]["matchLabels"] | {"team": "data"} for spec in specs]


def test_the_fallback_and_the_rights_in_kubernetes_can_be_done_without():
    text = helm("template", "sql", values={"spot": {"fallBackToOnDemand": False}, "workers": {"manageOwnPod": False}})
    assert not re.search("on-demand|rbac|Admission|serviceAccountToken|--pod", text)
    # A selector of one's own stands as it is.
    for selector in ({"holdfast/capacity": None, "lifecycle": "spot"}, {"holdfast/capacity": "cheap"}):
        assert "affinity" not in helm("template", "sql", values={"spot": {"nodeSelector": selector}})


def test_the_dashboard_has_sound_queries_of_metrics_that_exist(new_cluster, tpch, tmp_path):
    panels = json.loads((CHART / "dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    rules = [{"record": f"q{n}", "expr": it.replace("$__rate_interval", "1m")} for n, it in enumerate(queries)]
    (tmp_path / "rules.json").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    subprocess.run([paths.tool("promtool"), "check", "rules", tmp_path / "rules.json"], check=True)

    cluster = new_cluster(tpch).start(1, 1)
    cluster.client().query("SELECT count(DISTINCT l_partkey) FROM lineitem")

    def missing() -> list[str]:
        text = "".join(urllib.request.urlopen(f"{node.url}/metrics").read().decode() for node in cluster.nodes)
        named = {name for query in queries for name in re.findall(r"holdfast_\w+", query)}
        values = {
            it for query in queries for choice in re.findall(r'\w=~?"([\w|]+)"', query) for it in choice.split("|")
        }
        labels = {it for query in queries for by in re.findall(r"by \((.*?)\)", query) for it in by.split(", ")}
        assert len(named) > 20
        patterns = (
            [rf"(?m)^{name}[ {{]" for name in named] + [f'="{it}"' for it in values] + [f'{it}="' for it in labels]
        )
        return [pattern for pattern in patterns if not re.search(pattern, text)]

    wait_until(lambda: not any("query_seconds" in it for it in missing()), "the query to be counted")
    assert missing() == []


def test_coordinators_expect_more_workers_only_if_a_pool_autoscales():
    assert "--max-workers" not in helm("template", "sql", values={})
    assert helm("template", "sql", values={"workers": {"pools": POOLS}}).count("--max-workers=101") == 2


def test_a_coordinator_is_told_the_memory_of_its_pod():
    assert helm("template", "sql", values={"coordinators": {"memoryGiB": 1.5}}).count("--memory=1536MiB") == 2


def test_the_chart_takes_a_coordinator_out_by_its_readiness_and_restarts_it_only_by_its_health():
    pods = [
        it["spec"]["template"]["spec"]
        for it in render()
        if it["metadata"]["name"].endswith("coordinators") and it["kind"] == "Deployment"
    ]
    probes = [
        [pod["containers"][0][f"{kind}Probe"]["httpGet"]["path"] for kind in ("readiness", "liveness")] for pod in pods
    ]
    assert probes == [["/v1/ready", "/v1/health"]] * 2
    for cloud in ("aws", "azure"):
        resources = render(cloud=cloud, service={"type": "LoadBalancer"})
        [service] = [it for it in resources if (it["kind"], it["metadata"]["name"]) == ("Service", "sql")]
        assert "/v1/ready" in service["metadata"]["annotations"].values()


def test_the_ingress_has_the_rules_that_are_tested_with_haproxy_and_repeats_no_put():
    ingresses = [it for it in render(ingress={"host": "sql.example.org"}) if it["kind"] == "Ingress"]
    by_path = {it["spec"]["rules"][0]["http"]["paths"][0]["path"]: it["metadata"]["annotations"] for it in ingresses}
    repeats = {path: it["nginx.ingress.kubernetes.io/proxy-next-upstream"] for path, it in by_path.items()}
    assert repeats == {"/": "error timeout", "/v1/queries": "off"}
    tested = {line.strip() for line in (paths.ROOT / "deploy/haproxy.cfg").read_text().splitlines()}
    assert set(by_path["/"]["haproxy.org/backend-config-snippet"].splitlines()) < tested


def test_the_dockerfile_passes_its_linter_and_has_the_right_compiler():
    subprocess.run([paths.tool("hadolint"), paths.ROOT / "deploy/Dockerfile"], check=True)
    assert f"FROM rust:{PACKAGE['rust-version']}-" in (paths.ROOT / "deploy/Dockerfile").read_text()


def test_the_workflows_pass_their_linter():
    workflows = list((paths.ROOT / ".github/workflows").iterdir())
    subprocess.run([go.program("actionlint"), *workflows], check=True)
    assert all(f"rust:{PACKAGE['rust-version']}-" in workflow.read_text() for workflow in workflows)


def test_the_chart_has_the_engines_version():
    chart = yaml.safe_load((CHART / "Chart.yaml").read_text())
    assert chart["version"] == chart["appVersion"] == PACKAGE["version"]


@pytest.mark.parametrize(
    "values",
    [
        {},
        {"ledger": "etcd://mine:2379", "serviceAccount": {"create": False, "name": "mine"}},
        {"workers": {"pools": POOLS}, "etcd": {"replace": 0, "storageClass": "ssd"}, "monitoring": {"operator": True}},
        WITH_RULES,
    ],
    ids=["defaults", "own etcd", "everything", "rules and ingress"],
)
def test_the_chart_fits_the_schemas_of_kubernetes(values):
    helm("lint", "--strict", values=values)
    resources = render(**values)
    assert any(resource["kind"] == "StatefulSet" for resource in resources) == ("ledger" not in values)
    for resource in resources:
        if resource["kind"] == "PrometheusRule":
            assert resource["spec"] == yaml.safe_load((CHART / "alerts.yaml").read_text())
        elif resource["kind"] == "ScaledObject":
            assert resource["spec"]["scaleTargetRef"]["name"] in {other["metadata"]["name"] for other in resources}
            assert "holdfast_wanted_cores{" in resource["spec"]["triggers"][0]["metadata"]["query"]
        elif resource["kind"] != "PodMonitor":
            kubernetes_validate.validate(resource, "1.35", strict=True)


@pytest.mark.parametrize(
    ("version", "values", "source", "seconds"),
    [
        ("1.35.0", {}, [], 13),
        ("1.35.0-gke.1014001", {}, ["gcp"], 13),
        ("1.35.0-eks-5e0fdde", {}, ["aws"], 100),
        ("1.35.0", {"cloud": "azure"}, ["azure"], 25),
        ("1.35.0-eks-5e0fdde", {"cloud": "none", "noticeSeconds": 40}, [], 40),
    ],
)
def test_the_chart_fits_notices_to_the_cloud(version, values, source, seconds):
    text = helm("template", "sql", values=values, version=version)
    assert re.findall(r"--notice-source=(\w+)", text) == source * 3
    assert re.findall(r"--notice-seconds=(\w+)", text) == [str(seconds)] * 3
    assert text.count(f"terminationGracePeriodSeconds: {seconds + 5}\n") == 3


def test_nodes_work_with_the_ipv6_address_that_a_pod_is_given(new_cluster, tpch):
    text = helm("template", "sql", values={})
    assert set(re.findall(r"[\w=:/-]*\$\(POD_IP\):", text)) == {"--listen=$(POD_IP):"}
    cluster = new_cluster(tpch, address="::1").start(1, 1)
    assert cluster.client().query("SELECT count(*) FROM nation").rows == [(25,)]


def test_each_alert_fires_for_its_trouble_and_not_otherwise():
    subprocess.run([paths.tool("promtool"), "test", "rules", CHART / "alerts.test.yaml"], check=True)
    alerts = re.findall(r"alert: (\w+)", (CHART / "alerts.yaml").read_text())
    assert set(alerts) == set(re.findall(r'alertname="(\w+)"', (CHART / "alerts.test.yaml").read_text()))


@pytest.fixture
def security(tmp_path) -> Security:
    return Security(tmp_path / "security", "DNS:nodes.holdfast.internal")


@pytest.fixture
def values(tmp_path, tpch, request) -> dict:
    places = {"store": f"file://{tmp_path}/store", "tables": str(tpch)}
    if hasattr(request, "param"):
        places |= request.param | {"catalogs": {"lake": str(tpch)}}
    return places | {"coordinators": {"stableReplicas": 1, "spotReplicas": 1}, "workers": {"pools": POOLS}}


@pytest.fixture
def pods(tmp_path, values, security) -> Iterator[Pods]:
    text = {name: Path(file).read_text() for name, file in security.settings.items()}
    secrets = {
        "holdfast-environment": security.env,
        "holdfast-users": {"users.toml": text["users"]},
        "holdfast-tls": {"tls.crt": text["tls_cert"], "tls.key": text["tls_key"], "ca.crt": text["tls_ca"]},
    }
    with contextlib.closing(Pods(tmp_path, render(**values, etcd={"bootstrap": True}), secrets)) as pods:
        for pod in pods.all:
            pods.start(pod)
        for pod in pods.all:
            wait_until(functools.partial(pod.passes, "readinessProbe"), f"{pod.name} to be ready")
        yield pods


def ask(address: str, security: Security, path: str, body: dict | None = None, user: str = "root") -> str:
    tls = ssl.create_default_context(cafile=security.ca_file)
    tls.check_hostname = False
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    headers = {"Authorization": f"Bearer {security.tokens[user]}"}
    options = {"data": json.dumps(body).encode(), "method": "PUT"} if body else {}
    request = urllib.request.Request(f"https://{address}:8080{path}", headers=headers, **options)
    return opener.open(request, timeout=120).read().decode()


def assert_answers(pods: Pods, security: Security, query: str, table: str = "nation") -> None:
    front = functools.partial(ask, pods.behind("sql")[0].address, security)

    def answer() -> str | None:
        with contextlib.suppress(urllib.error.HTTPError):
            front(f"/v1/queries/{query}", {"sql": f"SELECT sum(n_nationkey) FROM {table}"})
            return page if "rows" in (page := front(f"/v1/queries/{query}/pages/0")) else None

    assert "[[300]]" in wait_until(answer, "an answer")


def test_the_pods_make_a_cluster_that_answers_has_the_metrics_and_drains(pods, security):
    assert_answers(pods, security, "q")
    nodes = [pod for pod in pods.all if pod not in pods.behind("sql-etcd")]
    assert all(node.passes("livenessProbe") for node in nodes)
    known = json.loads(ask(nodes[0].address, security, "/v1/cluster"))["nodes"]
    assert sorted(node["pool"] for node in known if node["role"] == "worker") == ["large", "small"]

    metrics = "".join(ask(node.address, security, "/metrics") for node in nodes)
    watched = (CHART / "alerts.yaml").read_text() + (CHART / "templates/workers.yaml").read_text()
    # A histogram's labels appear only once they have occurred.
    wanted = re.findall(r'holdfast_\w+(?:\{event="\w+"\})?', watched)
    assert [name for name in wanted if not re.search(rf"(?m)^{re.escape(name)}[ {{]", metrics)] == []

    for node in nodes:
        node.process.signal(signal.SIGTERM)
    assert [node.process.wait() for node in nodes] == [0] * 4


@pytest.mark.parametrize("values", [WITH_RULES], indirect=True, ids=["rules"])
def test_the_pods_need_only_named_catalogs_and_obey_the_charts_rules_and_limits(pods, security):
    assert_answers(pods, security, "q", "lake.default.nation")
    front = functools.partial(ask, pods.behind("sql")[0].address, security, user="bob")
    with pytest.raises(urllib.error.HTTPError, match="403"):
        front("/v1/queries/denied", {"sql": "TABLE lake.default.supplier"})
    front("/v1/queries/large", {"sql": "SELECT max(length(l_comment)) FROM lake.default.lineitem"})
    wait_until(lambda: "query_max_scan_physical_bytes" in front("/v1/queries/large"), "the limit", interval=0.2)


def test_a_member_of_etcd_that_has_lost_its_disk_returns_only_as_a_new_one(pods, values, security):
    pods.resources = render(**values)
    kept, lost, other = pods.behind("sql-etcd")

    def restart(pod) -> None:
        pods.start(pod)
        wait_until(functools.partial(pod.passes, "readinessProbe"), f"{pod.name} to be ready")

    def etcdctl(*words: str) -> str:
        done = subprocess.run([paths.tool("etcdctl"), f"--endpoints={kept.address}:2379", *words], capture_output=True)
        return done.stdout.decode() if done.returncode == 0 else ""

    kept.process.kill()
    restart(kept)
    lost.process.kill()
    shutil.rmtree(lost.folder)
    with pytest.raises(subprocess.CalledProcessError):
        pods.start(lost)

    members = wait_until(lambda: etcdctl("member", "list"), "the members")
    identity = re.search(rf"(?m)^(\w+), started, {lost.name},", members)[1]
    wait_until(lambda: etcdctl("member", "remove", identity), "the removal")
    wait_until(lambda: etcdctl("member", "add", lost.name, f"--peer-urls=http://{lost.address}:2380"), "the addition")
    pods.resources = render(**values, etcd={"replace": 1})
    restart(lost)
    other.process.kill()
    assert_answers(pods, security, "after")


def test_a_member_of_etcd_that_is_older_than_the_store_waits_unless_that_is_accepted(pods, values, tmp_path):
    pods.close()
    (tmp_path / f"store/cluster/sequences/{2**40}.later.0").touch()
    member = pods.behind("sql-etcd")[0]
    with ThreadPoolExecutor() as pool:
        starting = pool.submit(pods.start, member)
        wait_until(lambda: starting.done() or "The member waits" in member.init_log.read_text(), "the check")
        assert not starting.done()
        member.process.kill()

    pods.resources = render(**values, etcd={"acceptOldDisks": True})
    pods.start(member)
