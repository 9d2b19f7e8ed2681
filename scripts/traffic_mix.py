"""Runs `kindb bench mix` without a pause, and reports it in phases that a script names."""

import json
import subprocess
from pathlib import Path

KINDB = str(Path(__file__).resolve().parent.parent / "bin" / "kindb")


def describe_traffic(report):
    slowest_type, slowest = max(report["request_types"].items(), key=lambda item: item[1]["p99_ms"])
    total = report["all_requests"]
    return (f"{report['seconds']:.0f} s at {report['requests_per_second']:,.0f}/s, p99 {total['p99_ms']:.0f} ms"
            f" ({slowest_type} {slowest['p99_ms']:.0f}), max {total['max_ms']:.0f}")


class TrafficMix:
    """A context manager. On exit it prints each named phase, and fails if the mix saw a wrong answer."""

    def __init__(self, hosts, *arguments):
        self.command = [KINDB, "bench", "mix", "--hosts", hosts, "--json", "--phases", *map(str, arguments)]
        self.phase_names = []
        self.process = None
        self.reports = []

    def __enter__(self):
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(self.command, stdin=pipe, stdout=pipe, stderr=pipe, text=True)
        lines = []
        for line in self.process.stderr:
            if "Waiting for the first phase" in line:
                return self
            lines.append(line)
        raise RuntimeError(f"the mix did not start:\n{''.join(lines)}{self.process.stdout.read()}")

    def start_phase(self, name=None):
        """A phase without a name is checked but not printed."""
        self.phase_names.append(name)
        print(file=self.process.stdin, flush=True)

    def stop_traffic(self) -> None:
        """Ends the last phase, without waiting for the report."""
        self.process.stdin.close()
        self.process.stdin = None

    def __exit__(self, error_type, error, traceback):
        if error_type:
            self.process.kill()
            return
        output, errors = self.process.communicate()
        if self.process.returncode != 0:
            raise RuntimeError(f"the mix failed:\n{output[-2000:]}{errors[-2000:]}")
        self.reports = json.loads(output)["trials"]
        for name, report in zip(self.phase_names, self.reports):
            if name:
                print(f"Mix, {name}: {describe_traffic(report)}")
        slowest_ms = max(report["cascades"]["max_ms"] for report in self.reports)
        print(f"Mix: no wrong answer; slowest cascade {slowest_ms:.0f} ms", flush=True)
