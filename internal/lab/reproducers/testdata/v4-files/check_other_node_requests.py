"""A member's nodes tell each other about refused rows and trailing repeats, over their real links."""

import signal
import sys
import uuid
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import create_transfer, report_result, require, start_devnet, wait_until  # noqa: E402

PRIMARY, SECONDARY, PAUSED = 0, 4, (2, 3)

with start_devnet(4, "--secondaries", 1) as devnet:
    require(devnet.wait_until_ready(SECONDARY), "the secondary is not ready")
    repeated, earlier, later, unused_id = create_transfer(1), create_transfer(1), create_transfer(1), str(uuid.uuid4())
    require(devnet.send_request(SECONDARY, "/v1/transfers?wait=final", repeated)[0] == 200, "the first transfer is not final")
    require(devnet.send_request(PRIMARY, f"/v1/transfers/member-000/{repeated['id']}?wait=final")[0] == 200, "the primary lacks the first transfer")

    def filter_ids() -> list[str]:
        return devnet.send_request(SECONDARY, f"/v1/transfers/known?include_other_nodes=true&ids={earlier['id']},{unused_id}")[1]["ids"]

    def submit_later_row() -> str:
        response = devnet.send_request(SECONDARY, f"/v1/transfers/bulk?after={repeated['id']}", {"transfers": [later]})[1]
        result = response.get("results", [response])[0]
        return result.get("error", {}).get("code", "accepted")

    require(wait_until(lambda: filter_ids() == [], 10), "the primary does not respond")
    for index in PAUSED:
        devnet.signal_node(index, signal.SIGSTOP)
    devnet.send_request(PRIMARY, "/v1/transfers/bulk", {"transfers": [earlier, repeated]})
    actual = [filter_ids(), submit_later_row()]
    for index in PAUSED:
        devnet.signal_node(index, signal.SIGCONT)
    devnet.send_request(SECONDARY, f"/v1/transfers/member-000/{earlier['id']}?wait=final")
    actual.append(submit_later_row())
    devnet.signal_node(PRIMARY, signal.SIGSTOP)
    actual.append(filter_ids())
    devnet.signal_node(PRIMARY, signal.SIGCONT)
    report_result(actual != [[earlier["id"]], "unknown_preceding_id", "accepted", [earlier["id"], unused_id]], f"the results are {actual}")
