"""The command-line options that the benchmarks share."""

import argparse
import time
from collections.abc import Callable
from pathlib import Path

from harness import paths

Options = argparse.Namespace
Commands = argparse._SubParsersAction


def add_command(commands: Commands, name: str, run: Callable[[Options], bool]) -> argparse.ArgumentParser:
    """`run` returns whether every answer was right. Its docstring is the command's help."""
    parser = commands.add_parser(
        name,
        help=run.__doc__.replace("%", "%%"),
        description=run.__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.set_defaults(run=run)
    out = paths.CACHE / "results" / f"{name}-{time.strftime('%Y%m%d-%H%M%S')}"
    parser.add_argument("--out", type=absolute, default=out, help="the folder for results and logs")
    return parser


def add_node_options(
    parser: argparse.ArgumentParser, *, workers: int = 8, coordinators: int = 1, stable: int = 0
) -> None:
    add = parser.add_argument_group("nodes").add_argument
    add("--binary", type=absolute, default=paths.BINARY, help="the build to measure")
    add("--workers", type=int, default=workers, help="how many")
    add("--worker-cores", type=int, default=2, help="each worker is pinned to this many cores of its own")
    add("--worker-memory", default="4GiB", help="each worker's limit")
    add("--coordinators", type=int, default=coordinators, help="how many, beside the stable ones")
    add("--stable", type=int, default=stable, help="how many coordinators are on machines that are never reclaimed")
    parser.set_defaults(fleet_cores_only=False, front_door=False, mbit=None, secure=False)
    add_setting_options(add)


def add_setting_options(add: Callable[..., object]) -> None:
    for flag, role in (("--set", "coordinator"), ("--worker-set", "worker")):
        add(flag, type=_setting, action="append", default=[], metavar="NAME=VALUE", help=f"a setting of every {role}")


def add_calm_fleet_options(parser: argparse.ArgumentParser, *, ledger: str, store: str, **counts: int) -> None:
    add_node_options(parser, **counts)
    add_service_options(parser, ledger=ledger, store=store)
    parser.add_argument("--secure", action="store_true", help="with users, access rules, a cluster secret and TLS")


def add_service_options(parser: argparse.ArgumentParser, *, ledger: str = "folder", store: str = "folder") -> None:
    add = parser.add_argument_group("services").add_argument
    add("--ledger", choices=["folder", "etcd"], default=ledger, help="etcd has three members")
    add(
        "--store",
        choices=["folder", "s3", "cloud"],
        default=store,
        help="for tables, outputs and pages; cloud is s3 with latency (25 ms median, 200 ms p99) and some throttling",
    )
    parser.add_argument("--scratch", type=Path, help="where nodes and the store write, to keep them off etcd's disk")


def changed(options: Options, **changes: object) -> Options:
    return Options(**(vars(options) | changes))


def with_settings(options: Options, **settings: object) -> Options:
    return changed(options, set=[*options.set, *settings.items()])


def names(text: str) -> list[str]:
    return [name for name in text.split(",") if name]


def absolute(text: str) -> Path:
    return Path(text).resolve()


def _setting(text: str) -> tuple[str, str | bool]:
    name, equals, value = text.partition("=")
    return name.replace("-", "_"), value if equals else True
