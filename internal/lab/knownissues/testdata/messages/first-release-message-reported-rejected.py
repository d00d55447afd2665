"""The newest command reports a group RJCT for a pacs.008 that release 0.1.0 paid. With --control, the message has no defect for the newest release."""
from support import *
from messages import *

with start_devnet(4, is_released=True) as devnet:
    message_path, report_path = devnet.directory / "message.xml", devnet.directory / "report.xml"
    message = build_transfer_message([build_transaction("E1"), build_transaction("E2")])
    message_path.write_text(message if IS_CONTROL else message.replace("CLRG", "INDA"))
    arguments = ("transfer", "--file", message_path, "--reference", "january", "--report", report_path)
    result = devnet.run_command(0, *arguments, is_released=True)
    require(result.returncode == 0 and find_values(report_path.read_text(), "GrpSts") == ["ACSC"], result.stderr)
    for index in range(4):
        upgrade_node(devnet, index)
    print_result("rerun", devnet.run_command(0, *arguments))
    statuses = find_values(report_path.read_text(), "GrpSts")
    paid_count = sum(entry["type"] == "transfer" and entry["status"] == "final" for entry in devnet.read_ledger(0))
    report_result(statuses == ["RJCT"] or paid_count != 2, f"GrpSts is {statuses}, and {paid_count} of 2 transactions are final")
