"""A member that is removed while its node is down must never give a wrong outcome, and must recover all its entries.

Usage: check_removed_member.py [MODE...]. `share` makes every node prune to its share of segments of 64 entries. `kills` kills the returning node at random.
`wipe` empties its disk. `later` continues the ledger past the retention period after the removal. `second` then removes another member. `restart` restarts all others.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "v4-archive"))
from archive_support import *

TARGET, OTHER, SIGNERS, COUNT = 4, 5, [0, 1, 2, 3], 8
VOTERS = [0, 1, 2, 3, 6, 7]
settings = {index: {"retention": "15s", "archive": "share"} for index in range(COUNT)} if "share" in sys.argv else {index: {"retention": "15s"} for index in SIGNERS}
with create_workspace() as workspace:
    devnet = start_ledger(workspace, COUNT, settings, parameters={**SHORT_DURATIONS, "archive_segment_entries": 64, "archive_keeper_count": 4})
    def prune_all():
        position = pay_transfers(devnet, 1, 2, 150)[-1]["position"]
        require(wait_until(lambda: all(get_history(devnet, index).get("first_position", 0) > position for index in SIGNERS), 70), "the signers did not prune")
    early = pay_transfers(devnet, TARGET, 1, 70)
    debits = [create_transfer(1, "250.00", memo="Invoice 17 " * 9), create_transfer(1, "250.00", memo="Invoice 18", id=create_dated_id())]
    for index in (2, 3):
        devnet.signal_node(index, signal.SIGSTOP)
    for debit in debits:
        require(devnet.send_request(TARGET, "/v1/transfers", debit)[0] in (200, 202), "the transfer was refused")
    wait_until(lambda: look_up_transfer(devnet, TARGET, debit["id"])[1].get("status") == "tentative", 4)
    devnet.stop_node(TARGET)
    for index in (2, 3):
        devnet.signal_node(index, signal.SIGCONT)
    require(wait_until(lambda: devnet.send_request(1, f"/v1/transfers/{format_member(TARGET)}/{debit['id']}")[1].get("status") == "final", 20), "the transfer was not paid")
    credits = pay_transfers(devnet, 0, TARGET, 100) + pay_transfers(devnet, 2, TARGET, 3)
    prune_all()
    credits += pay_transfers(devnet, 3, TARGET, 3)
    require_change(devnet, VOTERS, "--suspend", format_member(TARGET))
    require_change(devnet, VOTERS, "--remove", format_member(TARGET))
    log_message("removed")
    if "second" in sys.argv:
        require_change(devnet, VOTERS, "--suspend", format_member(OTHER))
        require_change(devnet, VOTERS, "--remove", format_member(OTHER))
    if "later" in sys.argv:
        prune_all()
        time.sleep(8)
    for index in VOTERS if "restart" in sys.argv else []:
        restart_node(devnet, index, signal_number=signal.SIGKILL)
        wait_until_all_ready(devnet, [index])
    if "wipe" in sys.argv:
        devnet.wipe_disk(TARGET)
    expected = [(TARGET, row) for row in debits + early[:1]] + [(int(row["debtor"][-3:]), row) for row in (credits[0], credits[101], credits[-1])]
    seen, states = [], {}
    def has_outcomes():
        for number, (debtor, row) in enumerate(expected):
            status, body = devnet.send_request(TARGET, f"/v1/transfers/{format_member(debtor)}/{row['id']}")
            states[number] = (status, body.get("code") or body.get("status"), body.get("checkpoint", {}).get("is_current"), body.get("retryable"))
            if status and (number, states[number]) not in seen:
                seen.append((number, states[number]))
                log_message(seen[-1], body.get("checkpoint", {}).get("ledger_size"), body.get("detail", "")[:150])
        return all(state[:2] == (200, "final") for state in states.values()) and not get_history(devnet, TARGET).get("member_gaps")
    for _ in range(5 if "kills" in sys.argv else 0):
        devnet.start_node(TARGET)
        wait_until(lambda: has_outcomes() or get_history(devnet, TARGET).get("member_gaps"), 15)
        time.sleep(random.random() * 0.4)
        devnet.stop_node(TARGET)
    devnet.start_node(TARGET)
    problems = [] if wait_until(has_outcomes, 90) else [f"no outcomes {states}"]
    problems += [f"wrong {row}" for row in seen if row[1][1] in ("expired", "rejected")]
    for round_number in range(2):
        time.sleep(3)
        for debtor, row in expected:
            for suffix in ("/receipt", "/proof"):
                status, body = devnet.send_request(TARGET, f"/v1/transfers/{format_member(debtor)}/{row['id']}{suffix}")
                if status != 200:
                    problems.append(f"{suffix} {status} {body}")
        status, body = devnet.send_request(TARGET, f"/v1/accounts/{format_member(TARGET)}/usd/statement?limit=1000")
        if status != 200 or len(body["entries"]) != 178:
            problems.append(f"statement {status} {len(body.get('entries', []))} {str(body)[:300]}")
        log_message("balance", get_balance(devnet, TARGET, TARGET), "repeat", str(devnet.send_request(TARGET, "/v1/transfers", debits[0]))[:300])
        log_message(str(devnet.get_status(TARGET))[:1500])
        backup = devnet.directory / f"backup{round_number}.tar"
        result = devnet.run_command(TARGET, "backup", "--output", backup)
        log_message("backup", result.returncode, result.stderr[:300])
        if round_number == 0:
            devnet.wipe_disk(TARGET)
            result = run_program(devnet.get_path(TARGET, ""), "restore", "--config", "node.toml", backup, must_succeed=False)
            log_message("restore", result.returncode, result.stderr[:300])
            devnet.start_node(TARGET)
            if not wait_until(has_outcomes, 30):
                problems.append(f"after the restore: {states}")
    if problems:
        print(devnet.get_path(TARGET, "node.log").read_text()[-2500:])
    report_result(bool(problems), str(problems)[:3000])
