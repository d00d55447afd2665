"""An open `--replace-keys` or `--quota-weight` proposal overwrites a later change of the same value. --control omits the later changes."""

from operator_steps import *  # noqa: F403

MEMBER_INDEX, MEMBER = 4, format_member(4)


def run_action(index, *arguments):
    result = run_governance(devnet, index, *arguments)
    time.sleep(0.6)  # The other nodes finalize the action too.
    return result


def get_values():
    member = get_configuration(devnet, 0)["members"][MEMBER_INDEX]
    return {"payment key": member["keys"]["payment"][:16], "quota weight": member.get("quota_weight")}


with found_ledger(5, signer_count=4) as devnet:
    wait_until_all_ready(devnet)
    results = [run_action(0, "propose", *flags) for flags in (("--replace-keys", f"{MEMBER}={generate_keys(devnet, MEMBER_INDEX, 'payment')}"), ("--quota-weight", f"{MEMBER}=5"))]
    require(not any(result.returncode for result in results), f"propose: {results}")
    if not IS_CONTROL:
        keys_file = generate_keys(devnet, MEMBER_INDEX, "payment")
        restart_node(devnet, MEMBER_INDEX)
        wait_until_all_ready(devnet)
        require(run_action(MEMBER_INDEX, "update", "--keys", keys_file).returncode == 0, "the rotation failed")
        require(run_action(MEMBER_INDEX, "revoke-payment-key").returncode == 0, "the revocation failed")
        require(not enact_change(devnet, range(5), "--quota-weight", f"{MEMBER}=50"), "the later weight was not enacted")
        time.sleep(0.6)
    earlier_values = get_values()
    print("problems in the list:", [proposal.get("problem") for proposal in devnet.send_request(0, "/v1/governance")[1]["proposals"]])
    for result in results:
        for index in (1, 2, 3):
            run_action(index, "vote", json.loads(result.stdout)["hash"])
    values = get_values()
    has_bug = any(values[name] == earlier_values[name] for name in values) if IS_CONTROL else values != earlier_values
    report_result(has_bug, f"the votes for the earlier proposals took {MEMBER} from {earlier_values} to {values}")
