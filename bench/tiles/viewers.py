"""Each customer as a user of its own, whose rows an access rule picks."""

import hashlib
from pathlib import Path

ADMIN = "admin"
# A user's name is the number of its customer.
RULES = """rule = [
    { table = "lanes", allow = ["read"] },
    { allow = ["read"], filter = "customer = CAST(current_user AS bigint)", reuse = true },
]"""
ENV = {"HOLDFAST_CLUSTER_SECRET": "made up for a benchmark on loopback", "HOLDFAST_REUSE": "shared"}


def token_of(user: str) -> str:
    return f"token-of-{user}"


def write_users(folder: Path, customers: int) -> Path:
    def entry(name: str) -> str:
        digest = hashlib.sha256(token_of(name).encode()).hexdigest()
        return f'[[user]]\nname = "{name}"\ntoken_sha256 = "{digest}"\nadmin = {str(name == ADMIN).lower()}\n'

    (path := folder / "users.toml").write_text("".join(map(entry, [ADMIN, *map(str, range(customers))])))
    return path


def write_rules(folder: Path) -> Path:
    (path := folder / "access.toml").write_text(RULES)
    return path
