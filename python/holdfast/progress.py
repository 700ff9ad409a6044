"""A bar on standard error, or a widget in a notebook. It appears only once a query has kept its reader waiting."""

import sys


class Progress:
    def __init__(self, wanted: bool | None):
        self._wanted, self._bar = wanted, None

    def is_shown(self) -> bool:
        if self._wanted is None:
            return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())
        return self._wanted

    def update(self, status: dict) -> None:
        if self._bar is None:
            # It is slow to import, and most queries never need it.
            from tqdm.auto import tqdm

            self._bar = tqdm(total=1, leave=False, bar_format="{elapsed} {bar:28} {desc}")
        stats = status["stats"]
        # Stages are defined as the query goes, so the bar is full only once it has ended.
        self._bar.total = max(stats["tasks"] + (status["state"] != "complete"), 1)
        self._bar.n = stats["tasks_finished"]
        self._bar.set_description_str(_describe(status["state"], stats))

    def close(self) -> None:
        if self._bar is not None:
            self._bar.close()


def _describe(state: str, stats: dict) -> str:
    if state != "running":
        return "queued" if state == "queued" else "reading"
    churn = {"re-runs": stats["tasks_rerun"], "takeovers": stats["takeovers"]}
    costs = "".join(f", {name}: {count}" for name, count in churn.items() if count)
    return f"{stats['tasks_finished']}/{stats['tasks']} tasks, workers: {len(stats['workers'])}{costs}"
