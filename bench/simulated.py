"""Has the simulator repeat a real query, from nothing but the profile of one calm run, and plots its timelines."""

import json
import statistics
import subprocess
from pathlib import Path

from .options import Commands, Options, absolute, add_command
from .plots import plot_simulations

SEEDS = 9
# The faults of `hit`, in the words of the simulator's scripts.
FAULTS = {
    "calm": "wait 0s",
    "notice": "notice worker 5s",
    "kill": "kill worker",
    "freeze": "freeze worker 15s",
    "vanish": "vanish worker",
    "kill-owner": "kill owner",
    "notice-owner": "notice owner 5s",
    "vanish-owner": "vanish owner",
}


def add_commands(commands: Commands) -> None:
    parser = add_command(commands, "timelines", run_timelines)
    parser.add_argument("files", nargs="+", type=absolute, help="each gets a column, under its name")


def run_timelines(options: Options) -> bool:
    """Plots what `holdfast-simulator play --timeline` wrote."""
    options.out.mkdir(parents=True, exist_ok=True)
    plot_simulations(options.files, options.out / "timelines.png")
    return True


def simulated_seconds(options: Options, profile: dict, durability: str, fault: str) -> float:
    """The median over some seeds. The fault comes when half of the simulated calm time has passed."""
    profile_file, script = options.out / f"{durability}.profile.json", options.out / f"{durability}.txt"
    profile_file.write_text(json.dumps(profile))
    store_delay = "25ms" if options.store == "cloud" else "1ms"
    script.write_text(
        f"set durability={durability} slots={options.worker_cores} store-delay={store_delay}\n"
        f"workers {options.workers}\ncoordinators {options.coordinators}\nwait 3s\n"
        f"{_run(options.simulator, 'stages', profile_file)}submit\nwait $halfway\n$fault\nuntil ended\n"
    )
    calm = _play(options.simulator, script, 0, "calm")
    return _play(options.simulator, script, calm / 2, fault)


def _play(simulator: Path, script: Path, halfway: float, fault: str) -> float:
    def seconds(seed: int) -> float:
        printed = _run(simulator, "play", script, f"halfway={halfway}s", f"fault={FAULTS[fault]}", f"--seed={seed}")
        return float(dict(line.split() for line in printed.splitlines())["query.p50"])

    return statistics.median(map(seconds, range(SEEDS)))


def _run(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout
