"""deploy/follow_load.py, between real nodes and moto's stand-in for EC2 and Auto Scaling."""

import contextlib
import random
import sys
from collections.abc import Iterator

import boto3
import pytest

from harness import paths, wait_until
from harness.services import emulators
from harness.system.process import Process

ENDLESS = "SELECT max(a.c_acctbal + b.c_custkey * c.c_acctbal) FROM customer a, customer b, customer c"


class Groups:
    """`spot` and `on-demand`, whose machines have loopback addresses."""

    def __init__(self, url: str):
        self.url = url
        self.ec2, self.scaling = (boto3.client(it, "us-east-1", endpoint_url=url) for it in ("ec2", "autoscaling"))
        block = f"127.{random.randrange(1, 255)}.0.0/16"
        network = self.ec2.create_vpc(CidrBlock=block)["Vpc"]["VpcId"]
        subnet = self.ec2.create_subnet(VpcId=network, CidrBlock=block)["Subnet"]["SubnetId"]
        machine = {"ImageId": self.ec2.describe_images()["Images"][0]["ImageId"], "InstanceType": "m6i.large"}
        self.ec2.create_launch_template(LaunchTemplateName="worker", LaunchTemplateData=machine)
        for name in ("spot", "on-demand"):
            sizes = {"MinSize": 0, "MaxSize": 3, "DesiredCapacity": 0}
            template = {"LaunchTemplateName": "worker", "Version": "1"}
            self.scaling.create_auto_scaling_group(
                AutoScalingGroupName=name, LaunchTemplate=template, VPCZoneIdentifier=subnet, **sizes
            )

    def addresses(self, name: str) -> list[str]:
        [group] = self.scaling.describe_auto_scaling_groups(AutoScalingGroupNames=[name])["AutoScalingGroups"]
        ids = [it["InstanceId"] for it in group["Instances"]]
        found = self.ec2.describe_instances(InstanceIds=ids)["Reservations"] if ids else []
        return [machine["PrivateIpAddress"] for it in found for machine in it["Instances"]]

    def update(self, name: str, **sizes: int) -> None:
        self.scaling.update_auto_scaling_group(AutoScalingGroupName=name, **sizes)

    @contextlib.contextmanager
    def following(self, cluster, *options: str) -> Iterator[Process]:
        command = [sys.executable, paths.ROOT / "deploy/follow_load.py", "--url", cluster.urls()[0], "--group=spot"]
        command += ["--every-seconds=0.2", "--shrink-after-seconds=1", "--fall-back-after-seconds=1", *options]
        env = {"AWS_ENDPOINT_URL": self.url, "AWS_DEFAULT_REGION": "us-east-1"}
        process = Process(command, cluster.folder / "follow_load.log", env=env)
        try:
            yield process
        finally:
            process.kill()


@pytest.fixture
def groups(tmp_path) -> Iterator[Groups]:
    with emulators.moto(tmp_path) as url:
        yield Groups(url)


def test_a_group_wakes_on_demand_without_spot_and_returns_once_spot_has_joined(groups, new_cluster, tpch):
    cluster = new_cluster(tpch, coordinator={"max_workers": 3}).start(1, 0)
    client = cluster.client()
    groups.update("spot", MaxSize=0)
    with groups.following(cluster, "--cores=64", "--on-demand-group=on-demand") as follower:
        client.submit(ENDLESS)
        query = client.submit("SELECT sum(n_nationkey) FROM nation")["id"]
        [address] = follower.wait_for(lambda: groups.addresses("on-demand"), "a machine on demand")
        cluster.add_worker(listen=f"{address}:0")
        assert client.result(query).rows == [(300,)]

        groups.update("spot", MaxSize=3)
        [address] = follower.wait_for(lambda: groups.addresses("spot"), "a spot machine")
        assert groups.addresses("on-demand")
        cluster.add_worker(listen=f"{address}:0")
        follower.wait_for(lambda: not groups.addresses("on-demand"), "the machine on demand to go")


def test_a_group_shrinks_by_its_idle_workers(groups, new_cluster, tpch):
    cluster = new_cluster(tpch).start(1, 0)
    client = cluster.client()
    groups.update("spot", DesiredCapacity=3, MinSize=1)
    addresses = groups.addresses("spot")
    cluster.add_worker(listen=f"{addresses[1]}:0")
    client.submit(ENDLESS)
    wait_until(lambda: any(it.get("attempts") for it in client.nodes().values()), "the worker to be busy")
    for address in addresses[::2]:
        cluster.add_worker(listen=f"{address}:0")
    cluster.wait_ready()

    with groups.following(cluster, "--cores=64") as follower:
        follower.wait_for(lambda: len(groups.addresses("spot")) == 1, "the group to shrink")
    assert groups.addresses("spot") == [addresses[1]]
