"""Check the models of the ledger protocol and of a site's model files with Spin.

Every configuration must pass an exhaustive search. Every rule, removed alone, must give a counterexample to the
expected property. Every witness must be reachable. A search that ends early for any other reason is a failure.
"""

import argparse
import os
import re
import shutil
import string
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from pathlib import Path

from cases import CONFIGURATIONS, FURTHER_COUNTEREXAMPLES, LARGE_CONFIGURATIONS, RULES, WITNESSES

SPEC_DIRECTORY = Path(__file__).resolve().parent
MEMORY_LIMIT_MEGABYTES = 4096
INCOMPLETE_SEARCH = re.compile(r"max search depth too small|out of memory|MEMLIM bound|Search not completed")


@dataclass(frozen=True)
class Case:
    name: str
    configuration_name: str
    expected_outcome: str
    parameters: dict[str, str | int] = field(default_factory=dict)


@dataclass(frozen=True)
class Result:
    outcome: str
    state_count: int
    elapsed_seconds: float
    steps: list[str]


def list_cases() -> list[Case]:
    cases = [Case(name, name, "safe") for name in CONFIGURATIONS]
    for rule, (configuration_name, violated_property) in RULES.items():
        # A durability violation on the path to a fork would otherwise end the search before the fork.
        parameters: dict[str, str | int] = {
            "REMOVED_RULE": rule,
            "CHECK_DURABILITY": int(violated_property == "durability"),
        }
        names = configuration_name, *FURTHER_COUNTEREXAMPLES.get(rule, ())
        cases += [Case(rule, name, f"{violated_property}_violated", parameters) for name in names]
    cases += [Case(name, used, "witness_reached", {"WITNESS": name}) for name, used in WITNESSES.items()]
    return cases


def run_command(command: list[str], build_directory: str) -> str:
    process = subprocess.run(command, cwd=build_directory, capture_output=True, text=True, check=False)
    if process.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} exited with {process.returncode}:\n{process.stdout}{process.stderr}")
    return process.stdout


def build_verifier(case: Case, build_directory: str, with_trace: bool) -> None:
    for source in SPEC_DIRECTORY.glob("*.pml"):
        shutil.copy(source, build_directory)
    configuration = CONFIGURATIONS[case.configuration_name]
    bounds = {name.upper(): int(value) for name, value in asdict(configuration).items()}
    defaults = {"REMOVED_RULE": "NONE", "WITNESS": "false", "CHECK_DURABILITY": 1}
    definitions = [f"-D{name}={value}" for name, value in {**bounds, **defaults, **case.parameters}.items()]
    run_command(["spin", *definitions, "-a", configuration.source], build_directory)
    # Breadth-first search gives a shortest trace. Depth-first search is faster.
    search_options = ["-O2", "-DBFS"] if with_trace else ["-O2"]
    memory_megabytes = LARGE_CONFIGURATIONS.get(case.configuration_name, MEMORY_LIMIT_MEGABYTES)
    common_options = ["-w", "-DSAFETY", "-DNOREDUCE", f"-DMEMLIM={memory_megabytes}"]
    run_command(["gcc", *search_options, *common_options, "-o", "pan", "pan.c"], build_directory)


def parse_outcome(output: str) -> str:
    if violation := re.search(r"assertion violated\s+!\((\w+)\)", output):
        return violation[1]
    if "errors: 0" in output and not INCOMPLETE_SEARCH.search(output):
        return "safe"
    return "incomplete"


def parse_steps(replay_output: str) -> list[str]:
    """Return the steps of a replay, with a stable letter in place of each peer's index in the sorted state."""
    labels = list(string.ascii_uppercase)
    steps = []
    for kind, text in re.findall(r"(step|exchange): (.*)", replay_output):
        if kind == "exchange":
            index = int(text)
            labels[index - 1], labels[index] = labels[index], labels[index - 1]
        else:
            steps.append(re.sub(r"peer (\d)", lambda match: labels[int(match[1])], text))
    return steps


def run_case(case: Case, with_trace: bool) -> Result:
    start_seconds = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="swarmledger-spec-") as build_directory:
        build_verifier(case, build_directory, with_trace)
        output = run_command(["./pan", "-n", "-w24"], build_directory)
        outcome = parse_outcome(output)
        steps = []
        if with_trace and outcome not in ("safe", "incomplete"):
            steps = parse_steps(run_command(["./pan", "-S"], build_directory))
    stored_states = re.search(r"(\S+) states, stored", output)
    if stored_states is None:
        raise RuntimeError(f"the verifier for {case.name} printed no state count:\n{output}")
    return Result(outcome, int(float(stored_states[1])), time.monotonic() - start_seconds, steps)


def print_result(case: Case, result: Result) -> None:
    verdict = "ok" if result.outcome == case.expected_outcome else f"FAILED, expected {case.expected_outcome}"
    print(
        f"{case.name:33} {case.configuration_name:19} {result.outcome:20}"
        f"{result.state_count:>11,} states {result.elapsed_seconds:5.1f} s  {verdict}",
        *(f"    {step}" for step in result.steps),
        sep="\n",
        flush=True,
    )


def parse_arguments(case_names: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "names", nargs="*", help="configurations, rules or witnesses to check (default: all that fit in 4 GB)"
    )
    parser.add_argument("--trace", action="store_true", help="print the steps of each counterexample")
    parser.add_argument("--jobs", type=int, default=min(8, os.cpu_count() or 1), help="number of parallel searches")
    arguments = parser.parse_args()
    if unknown_names := sorted(set(arguments.names) - set(case_names)):
        parser.error(f"unknown names {unknown_names}; expected any of {', '.join(case_names)}")
    if arguments.jobs < 1:
        parser.error(f"--jobs must be at least 1, got {arguments.jobs}")
    if missing_programs := [program for program in ("spin", "gcc") if shutil.which(program) is None]:
        parser.error(f"not on PATH: {', '.join(missing_programs)} (on Debian: apt-get install spin gcc)")
    return arguments


def main() -> int:
    all_cases = list_cases()
    arguments = parse_arguments([case.name for case in all_cases])
    model_text = "".join(source.read_text() for source in SPEC_DIRECTORY.glob("*.pml"))
    if unchecked_rules := set(re.findall(r"RULE\(([A-Z0-9_]+)\)", model_text)) - set(RULES):
        sys.exit(f"rules of the model that are missing from cases.RULES: {sorted(unchecked_rules)}")
    names = arguments.names or {case.name for case in all_cases} - LARGE_CONFIGURATIONS.keys()
    cases = [case for case in all_cases if case.name in names]
    passed_count = 0
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = executor.map(lambda case: run_case(case, arguments.trace and case.expected_outcome != "safe"), cases)
        for case, result in zip(cases, results, strict=True):
            print_result(case, result)
            passed_count += result.outcome == case.expected_outcome
    print(f"{passed_count} of {len(cases)} cases gave the expected outcome")
    return 0 if passed_count == len(cases) else 1


if __name__ == "__main__":
    sys.exit(main())
