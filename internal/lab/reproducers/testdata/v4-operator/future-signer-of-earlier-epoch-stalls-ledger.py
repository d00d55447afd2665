"""A node accepts the deciding vote for signers whose nodes are syncing after a restore, and the ledger stops until an operator overrides a recovery.

Default genesis and settings, on loopback. Two subscribers declare readiness, and are then restored from their backups.
--control casts the deciding vote once both are ready again. --one restores a single future signer, and kills one other signer after the vote.
"""

from operator_support import *

IS_SINGLE, CANDIDATES = "--one" in sys.argv, [4, 5]


def describe_nodes():
    return {index: (status.get("state"), status.get("finality", {}).get("signer_state")) for index in range(6) if (status := devnet.get_status(index))}


with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", 6, 4)
    restored = CANDIDATES[:1] if IS_SINGLE else CANDIDATES
    for index in restored:
        run_client(devnet, index, "backup", "--output", "node.tar", must_succeed=True)
    for _ in range(int(os.environ.get("REQUEST_COUNT", 30))):  # The history that the restored nodes replay for some seconds.
        devnet.send_request(0, "/v1/transfers/bulk?wait=final&omit_memos=true", {"transfers": [create_transfer(1, "0.01", id=create_dated_id()) for _ in range(10000)]})
    error = enact_change(devnet, list(range(6)), "--currency", "SEK")  # Any epoch after the backups: a node recovers its votes only in the current one.
    require(not error, error)
    names = ",".join(map(format_member, CANDIDATES))
    result = run_governance(devnet, 0, "propose", "--add-signer", names, "--add-producer", names)
    require(result.returncode == 0, result.stderr)
    proposal_hash = json.loads(result.stdout)["hash"]
    for index in (4, 5, 1, 2):
        wait_until(lambda: proposal_hash in str(devnet.send_request(index, "/v1/governance")[1]), 10)
        result = run_governance(devnet, index, "vote", proposal_hash)
        require(result.returncode == 0 and json.loads(result.stdout).get("proposal"), f"the vote at node {index}: {result.stdout} {result.stderr}")
    for index in restored:
        devnet.stop_node(index)
        shutil.rmtree(devnet.nodes[index]["data_dir"])
        run_program(devnet.get_path(index, ""), "restore", "--config", "node.toml", "node.tar")
    for index in restored:
        devnet.start_node(index)
    require(wait_until(lambda: all(devnet.get_status(index) for index in restored), 20), "a restored node did not start")
    if IS_CONTROL:
        wait_until_all_ready(devnet, timeout_s=120)
        time.sleep(5)
    states = describe_nodes()
    print("before the deciding vote:", states)
    require(IS_CONTROL or all(states[index][0] == "syncing" for index in restored), "a restored node caught up before the vote; raise REQUEST_COUNT")
    result = run_governance(devnet, 3, "vote", proposal_hash)
    print("vote:", result.returncode, result.stderr.strip(), describe_nodes())
    if result.returncode:
        require(not IS_CONTROL and "unsafe" in result.stderr, "the vote failed for another reason")
        report_result(False, "the node refused the vote")
    require(wait_until(lambda: get_configuration(devnet, 3)["members"][4]["is_signer"], 10), "the change is not enacted")
    if IS_SINGLE:
        devnet.stop_node(1)
    status, body = devnet.submit_transfer(0, create_transfer(2), 60)
    print("after the transfer:", describe_nodes(), devnet.get_status(4).get("reason"))
    report_result(body.get("status") != "final", f"a transfer after the enactment is {body.get('status')}")
