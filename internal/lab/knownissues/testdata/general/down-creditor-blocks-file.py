"""B3: at a node with accept_unverifiable_ids, one creditor whose node is down must not keep a file from paying its other creditors.

--control leaves that creditor's node running.
"""

import json
import re
import sys
import time
from datetime import datetime, timezone
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from ceremony_ledger import found_ledger, get_history
from devnet import IS_CONTROL, create_transfer, format_member, report_result, require, wait_until

DEBTOR, DOWN_CREDITOR = 4, 5

with found_ledger(6, settings={index: {"retention": "15s", "max_replay_entries": 1} for index in range(6)}) as devnet:
    position = devnet.submit_transfer(DEBTOR, create_transfer(1))[1]["position"]
    devnet.wipe_disk(DEBTOR)

    def is_pruned():
        devnet.submit_transfer(0, create_transfer(2))
        return all(get_history(devnet, index).get("first_indexed_position", 0) > position for index in (0, 1, 2, 3, 5))

    require(wait_until(is_pruned, 80), "the other nodes have not pruned the payment")
    config_file = devnet.get_path(DEBTOR, "node.toml")
    config_text = re.sub(r"(?m)^accept_unverifiable_ids = .*\n", "", config_file.read_text())
    config_file.write_text(config_text.replace("[history]\n", "[history]\naccept_unverifiable_ids = true\n"))
    devnet.start_node(DEBTOR)
    require(devnet.wait_until_ready(DEBTOR) and get_history(devnet, DEBTOR).get("member_gaps"), "the debtor's node is not ready with a gap")
    time.sleep(2)
    if not IS_CONTROL:
        devnet.stop_node(DOWN_CREDITOR)
    payment_file = devnet.directory / "suppliers.csv"
    payment_file.write_text("creditor,credit_account,amount,currency\n" + "".join(f"{format_member(index)},usd,1.00,USD\n" for index in (DOWN_CREDITOR, 0, 1, 2, 3)))
    result = devnet.run_command(DEBTOR, "transfer", "--file", payment_file, "--from", "usd", "--reference", "suppliers", "--json", "--timeout", "25s",
                                "--not-sent-before", datetime.now(timezone.utc).isoformat(timespec="seconds"))
    require(result.stdout, f"the command printed only {result.stderr}")
    statuses = [row["status"] for row in json.loads(result.stdout)["results"]]
    report_result(set(statuses[1:]) != {"final"}, f"the rows are {statuses}; {' | '.join(result.stderr.splitlines())[:450]}")
