"""Just enough of Java to find the calls in a test whose arguments are constant strings."""

import itertools
import re
import textwrap
from collections.abc import Iterator
from dataclasses import dataclass

_TOKEN = re.compile(r'//[^\n]*|/\*.*?\*/|""".*?"""|"(?:\\.|[^"\\])*"|\'(?:\\.|[^\'\\])+\'|\w+|\S', re.S)
_ESCAPES = {"n": "\n", "t": "\t", "r": "\r", "b": "\b", "f": "\f", "s": " ", "\n": ""}


class Name(str):
    """An argument that is a bare identifier."""


@dataclass
class Call:
    name: str
    # None for an argument that is computed.
    arguments: list[str | None]


def calls(source: str) -> Iterator[Call]:
    """In the order of the text."""
    tokens = [token for token in _TOKEN.findall(source) if not token.startswith(("//", "/*"))]
    for start, (name, bracket) in enumerate(itertools.pairwise(tokens)):
        if bracket == "(" and name.isidentifier():
            yield Call(name, [_constant(argument) for argument in _arguments(tokens, start + 2)])


def _arguments(tokens: list[str], at: int) -> list[list[str]]:
    arguments, depth = [[]], 0
    while (depth := depth + (tokens[at] in ("(", "{")) - (tokens[at] in (")", "}"))) >= 0:
        if depth == 0 and tokens[at] == ",":
            arguments.append([])
        else:
            arguments[-1].append(tokens[at])
        at += 1
    return arguments if arguments[0] else []


def _constant(tokens: list[str]) -> str | None:
    if len(tokens) == 1 and tokens[0].isidentifier():
        return Name(tokens[0])
    if all(token.startswith('"') for token in tokens[::2]) and set(tokens[1::2]) <= {"+"}:
        return "".join(map(_text, tokens[::2]))
    return None


def _text(literal: str) -> str:
    def unescape(match: re.Match) -> str:
        if match[1]:
            return chr(int(match[1], 16))
        return chr(int(match[2], 8)) if match[2] else _ESCAPES.get(match[3], match[3])

    body = textwrap.dedent(literal[3:-3].partition("\n")[2]) if literal.startswith('"""') else literal[1:-1]
    text = re.sub(r"\\(?:u+([0-9a-fA-F]{4})|([0-3]?[0-7]{1,2})|(.))", unescape, body, flags=re.S)
    return text.encode("utf-16", "surrogatepass").decode("utf-16", "replace")
