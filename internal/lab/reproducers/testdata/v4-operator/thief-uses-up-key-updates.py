#!/usr/bin/env python3
"""After the runbook's steps for a stolen administration key, the member must be able to pay.

The holder of the stolen key sends every update that the rate limits permit. With --control, it only replaces the administration key.
"""

from file_support import *

MEMBER, VOTERS = 4, [0, 1, 2, 3]

with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger", member_count=5)
    directory, name = devnet.get_path(MEMBER, ""), format_member(MEMBER)
    thief_directory = shutil.copytree(directory, workspace[0] / "thief", ignore=shutil.ignore_patterns("data", "tokens"))
    stolen_key, update_count = thief_directory / "keys/administration.key", 0
    for number in range(1 if IS_CONTROL else 12):
        next_key, keys_file = thief_directory / f"{number}.key", thief_directory / f"{number}.json"
        run_program(thief_directory, "keygen", "rotate", "--administration-key", next_key, "--output", keys_file)
        if run_governance(devnet, 0, "update", "--keys", keys_file, "--new-key", next_key, "--force", key_file=stolen_key).returncode != 0:
            break
        stolen_key, update_count = next_key, update_count + 1
    require(update_count > 0, "no update of the stolen key applied")
    # Step 1: the others replace all five keys. The suspension is omitted because of suspended-member-cannot-follow-runbook.
    new_key = directory / "new-administration.key"
    run_program(directory, "keygen", "rotate", "--output", "five.json", "--administration-key", new_key, "identity", "consensus", "payment", "memo")
    upgrade_node(devnet, MEMBER)
    require_enactment(devnet, VOTERS, "--replace-keys", f"{name}={directory / 'five.json'}")
    require(wait_until(lambda: devnet.submit_transfer(MEMBER, create_transfer(0), 5)[1].get("status") == "final", 30), "the voted keys do not pay")
    # Step 4: revoke the payment key, and set a new one.
    result = run_governance(devnet, MEMBER, "revoke-payment-key", key_file=new_key)
    require(result.returncode == 0, result.stderr)
    run_program(directory, "keygen", "rotate", "--output", "payment.json", "payment")
    upgrade_node(devnet, MEMBER)
    result = run_governance(devnet, MEMBER, "update", "--keys", "payment.json", key_file=new_key)
    print(result.stderr.strip())
    payment = devnet.submit_transfer(MEMBER, create_transfer(0))[1]
    report_result(payment.get("status") != "final", f"after {update_count} updates by the stolen key, a transfer is {payment.get('code') or payment['status']}")
