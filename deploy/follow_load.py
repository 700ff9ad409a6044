#!/usr/bin/env python3
"""Makes an EC2 Auto Scaling group, with one worker on each machine, follow holdfast_wanted_cores.

Run it on one stable machine. It needs boto3, and HOLDFAST_TOKEN if the cluster has users. While it is down, the groups
keep their sizes. docs/autoscaling.md has the steps.
"""

import argparse
import json
import logging
import math
import os
import re
import ssl
import time
import urllib.request
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

import boto3
from botocore.exceptions import BotoCoreError, ClientError

# The most ids that one filter of EC2 takes.
IDS_PER_REQUEST = 200


@dataclass
class Group:
    name: str
    desired: int
    least: int
    most: int
    # The ids of those that are starting or in service.
    machines: list[str]


class Follower:
    def __init__(self, options: argparse.Namespace):
        self.options = options
        self.scaling, self.ec2 = boto3.client("autoscaling"), boto3.client("ec2")
        self.wanted: list[tuple[float, int]] = []
        self.started = time.monotonic()
        self.short_since: float | None = None

    def step(self) -> None:
        now, options = time.monotonic(), self.options
        [cores] = re.findall(r"(?m)^holdfast_wanted_cores (\S+)", self.ask("/metrics"))
        self.wanted = [it for it in self.wanted if it[0] > now - options.shrink_after_seconds]
        self.wanted.append((now, math.ceil(float(cores) * options.share / options.cores)))
        wanted = max(machines for _, machines in self.wanted)
        may_shrink = now - self.started >= options.shrink_after_seconds

        spot = self.describe(options.group)
        self.resize(spot, wanted, may_shrink)
        if options.on_demand_group:
            # The spot group keeps asking for all, so these go as soon as it gets them.
            missing = max(wanted - len(spot.machines), 0)
            self.short_since = (self.short_since or now) if missing else None
            on_demand = self.describe(options.on_demand_group)
            if self.short_since and now - self.short_since < options.fall_back_after_seconds:
                missing = min(missing, on_demand.desired)
            elif on_demand.desired > missing:
                # They stay until the spot machines' workers have joined.
                missing = min(on_demand.desired, max(missing, wanted - len(self.workers_on(spot.machines))))
            self.resize(on_demand, missing, may_shrink)

    def resize(self, group: Group, wanted: int, may_shrink: bool) -> None:
        wanted = min(max(wanted, group.least), group.most)
        if wanted == group.desired or (wanted < group.desired and not may_shrink):
            return
        logging.info("%s goes from %d to %d machines", group.name, group.desired, wanted)
        # A lower size would let the group choose who goes. So this only takes back what it has not launched.
        present = min(len(group.machines), group.desired)
        if max(wanted, present) != group.desired:
            self.scaling.set_desired_capacity(AutoScalingGroupName=group.name, DesiredCapacity=max(wanted, present))
        if present > wanted:
            workers = self.workers_on(group.machines)
            stakes = {machine: (worker["attempts"], worker["unsaved_bytes"]) for machine, worker in workers.items()}
            for machine in sorted(group.machines, key=lambda it: stakes.get(it, (-1, 0)))[: present - wanted]:
                self.scaling.terminate_instance_in_auto_scaling_group(
                    InstanceId=machine, ShouldDecrementDesiredCapacity=True
                )

    def describe(self, name: str) -> Group:
        found = self.scaling.describe_auto_scaling_groups(AutoScalingGroupNames=[name])["AutoScalingGroups"]
        if not found:
            raise SystemExit(f"there is no Auto Scaling group {name}")
        [group] = found
        live = [it["InstanceId"] for it in group["Instances"] if re.match("Pending|InService", it["LifecycleState"])]
        return Group(name, group["DesiredCapacity"], group["MinSize"], group["MaxSize"], live)

    def workers_on(self, machines: list[str]) -> dict[str, dict[str, Any]]:
        """The active worker of each machine that has one. Workers must advertise their machines' private addresses."""
        nodes = json.loads(self.ask("/v1/cluster"))["nodes"]
        active = {urlsplit(it["url"]).hostname: it for it in nodes if (it["role"], it["state"]) == ("worker", "active")}
        workers = {}
        for first in range(0, len(machines), IDS_PER_REQUEST):
            ids = {"Name": "instance-id", "Values": machines[first : first + IDS_PER_REQUEST]}
            for reservation in self.ec2.describe_instances(Filters=[ids])["Reservations"]:
                for machine in reservation["Instances"]:
                    if worker := active.get(machine.get("PrivateIpAddress", "")):
                        workers[machine["InstanceId"]] = worker
        return workers

    def ask(self, path: str) -> str:
        token = os.environ.get("HOLDFAST_TOKEN")
        request = urllib.request.Request(self.options.url.rstrip("/") + path)
        if token:
            request.add_unredirected_header("Authorization", f"Bearer {token}")
        tls = ssl.create_default_context(cafile=self.options.tls_ca)
        with urllib.request.urlopen(request, timeout=10, context=tls) as answer:
            return answer.read().decode()


def parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--url", required=True, help="the balancer in front of the stable coordinators")
    parser.add_argument("--tls-ca", help="the certificates to trust, if not the system's")
    parser.add_argument("--group", required=True, help="the group of spot machines")
    parser.add_argument("--on-demand-group", help="a group that makes up for the machines which the first cannot get")
    parser.add_argument("--cores", type=int, required=True, help="of each machine")
    parser.add_argument("--share", type=float, default=1, help="these groups' part of the wanted cores")
    parser.add_argument("--shrink-after-seconds", type=float, default=90, help="how long fewer must have been wanted")
    parser.add_argument("--fall-back-after-seconds", type=float, default=30, help="how long spot must have been short")
    parser.add_argument("--every-seconds", type=float, default=10, help="the pause between two looks")
    return parser


def main() -> None:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    follower = Follower(options := parser().parse_args())
    while True:
        try:
            follower.step()
        except (OSError, ValueError, BotoCoreError, ClientError) as error:
            logging.warning("this step failed: %r", error)
        time.sleep(options.every_seconds)


if __name__ == "__main__":
    main()
