"""python -m harness.random_calls: prints the calls whose answers differ from Trino's, and then exits with 1.

It starts a Trino, unless HARNESS_TRINO_URL names one, and a cluster of HARNESS_BINARY.
"""

import argparse
import functools
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from ..cluster import Cluster
from ..trino.answers import Endpoint
from ..trino.server import small_trino
from .calls import calls
from .check import differences


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "names", nargs="?", default=".*", help="a pattern; also cast, arithmetic, comparison, choice, like and keys"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--zone", default="UTC")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--show", type=int, default=2, help="how many differences of each call")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, small_trino(Path(scratch, "trino")) as url:
        Path(scratch, "tables").mkdir()
        with Cluster(Path(scratch, "cluster"), Path(scratch, "tables")) as cluster:
            holdfast = Endpoint(cluster.start(workers=1).coordinators[0].url, zone=options.zone)
            trino = Endpoint(url, zone=options.zone)
            chosen, differing = calls(holdfast, trino, options.seed, options.names), 0
            with ProcessPoolExecutor(options.jobs) as pool:
                for found in pool.map(functools.partial(differences, holdfast=holdfast, trino=trino), chosen):
                    differing += bool(found)
                    print(*(f"{difference}\n" for difference in found[: options.show]), sep="", end="", flush=True)
    print(f"{differing} of {len(chosen)} calls differ.")
    return int(differing > 0)


if __name__ == "__main__":
    sys.exit(main())
