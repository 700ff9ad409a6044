"""python -m harness.changed_tests COMMIT: prints the tests that the commit lacks, or has in another form."""

import ast
import subprocess
import sys

from .paths import ROOT


def tests_in(source: str) -> dict[str, str]:
    """Each test's name, and its code without comments and layout."""
    functions = (it for it in ast.parse(source).body if isinstance(it, ast.FunctionDef))
    return {it.name: ast.dump(it) for it in functions if it.name.startswith("test_")}


def changed_since(commit: str) -> list[str]:
    subprocess.run(["git", "rev-parse", "--verify", commit], cwd=ROOT, check=True, stdout=subprocess.DEVNULL)
    changed = []
    for file in sorted((ROOT / "tests").rglob("test_*.py")):
        path = file.relative_to(ROOT)
        # For a new file, git prints nothing.
        old = tests_in(
            subprocess.run(["git", "show", f"{commit}:{path}"], cwd=ROOT, capture_output=True, text=True).stdout
        )
        changed += [f"{path}::{name}" for name, code in tests_in(file.read_text()).items() if old.get(name) != code]
    return changed


if __name__ == "__main__":
    print(*changed_since(sys.argv[1]), sep="\n")
