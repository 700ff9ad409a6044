"""No build lacks the guard on allocations."""

import subprocess

from harness import paths


def test_a_build_without_the_projects_settings_fails_and_names_the_variable(tmp_path):
    def output(**env: str) -> str:
        return subprocess.run([tmp_path / "script"], env=env, capture_output=True, text=True, check=True).stdout

    subprocess.run(["rustc", paths.ROOT / "crates/interrupt/build.rs", "-o", tmp_path / "script"], check=True)
    assert "cargo::error=set RUSTC_BOOTSTRAP=holdfast_interrupt" in output()
    assert "cargo::error" not in output(RUSTC_BOOTSTRAP="holdfast_interrupt")
