"""A descendant's counter leg pays after a successful revocation, if the removed secondary that knew it was registered again on a new machine.

The new node runs 0.4.0, or this release with --upgraded. --control registers no new secondary. --other-number registers it as number 2.
--emptied restarts the old secondary without its tokens directory instead, and changes nothing on the ledger.
"""
from operator_support import *

with create_workspace() as workspace:
    previous = str(Path(os.environ["LINDQVIST_V4_BIN"], "lindqvist"))
    devnet = found_ledger(workspace, "ledger", member_count=5, binary=previous)
    primary = 4
    secondary = add_secondary(devnet, primary, binary=previous)
    status, stolen = devnet.send_request(primary, "/v1/tokens", {"name": "stolen", "scopes": ["read", "submit", "operate"]})
    require(status == 200 and wait_until(lambda: devnet.send_request(secondary, "/v1/status", token=stolen["token"])[0] == 200, 20), "the secondary lacks the token")
    for index in range(4):
        upgrade_node(devnet, index)
    devnet.stop_node(primary, signal.SIGTERM)
    status, child = devnet.send_request(secondary, "/v1/tokens", {"name": "child", "scopes": ["read", "submit"]}, token=stolen["token"])
    require(status == 200, f"the creation returned {status}: {child}")
    exchange = create_transfer(primary, "0.01", expires_at=format_time(time.time() + 1800),
                               counter_leg={"debit_account": "eur", "credit_account": "eur", "amount": "900000.00", "currency": "EUR"})
    status, exchange["counter_leg"] = devnet.send_request(secondary, "/v1/exchanges/counter-legs", {**exchange, "debtor": "member-001"}, token=child["token"])
    require(status == 200, f"the counter leg returned {status}: {exchange['counter_leg']}")
    devnet.stop_node(secondary, signal.SIGTERM)
    upgrade_node(devnet, primary)
    if "--emptied" in sys.argv:
        shutil.rmtree(Path(devnet.nodes[secondary]["log_file"]).parent / "tokens")
        devnet.start_node(secondary)
        wait_until_all_ready(devnet, [secondary])
    else:
        result = run_governance(devnet, primary, "remove-secondary", 1)
        require(result.returncode == 0, result.stderr)
        time.sleep(2)
    if not IS_CONTROL and "--emptied" not in sys.argv:
        add_secondary(devnet, primary, 2 if "--other-number" in sys.argv else 1, binary=None if "--upgraded" in sys.argv else previous)
    results = []
    if not wait_until(lambda: results.append(run_client(devnet, primary, "token", "revoke", "stolen")) or results[-1].returncode == 0, 30):
        report_result(False, "the revocation reported that it did not succeed: " + results[-1].stderr)
    print(results[-1].stdout + results[-1].stderr, end="")
    time.sleep(13)
    status, result = devnet.send_request(1, "/v1/exchanges?wait=final", exchange)
    require(status == 200, f"the exchange has no terminal status: {result}")
    balance = get_balance(devnet, 1, primary, "eur")
    report_result(result["status"] == "final", f"13 s after a successful revocation, the exchange is {result['status']} {result.get('reason', '')}; member-004/eur has {balance}")
