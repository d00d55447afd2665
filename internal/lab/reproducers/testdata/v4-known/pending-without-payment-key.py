"""Y22: after a revocation of the payment key, an acknowledged transfer gets a terminal status without a new key.

The node acknowledges a transfer during a short outage, and crashes. The member revokes its payment key through another member's node, and sets no new one.
As the runbook says, it repeats the command at its own node.
With --control it does not revoke the key.
"""

from known_support import *

DEBTOR, OTHERS = 4, [0, 1, 2, 3]
with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", 5, 4)
    for index in OTHERS:
        devnet.signal_node(index, signal.SIGSTOP)
    transfer = create_transfer(1, "5000.00", expires_at=format_time(time.time() + 10))
    require(devnet.send_request(DEBTOR, "/v1/transfers", transfer)[0] == 202, "the transfer was not acknowledged")
    kill_nodes(devnet, [DEBTOR, *OTHERS])
    start_nodes(devnet, OTHERS)
    if not IS_CONTROL:
        (devnet.directory / "state.json").write_text(run_client(devnet, 0, "governance", "list", "--json", must_succeed=True).stdout)
        run_program(devnet.directory, "governance", "revoke-payment-key", "--key", devnet.get_path(DEBTOR, "keys/administration.key"), "--state", "state.json", "--output", "action.json")
        run_client(devnet, 0, "governance", "submit", devnet.directory / "action.json", must_succeed=True)
    start_nodes(devnet, [DEBTOR])
    if not IS_CONTROL:
        result = run_governance(devnet, DEBTOR, "revoke-payment-key")
        require(result.returncode == 0, f"the repeated revocation failed: {result.stderr}")
    is_terminal = wait_until(lambda: look_up_transfer(devnet, DEBTOR, transfer["id"])[1].get("status") in TERMINAL_STATUSES, 60)
    cancellation = devnet.send_request(DEBTOR, "/v1/cancellations?wait=final&timeout=5s", {"id": transfer["id"]})
    report_result(not is_terminal, f"up to 50 s after its expiry the look-up gives {describe_response(look_up_transfer(devnet, DEBTOR, transfer['id']))}; "
                  f"a cancellation gets {describe_response(cancellation)}")
