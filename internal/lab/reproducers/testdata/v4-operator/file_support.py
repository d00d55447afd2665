"""Imports the helpers for payment files and for operators, and adds those that their scripts share."""

import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
BUGS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(BUGS_DIRECTORY / name) for name in ("lib", "v4-operator", "v4-files", "outside")]
import messages  # noqa: E402
from messages import CSV_HEADER, build_pacs004, build_pacs008, build_return, build_transaction, list_statuses, list_values, send_file, write_file  # noqa: E402,F401
from operator_support import *  # noqa: E402,F403

messages.BICS[:] = [format_bic(format_member(index)) for index in range(20)]


def write_csv(devnet, rows, header=CSV_HEADER):
    return write_file(devnet, "\n".join([header, *rows]) + "\n")


def post_message(devnet, index, message, query="wait=final&timeout=20s", token=None):
    return devnet.send_request(index, "/v1/iso20022?" + query, message.encode(), content_type="application/xml", token=token, timeout_s=90)


def require_enactment(devnet, voter_indexes, *flags):
    error = enact_change(devnet, voter_indexes, *flags)
    require(not error, f"{flags} was not enacted: {error}")


def list_statement_entries(devnet, index, account="usd"):
    result = devnet.run_command(index, "statement", account, "--json")
    require(result.returncode == 0, f"node {index}: statement failed: {result.stderr}")
    return json.loads(result.stdout)["entries"] or []


def set_policy(devnet, index, incoming):
    run_client(devnet, index, "account", "policy", "usd", "--incoming", incoming, "--id", uuid.uuid4(), must_succeed=True)
    time.sleep(0.5)  # The other nodes commit it.
