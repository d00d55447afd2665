"""docs/ledger.md: in version 3, `propose` replaces an outdated proposal, so that its proposer cannot block the change.

The proposal is opened and outdated in version 2, and its proposer is then suspended. --control activates version 3 first.
"""

from operator_steps import *

os.environ["LINDQVIST_RELEASED_BIN"] = os.environ["LINDQVIST_PREVIOUS_BIN"]
with found_ledger(5, signer_count=4, is_released=True) as devnet:
    wait_until_all_ready(devnet)
    for index in range(5):
        restart_node(devnet, index, is_released=False)
    wait_until_all_ready(devnet)
    time.sleep(6)

    def require_change(*flags):
        error_text = enact_change(devnet, range(4), *flags)
        require(not error_text, error_text)
        time.sleep(1)

    if IS_CONTROL:
        require_change("--protocol-version", 3)
    require(run_governance(devnet, 4, "propose", "--quota-weight", "member-001=3").returncode == 0, "the first proposal failed")
    require_change("--quota-weight", "member-001=2")
    require_change("--suspend", "member-004")
    if not IS_CONTROL:
        require_change("--protocol-version", 3)
    error_text = enact_change(devnet, range(4), "--quota-weight", "member-001=3")
    report_result(bool(error_text), f"proposing the weight again: {error_text.strip() or 'enacted'}")
