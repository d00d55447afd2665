#!/usr/bin/env python3
"""Record a devnet under load and faults, and check the record against the promises. See README.md.

Exits with 1 if a promise is violated, 0 if all hold, and 2 if the set-up failed or a planted violation was not detected.
"""

import argparse
import shutil
import signal
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from cluster import TIMINGS, require  # noqa: E402
from machines import MachineCluster as Cluster  # noqa: E402
from recorder import Recorder  # noqa: E402

DEFAULT_FAULTS = "kill,kill,terminate,pause,pause,power-loss,wipe,rollback,restore,partition"
GENESIS_VERSIONS = {"3": 3, "4": 4, "5": 5, "activate": 3, "activate-5": 4, "upgrade": 3, "upgrade-5": 4}


def split_names(text):
    return [name for name in text.split(",") if name]


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="selects the faults")
    parser.add_argument("--members", type=int, default=8)
    parser.add_argument("--secondaries", type=int, default=2)
    parser.add_argument("--third-nodes", type=int, default=0, help="that many of the members with a secondary node run a further one")
    parser.add_argument("--subscribers", type=int, default=2, help="the last members neither sign nor produce")
    parser.add_argument("--network", choices=["lan", "wan", "harsh"], default="lan")
    parser.add_argument("--version", choices=list(GENESIS_VERSIONS), default="5", help="protocol version; activate starts on 3, and activate-5 on 4; upgrade also starts with the programs of LINDQVIST_PREVIOUS_BIN")
    parser.add_argument("--timing", choices=TIMINGS, default="default", help="short: snapshots and pruning; short-window: also a lifetime and a duplicate window of 40 s; double-window: of 30 s and 62 s")
    parser.add_argument("--faults", type=split_names, default=DEFAULT_FAULTS, help=f"{DEFAULT_FAULTS} by default; also isolate, state-loss, outbox-loss, stall, degrade, lie and outage")
    parser.add_argument("--governance", type=split_names, default="", help="any of suspend, keys, promote, roles and remove")
    parser.add_argument("--behaviors", type=split_names, default="mixed-all", help="those of the lying node")
    parser.add_argument("--fault-interval", type=float, default=6, help="mean seconds between process faults")
    parser.add_argument("--duration", type=int, default=120, help="seconds of load")
    parser.add_argument("--clients", type=int, default=3, help="scales the number of client threads")
    parser.add_argument("--bulk-size", type=int, default=40)
    parser.add_argument("--ordered-size", type=int, default=200, help="rows of the largest request whose rows depend on each other")
    parser.add_argument("--packets", help='real packets under this rule of the forwarder, such as {"delay_ms": 60, "loss_ratio": 0.03}')
    parser.add_argument("--volumes", action="store_true", help="each node has a loop device, and kill discards its unsynced writes")
    parser.add_argument("--mixed-duration", type=int, default=0, help="seconds for which an upgrade stops after half of the nodes")
    parser.add_argument("--keyless", action="store_true", help="the last secondaries of members 0 and 1 have no payment key")
    parser.add_argument("--agents", action="store_true", help="the busiest members' nodes sign through ssh-agent; enables the faults agent-pause and agent-kill")
    parser.add_argument("--control", action="store_true", help="inject no faults")
    parser.add_argument("--record", type=Path, help="check this record file if it exists, and otherwise write it")
    parser.add_argument("--log-directory", type=Path, help="keep the nodes' logs here")
    parser.add_argument("--plant", action="store_true", help="also verify that planted violations are detected")
    parser.add_argument("--examples", type=int, default=2, help="violations to print for each rule")
    options = parser.parse_args()
    options.genesis_version = GENESIS_VERSIONS[options.version]
    options.faults = [] if options.control else options.faults
    return options


def write_record(options, directory, record_path):
    with record_path.open("w") as record_file:
        cluster = Cluster(options, directory, record_file)
        try:
            cluster.start_cluster()
            Recorder(cluster).run_workload()
        finally:
            cluster.stop_cluster()
            for node, description in enumerate(cluster.devnet.nodes if cluster.devnet and options.log_directory else []):
                options.log_directory.mkdir(parents=True, exist_ok=True)
                shutil.copy(description["log_file"], options.log_directory / f"node-{node}.log")


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        record_path = options.record or Path(directory, "record.jsonl")
        if not record_path.exists():
            write_record(options, Path(directory), record_path)
        from checker import Checker, read_record
        records = read_record(record_path)
    require(records[-1].get("arguments", [""])[0] == "audit", f"the record {record_path} is incomplete")
    checker = Checker(records)
    checker.check_record()
    checker.print_report(options.examples)
    if options.plant:
        from planted import list_undetected_violations
        if list_undetected_violations(records, checker):
            return 2
    return int(bool(checker.violations))


if __name__ == "__main__":
    sys.exit(main())
