"""python -m check: see README.md."""

import argparse
import sys
from pathlib import Path

from check.plan import Plan


def _path(text: str) -> Path:
    return Path(text).resolve()


def _addresses(text: str) -> tuple[str, ...]:
    return tuple(text.split(","))


def _parser() -> argparse.ArgumentParser:
    out = argparse.ArgumentParser(add_help=False)
    out.add_argument("--out", type=_path, required=True, help="the folder for the record, the logs and the verdict")
    run = argparse.ArgumentParser(add_help=False, parents=[out])
    run.add_argument("--seed", type=int, required=True)
    run.add_argument("--seconds", type=int, required=True, help="how long the faults overlap")
    run.add_argument("--harsh", action="store_true", help="more kinds of request and fault, and then the sieges")
    run.add_argument("--binary", type=_path, default="target/release/holdfast")
    part = argparse.ArgumentParser(add_help=False, parents=[run])
    part.add_argument("--store", required=True, help="the address of the store's machine")
    part.add_argument("--ledgers", type=_addresses, required=True, help="three addresses, with commas")
    part.add_argument("--engines", type=_addresses, required=True, help="four or more addresses, with commas")
    part.add_argument("--start", type=float, required=True, help="the Unix time at which load and faults begin")
    part.add_argument("--base-port", type=int, default=4000, help="20 ports from here, and from 10,000 above, are used")
    part.add_argument("--data", type=_path, required=True, help="the folder for this machine's data")
    parser = argparse.ArgumentParser(prog="python -m check")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("local", parents=[run], help="run everything on this machine, as root")
    machine = commands.add_parser("machine", parents=[part], help="be one machine of several")
    machine.add_argument("--me", required=True, help="this machine's address")
    commands.add_parser("client", parents=[part], help="be the machine that sends the load, records and judges")
    commands.add_parser("judge", parents=[out], help="judge a record again")
    return parser


def main() -> int:
    # Each command imports only what it needs, because a machine's start is part of its recovery from a power loss.
    options = vars(_parser().parse_args())
    command, me = options.pop("command"), options.pop("me", None)
    if command == "local":
        from check.cluster import local

        return local.run(**options)
    if command != "judge":
        plan = Plan(**options)
        plan.data.mkdir(parents=True, exist_ok=True)
        plan.out.mkdir(parents=True, exist_ok=True)
    if command == "machine":
        from check.cluster.machine import Machine

        Machine(plan, next(name for name, address in plan.machines.items() if address == me)).run()
        return 0
    from check.clients.load import Load
    from check.judge.verdict import judge

    if command == "client":
        Load(plan).run()
    return 0 if judge(options["out"]) else 1


if __name__ == "__main__":
    sys.exit(main())
