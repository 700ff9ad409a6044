"""Ways to reach a coordinator with Trino's own clients, none of them modified."""

from dataclasses import dataclass
from typing import Any

import trino

from .. import paths
from ..clients.client import Client
from ..cluster.security import Security

JARS = paths.CACHE / "jars"


@dataclass
class Server:
    """With `security`, clients sign in as ann, since they send a token only over TLS."""

    url: str
    security: Security | None = None

    @property
    def address(self) -> str:
        return self.url.partition("://")[2]

    def native(self) -> Client:
        return Client([self.url], **(self.security.client_options("ann") if self.security else {}))

    def python(self, **options: Any) -> trino.dbapi.Connection:
        if self.security:
            secure = {
                "auth": trino.auth.JWTAuthentication(self.security.tokens["ann"]),
                "verify": self.security.ca_file,
            }
            options = secure | options
        return trino.dbapi.connect(self.url, user="ann", catalog="holdfast", schema="default", **options)

    def cli(self, *words: str) -> list[str]:
        command = ["java", "-Dfile.encoding=UTF-8", "-jar", str(JARS / "trino-cli-executable.jar")]
        if self.security:
            command += ["--access-token", self.security.tokens["ann"], "--truststore-path", self.security.ca_file]
        return [*command, "--server", self.url, "--user", "ann", *words]

    def jdbc(self, *words: str, properties: str = "") -> list[str]:
        """The command that runs harness/trino/Jdbc.java."""
        url = f"jdbc:trino://{self.address}/holdfast/default?user=ann{properties}"
        if self.security:
            url += f"&password={self.security.tokens['ann']}&SSL=true&SSLTrustStorePath={self.security.ca_file}"
        source = str(paths.ROOT / "harness/trino/Jdbc.java")
        return ["java", "-Dfile.encoding=UTF-8", "-cp", str(JARS / "trino-jdbc.jar"), source, url, *words]
