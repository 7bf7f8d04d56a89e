"""Checks that the simulator detects each rule removal of mutants.toml.

Each mutant is linked in a temporary directory, from copies of the edited source files and the
objects of a build that `cmake --preset incremental` has configured. The exit status is 1 if an edit
does not apply or a mutant survives.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
TARGET = "coldpage-simulator"
FAILURE_PATTERN = re.compile(r"^seed (\d+) (?:violates (.+?) at |ends with the signal)", re.M)


@dataclass
class Build:
    directory: Path
    compile_commands: dict[Path, list[str]]
    link_command: list[str]


def load_build(directory: Path) -> Build:
    """Brings the simulator up to date, and returns the commands that build it."""
    subprocess.run(["ninja", "--quiet", TARGET], cwd=directory, check=True)
    entries = json.loads((directory / "compile_commands.json").read_text())
    link_line = subprocess.check_output(
        ["ninja", "-t", "commands", "-s", f"bin/{TARGET}"], cwd=directory, text=True
    )
    return Build(
        directory,
        {Path(entry["file"]).resolve(): shlex.split(entry["command"]) for entry in entries},
        next(shlex.split(part) for part in link_line.split("&&") if " -o " in part),
    )


def apply_edits(name: str, edits: list[list[str]]) -> dict[Path, str]:
    """Returns the new text of each edited file."""
    sources: dict[Path, str] = {}
    for relative_path, old_text, new_text in edits:
        path = SOURCE_DIRECTORY / relative_path
        pattern = r"\s+".join(map(re.escape, old_text.split()))
        parts = re.split(pattern, sources.get(path) or path.read_text())
        if len(parts) != 2:
            sys.exit(f"{name}: {old_text!r} occurs {len(parts) - 1} times in {path}, expected 1")
        sources[path] = new_text.join(parts)
    return sources


def replace_argument(command: list[str], option: str, value: Path) -> list[str]:
    index = command.index(option) + 1
    return [*command[:index], str(value), *command[index + 1:]]


def build_mutant(build: Build, sources: dict[Path, str], output_directory: Path) -> Path:
    object_paths = []
    for path, text in sources.items():
        copy_path = output_directory / path.name
        copy_path.write_text(text)
        object_paths.append(copy_path.with_suffix(".o"))
        command = replace_argument(build.compile_commands[path], "-c", copy_path)
        command = replace_argument(command, "-o", object_paths[-1])
        subprocess.run([*command, "-w"], cwd=build.directory, check=True)
    program = output_directory / TARGET
    linker, *arguments = replace_argument(build.link_command, "-o", program)
    # The build's search path for the bundled SQLite is relative to its bin directory.
    arguments.append(f"-Wl,-rpath,{build.directory / 'lib' / 'coldpage'}")
    # These objects precede the archives, so the linker leaves out the members that they replace.
    subprocess.run([linker, *object_paths, *arguments], cwd=build.directory, check=True)
    return program


def run_mutant(
    build: Build, sources: dict[Path, str], arguments: list[str], schedule_count: int
) -> str | None:
    """Returns the first failing seed and what it violates, or None if the mutant survives."""
    with tempfile.TemporaryDirectory(prefix="coldpage-mutant-") as directory:
        program = build_mutant(build, sources, Path(directory))
        output = subprocess.run(
            [program, *arguments, "--count", str(schedule_count)], capture_output=True, text=True
        ).stdout
        failure = FAILURE_PATTERN.search(output)
        if not failure:
            return None
        # A seed proves nothing about the edits if it also fails in the same link without them.
        original = [str(build_mutant(build, {}, Path(directory))), *arguments, "--seed", failure[1]]
        subprocess.run(original, stdout=subprocess.DEVNULL, check=True)
    return f"seed {failure[1]}: {failure[2] or 'crash'}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mutants to run (default: all)")
    parser.add_argument("--build-directory", type=Path, default=Path("build-incremental"))
    parser.add_argument("--count", type=int, default=200_000, help="schedules for each mutant")
    parser.add_argument("--jobs", type=int, default=4, help="mutants that run at once")
    parser.add_argument("--check-edits", action="store_true", help="only check that edits apply")
    options = parser.parse_args()

    table = tomllib.loads(Path(__file__).with_name("mutants.toml").read_text())
    if unknown_names := set(options.names) - set(table):
        parser.error(f"no such mutants: {', '.join(sorted(unknown_names))}")
    mutants = {name: apply_edits(name, table[name]["edits"]) for name in options.names or table}
    if options.check_edits:
        return 0
    build = load_build(options.build_directory.resolve())

    def report_mutant(name: str) -> bool:
        failure = run_mutant(build, mutants[name], table[name].get("arguments", []), options.count)
        print(f"{name:30} {failure or 'SURVIVED: ' + table[name]['rule']}", flush=True)
        return failure is not None

    with ThreadPoolExecutor(options.jobs) as executor:
        detected_count = sum(executor.map(report_mutant, mutants))
    print(f"{detected_count} of {len(mutants)} mutants detected")
    return 0 if detected_count == len(mutants) else 1


if __name__ == "__main__":
    sys.exit(main())
