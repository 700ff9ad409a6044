"""Runs a 3-member etcd and a replicated S3 service, for the length of a command or until interrupted."""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from .etcd import Etcd
from .s3 import BUCKET, S3


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/services", description=__doc__)
    parser.add_argument("--address", default="127.0.0.1", help="the address to listen on")
    parser.add_argument("command", nargs=argparse.REMAINDER, help="runs with the variables that are otherwise printed")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        tempfile.TemporaryDirectory(prefix="holdfast-services-") as folder,
        Etcd(Path(folder), address=arguments.address) as etcd,
        S3(Path(folder), address=arguments.address) as s3,
    ):
        env = {"HOLDFAST_TEST_ETCD": etcd.url, "HOLDFAST_TEST_S3": f"s3://{BUCKET}", **s3.env}
        if arguments.command:
            return subprocess.run(arguments.command, env=os.environ | env).returncode
        print("export", *(f"{name}={value}" for name, value in s3.env.items()))
        print(f"holdfast up --dir DIR --ledger {etcd.url} --store s3://{BUCKET}/store", flush=True)
        with contextlib.suppress(KeyboardInterrupt):
            signal.pause()
    return 0


if __name__ == "__main__":
    sys.exit(main())
