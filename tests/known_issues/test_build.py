"""Builds that lack a guard."""

import subprocess

import pytest

from harness import paths


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/security-build-without-the-allocation-guard.md"
)
def test_a_build_without_the_projects_settings_fails_or_has_the_guard(tmp_path):
    subprocess.run(["rustc", paths.ROOT / "crates/interrupt/build.rs", "-o", tmp_path / "script"], check=True)
    done = subprocess.run([tmp_path / "script"], env={}, capture_output=True, text=True)
    assert done.returncode or "cargo::error=" in done.stdout or "rustc-cfg=can_refuse" in done.stdout
