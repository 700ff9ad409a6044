"""The store machine: SeaweedFS, with each object on two of its three volume servers."""

from check.cluster.process import Process, program
from check.plan import VOLUME_SERVERS, Plan

CREDENTIALS = {"AWS_ACCESS_KEY_ID": "check", "AWS_SECRET_ACCESS_KEY": "check"}


def processes(plan: Plan) -> dict[str, Process]:
    weed = program("weed")
    master = f"-master=127.0.0.1:{plan.port('master')}"
    commands = {
        "master": [
            "master",
            f"-port={plan.port('master')}",
            "-mdir=.",
            "-peers=none",
            "-defaultReplication=001",
            "-volumeSizeLimitMB=1024",
            "-telemetry=false",
        ],
        "gateway": [
            "filer",
            f"-port={plan.port('filer')}",
            master,
            "-defaultStoreDir=.",
            "-s3",
            f"-s3.port={plan.port('s3')}",
            "-s3.ip.bind=0.0.0.0",
            "-s3.port.iceberg=0",
            "-s3.port.lance=0",
        ],
    }
    for n in range(VOLUME_SERVERS):
        commands[f"volume{n}"] = ["volume", f"-port={plan.port('volume', n)}", master, "-dir=.", "-max=2000"]
    return {
        name: Process(
            [weed, "-logtostderr", *command, "-ip=127.0.0.1"],
            plan.data / name,
            plan.out / f"store-{name}.log",
            CREDENTIALS | {"GOMAXPROCS": "4"},
        )
        for name, command in commands.items()
    }
