"""The new command pays a file with IDs at a node of 0.4.0. After that node's upgrade, one equal payment with its own ID follows. --control upgrades first."""

from two_builds import *

with start_old_devnet(4) as devnet:
    if IS_CONTROL:
        upgrade_node(devnet, 0)
    require(send_rows(devnet, 0, [create_row("rent"), create_row("fee")])[0] == 0, "the file failed")
    upgrade_node(devnet, 0)
    result = send_rows(devnet, 0, [create_row("rent")])
    report_result(result[0] != 0, f"the separate payment gave {result}")
