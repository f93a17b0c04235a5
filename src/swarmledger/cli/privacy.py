"""Prints each site's privacy spending, for `status`, `audit` and `verify --bundle`."""

from typing import Any

from swarmledger.cli.output import print_line, print_table


def print_privacy(privacy: dict[str, Any] | None) -> None:
    if privacy is None:
        return
    budget = f"epsilon {privacy['epsilon']:g} and delta {privacy['delta']:g}"
    print_line(f"Each site's privacy budget for the data set {privacy['data_set']!r} is {budget}.")
    rows = [
        [site["member"], site["epsilon"], sum(steps["step_count"] for steps in site["steps"])]
        for site in privacy["sites"]
    ]
    print_table([["SITE", "EPSILON", "RESERVED STEPS"], *rows])
