"""A file that release 0.1.0 paid pays again under another case of a reference with mixed case inside a word. With --control, the first reference is "january"."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, report_result, require, start_devnet
from messages import build_transaction, build_transfer_message

with start_devnet(4, is_released=True) as devnet:
    path = devnet.directory / "message.xml"
    path.write_text(build_transfer_message([build_transaction("RENT")]))
    result = devnet.run_command(0, "transfer", "--file", path, "--reference", "january" if IS_CONTROL else "janUary", is_released=True)
    require(result.returncode == 0, result.stderr)
    devnet.upgrade_old_ledger()
    result = devnet.run_command(0, "transfer", "--file", path, "--reference", "January")
    print(result.stdout, result.stderr)
    paid_count = sum(entry["type"] == "transfer" and entry["status"] == "final" for entry in devnet.read_ledger(0))
    report_result(paid_count != 1, f"exit status {result.returncode}; {paid_count} final transfers, expected 1")
