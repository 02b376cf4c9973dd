"""The list of cases. A case takes a Cluster without files, and asserts a promise."""

from collections.abc import Callable
from dataclasses import dataclass

from .cluster import Cluster

CaseFunction = Callable[[Cluster], None]


@dataclass(frozen=True)
class Case:
    function: CaseFunction
    is_failure_expected: bool


CASES: dict[str, Case] = {}


def register_case(function: CaseFunction) -> CaseFunction:
    CASES[function.__name__] = Case(function, is_failure_expected=False)
    return function


def register_expected_failure(function: CaseFunction) -> CaseFunction:
    """For a bug in docs/operations/known-issues.md. It may depend on a race, so a pass is no error."""
    CASES[function.__name__] = Case(function, is_failure_expected=True)
    return function
