"""Shared helpers. Nodes listen on 127.0.0.1, on free ports of $PORTS."""
import os, random, socket, sys, http.client
from datetime import datetime, timedelta, timezone
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import *
import ceremony_ledger
found_ledger = ceremony_ledger.found_ledger
upgrade_node = ceremony_ledger.upgrade_node
wait_for_backfill = ceremony_ledger.wait_for_backfill
add_secondary = ceremony_ledger.add_secondary
SHORT_DURATIONS = ceremony_ledger.SHORT_DURATIONS
USED_PORTS = set()

def reserve_address():
    first_port, last_port = map(int, os.environ.get("PORTS", "15000-16999").split("-"))
    while True:
        port = random.randint(first_port, last_port)
        with socket.socket() as listener, suppress(OSError):
            listener.bind(("127.0.0.1", port))
            if port not in USED_PORTS:
                USED_PORTS.add(port)
                return f"127.0.0.1:{port}"
ceremony_ledger.reserve_address = reserve_address

def format_time(offset_s=0):
    return (datetime.now(timezone.utc) + timedelta(seconds=offset_s)).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"

def run_offline(*arguments, is_released=False):
    return subprocess.run([get_binary(is_released=is_released), *map(str, arguments)], capture_output=True, text=True, timeout=120)

def read_events(devnet, index, cursor="0"):
    """Return the events from cursor up to the second consecutive heartbeat, or (status, body)."""
    node = devnet.nodes[index]
    connection = http.client.HTTPConnection(node["api_url"][7:], timeout=3)
    connection.request("GET", f"/v1/events?cursor={cursor}", headers={"Authorization": "Bearer " + node["api_token"]})
    response = connection.getresponse()
    if response.status != 200:
        return (response.status, response.read())
    events, last_event_time = [], time.monotonic()
    with suppress(OSError):
        while time.monotonic() - last_event_time < 0.8:
            line = response.readline()
            if not line:
                break
            if line.startswith(b"data:"):
                events.append(json.loads(line[5:]))
                last_event_time = time.monotonic()
    connection.close()
    return events

def print_result(label, result, limit=400):
    print(f"[{label}] exit={result.returncode} {result.stdout[-limit:].strip()} | {result.stderr[-limit:].strip()}", flush=True)
    return result

def build_recall_message(end_to_end_id):
    return ('<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq><Assgnmt><Id>C1</Id>'
            '<Assgnr><Agt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></Agt></Assgnr><Assgne><Agt><FinInstnId><BICFI>LAABUSL0</BICFI></FinInstnId></Agt></Assgne>'
            f'<CreDtTm>{format_time()}</CreDtTm></Assgnmt><Undrlyg><TxInf><CxlId>C1</CxlId><OrgnlEndToEndId>{end_to_end_id}</OrgnlEndToEndId>'
            '<CxlRsnInf><Rsn><Cd>CUST</Cd></Rsn></CxlRsnInf></TxInf></Undrlyg></FIToFIPmtCxlReq></Document>')
