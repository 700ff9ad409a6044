"""A cluster with everything switched on: users, a cluster secret and TLS."""

import hashlib
import secrets
import subprocess
from pathlib import Path
from typing import Any

import requests
import trino

from .nodes import Cluster


class Security:
    """Three users (`ann`, `bob` and the admin `root`), and a certificate for `name` from a new authority."""

    def __init__(self, folder: Path, name: str = "IP:127.0.0.1"):
        folder.mkdir(parents=True, exist_ok=True)
        self.tokens = {name: secrets.token_hex(16) for name in ("ann", "bob", "root")}
        self.env = {"HOLDFAST_CLUSTER_SECRET": secrets.token_hex(16)}
        self.ca_file = str(folder / "ca.pem")
        self.settings = {
            "users": folder / "users.toml",
            "tls_cert": folder / "node.pem",
            "tls_key": folder / "node.key",
            "tls_ca": self.ca_file,
        }
        self.settings["users"].write_text("".join(_user(name, token) for name, token in self.tokens.items()))
        _certificate(folder, "ca")
        node = f"-CA ca.pem -CAkey ca.key -addext subjectAltName={name} -addext basicConstraints=CA:false"
        _certificate(folder, "node", node)

    def add_to_users_file(self, text: str) -> None:
        with open(self.settings["users"], "a") as file:
            print(text, file=file)

    def cluster_options(self, **coordinator: object) -> dict:
        return {"env": self.env, "coordinator": self.settings | coordinator, "worker": self.settings}

    def protect(self, cluster: Cluster) -> dict:
        """Applies to the nodes that start from now on. Returns the options of an admin's client."""
        for role, settings in cluster.settings.items():
            settings.update(self.settings)
            cluster.env[role] = {**(cluster.env[role] or {}), **self.env}
        return self.client_options()

    def trino_connection(self, url: str, **options: Any) -> trino.dbapi.Connection:
        session = requests.Session()
        # A bundle of certificates that the environment names would go before ours.
        session.trust_env, session.verify = False, self.ca_file
        return trino.dbapi.connect(url, http_session=session, **options)

    def client_options(self, user: str = "root") -> dict:
        return {"token": self.tokens[user], "ca_file": self.ca_file}


def _user(name: str, token: str) -> str:
    digest = hashlib.sha256(token.encode()).hexdigest()
    return f'[[user]]\nname = "{name}"\ntoken_sha256 = "{digest}"\nadmin = {str(name == "root").lower()}\n'


def _certificate(folder: Path, name: str, options: str = "-addext keyUsage=keyCertSign") -> None:
    key = f"-newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout {name}.key"
    command = f"openssl req -x509 -days 7 -subj /CN={name} -out {name}.pem {key} {options}"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
