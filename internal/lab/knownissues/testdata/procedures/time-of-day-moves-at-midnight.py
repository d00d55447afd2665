"""A pacs.008 with a future CreDtTm that was refused as past its RjctTm pays in the hour before that time on the next day.

The UTC offset of the message's times is chosen so that their midnight is at the start of the next minute.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import *  # noqa: E402,F403
from messages import build_transaction, build_transfer_message, find_values, send_message  # noqa: E402


def build_message(element_name, time_of_day):
    return build_transfer_message([build_transaction("E1", uetr=uuid.uuid4(), timing=f"<SttlmTmReq><{element_name}>{time_of_day}</{element_name}></SttlmTmReq>")])


def get_outcome(devnet, message):
    http_status, body = send_message(devnet, 0, message, "wait=final")
    return (find_values(body, "TxSts") or re.findall("DT01|TM01", body) or [f"HTTP {http_status}"])[0]


with start_devnet(4) as devnet:
    midnight_s = (int(time.time() + 15) // 60 + 1) * 60
    offset_minutes = (-midnight_s // 60 + 720) % 1440 - 720
    zone = f"{'+' if offset_minutes >= 0 else '-'}{abs(offset_minutes) // 60:02d}:{abs(offset_minutes) % 60:02d}"
    paid_message, late_message = build_message("FrTm", f"09:00:00{zone}"), build_message("RjctTm", f"00:30:00{zone}")
    outcomes = get_outcome(devnet, paid_message), get_outcome(devnet, late_message)
    require(outcomes == ("ACSC", "TM01"), f"before midnight, the outcomes are {outcomes}")
    time.sleep(0 if IS_CONTROL else midnight_s + 5 - time.time())
    outcomes = get_outcome(devnet, paid_message), get_outcome(devnet, late_message)
    report_result(outcomes[0] != "ACSC" or outcomes[1] == "ACSC", f"the repeat of the paid message gives {outcomes[0]}, and that of the message that was past its RjctTm gives {outcomes[1]}")
