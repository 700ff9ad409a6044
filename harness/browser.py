"""A real browser."""

import contextlib
from collections.abc import Iterator

from playwright.sync_api import ConsoleMessage, Page, expect, sync_playwright

from . import paths

expect.set_options(timeout=120_000)


@contextlib.contextmanager
def browser_page() -> Iterator[Page]:
    """Reaches only this machine. Fails on a script error, and on a breach of the content policy."""
    faults: list[object] = []

    def note(message: ConsoleMessage) -> None:
        if "Content Security Policy" in message.text:
            faults.append(message.text)

    with sync_playwright() as playwright:
        only_loopback = ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        browser = playwright.chromium.launch(executable_path=paths.tool("chromium"), args=only_loopback)
        page = browser.new_page(ignore_https_errors=True)
        page.set_default_timeout(120_000)
        page.on("pageerror", lambda error: faults.append(error))
        page.on("console", note)
        yield page
        browser.close()
    assert faults == []
