"""Runs the command of a chosen build. LINDQVIST_V4_BIN has the programs of release 0.4.0."""

import os
import sys
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import *  # noqa: E402,F403
from messages import *  # noqa: E402,F403

NEW_BIN, OLD_BIN = os.environ["LINDQVIST_BIN"], os.environ["LINDQVIST_V4_BIN"]


@contextmanager
def select_build(directory):
    os.environ["LINDQVIST_BIN"] = directory
    try:
        yield
    finally:
        os.environ["LINDQVIST_BIN"] = NEW_BIN


@contextmanager
def start_old_devnet(*arguments):
    with select_build(OLD_BIN), start_devnet(*arguments) as devnet:
        os.environ["LINDQVIST_BIN"] = NEW_BIN
        yield devnet


def upgrade_node(devnet, index):
    devnet.stop_node(index, signal.SIGTERM)
    devnet.start_node(index, [NEW_BIN + "/lindqvist", *devnet.nodes[index]["command"][1:]])
    require(devnet.wait_until_ready(index), f"node {index} is not ready after its upgrade")


def create_row(memo, amount="1.00", account="usd"):
    return f"{uuid.uuid4()},{account},member-001,usd,{amount},USD,{memo}"


def send_rows(devnet, index, rows, *flags, build=NEW_BIN):
    with select_build(build):
        code, results, error = send_file(devnet, index, write_file(devnet, "\n".join(["id," + CSV_HEADER, *rows]) + "\n"), *flags)
    return code, list_statuses(results), " ".join(error.split())[-420:]
