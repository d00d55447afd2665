"""A removed member's node that still runs release 0.4.0 must not report a paid transfer as unpaid, beside upgraded signers.

The signers have a retention period. The node stops with two transfers in a block, the member is removed after the signers have pruned them, and the node returns.
It is then upgraded, and must find both payments. LINDQVIST_RELEASE_4_BIN has the programs of that release. With --control the node is upgraded before it returns.
"""
from archive_support import *

TARGET, SIGNERS = 4, [0, 1, 2, 3]
released = str(Path(os.environ["LINDQVIST_RELEASE_4_BIN"], "lindqvist"))
with create_workspace() as workspace:
    devnet = start_ledger(workspace, 5, {index: {"retention": "15s"} for index in SIGNERS}, released, {**SHORT_DURATIONS, "duplicate_window_ms": 600000})
    for index in SIGNERS:
        upgrade_node(devnet, index)
    time.sleep(25)  # The whole lifetime of the transfers must follow the genesis.
    debits = [create_transfer(1, "250.00", memo="Invoice 17"), create_transfer(1, "250.00", memo="Invoice 18", id=create_dated_id())]
    for index in (2, 3):  # This keeps the transfers from becoming final before the node stops.
        devnet.signal_node(index, signal.SIGSTOP)
    for debit in debits:
        require(devnet.send_request(TARGET, "/v1/transfers", debit)[0] in (200, 202), "the transfer was refused")
    wait_until(lambda: look_up_transfer(devnet, TARGET, debit["id"])[1].get("status") == "tentative", 4)
    devnet.stop_node(TARGET)
    for index in (2, 3):
        devnet.signal_node(index, signal.SIGCONT)
    paths = [f"/v1/transfers/{format_member(TARGET)}/{debit['id']}" for debit in debits]
    require(wait_until(lambda: all(devnet.send_request(1, path)[1].get("status") == "final" for path in paths), 20), "the transfers were not paid")
    paid_at = time.monotonic()
    credit = pay_transfers(devnet, 0, TARGET, 1, amount="900.00")[0]
    require(wait_until(lambda: all(get_history(devnet, index).get("first_position", 0) > credit["position"] for index in SIGNERS), 90), "the signers did not prune")
    time.sleep(max(0, paid_at + 35 - time.monotonic()))  # The transfers' lifetime ends before the removal.
    require_change(devnet, SIGNERS, "--suspend", format_member(TARGET))
    require_change(devnet, SIGNERS, "--remove", format_member(TARGET))
    seen = []

    def has_outcomes():
        states = [(status, body.get("code") or body.get("status")) for status, body in (devnet.send_request(TARGET, path) for path in paths)]
        if states not in seen[-1:]:
            seen.append(states)
            log_message(states, get_history(devnet, TARGET))
        return all(state == (200, "final") for state in states)

    if not IS_CONTROL:
        devnet.start_node(TARGET)
        wait_until(has_outcomes, 45)
        log_message("upgrading;", devnet.send_request(TARGET, paths[0]), devnet.get_status(TARGET).get("reason"))
    restart_node(devnet, TARGET, get_binary())
    has_recovered = wait_until(has_outcomes, 45)
    wrong = [state for states in seen for state in states if state[0] == 404 or state[1] in ("expired", "rejected")]
    report_result(bool(wrong) or not has_recovered, f"both transfers are final on the ledger; wrong responses: {wrong}; after the upgrade: {seen[-1]}")
