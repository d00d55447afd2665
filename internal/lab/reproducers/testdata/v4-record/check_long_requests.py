#!/usr/bin/env python3
"""Waits and streams of curl must outlast the server's timeouts, over TLS and cleartext, HTTP/1.1 and HTTP/2, with small, large and chunked bodies. It takes 140 s."""

from record_support import *
from operator_support import *

WAIT_S = 130

with start_devnet(4) as devnet:
    enable_tls(devnet, [0])
    require(devnet.send_request(2, "/v1/account-policies?wait=final", {"id": create_dated_id(), "account": "usd", "incoming": "require_acceptance"})[0] == 200, "no policy was set")
    calls = {}
    for node, protocol in (0, "--http1.1"), (0, "--http2"), (1, "--http1.1"), (1, "--http2-prior-knowledge"):
        command = ["curl", "-sSN", "--noproxy", "*", protocol, "--cacert", os.environ["SSL_CERT_FILE"], "-H", "Authorization: Bearer " + devnet.nodes[node]["api_token"], "-H", "Content-Type: application/json"]
        url, requests = devnet.nodes[node]["api_url"], {}
        for route, row_count, is_chunked in itertools.product(["", "/bulk", "/concurrent"], [1, 100], [False, True]):
            rows = [create_transfer(2, memo="x" * 2000) for _ in range(row_count if route else 1)]
            body_file = devnet.directory / (rows[0]["id"] + ".json")
            body_file.write_text(json.dumps({"transfers": rows + [{}]} if route else rows[0]))
            requests[route, row_count, is_chunked] = len(rows), [f"{url}/v1/transfers{route}?wait=final&timeout=5m&omit_memos=true", "--data-binary", f"@{body_file}", *["-H", "Transfer-Encoding: chunked"] * is_chunked]
        requests["look-up",] = 1, [f"{url}/v1/transfers/{format_member(node)}/{rows[0]['id']}?wait=final&timeout=5m"]
        requests["events",] = None, [f"{url}/v1/events?omit_memos=true", "--max-time", str(WAIT_S + 10)]
        for name, (expected_count, arguments) in requests.items():
            output = tempfile.TemporaryFile()
            calls[(node, protocol, *name)] = expected_count, output, subprocess.Popen(command + arguments, stdout=output, stderr=output)
    time.sleep(WAIT_S)
    reservations = devnet.send_request(2, "/v1/reservations?limit=10000")[1]["reservations"]
    acceptances = [{"id": create_dated_id(), "original_debtor": row["debtor"], "original_id": row["id"]} for row in reservations]
    require(devnet.send_request(2, "/v1/acceptances/bulk?wait=final", {"acceptances": acceptances})[0] == 200, "the acceptances were refused")
    failures = []
    for name, (expected_count, output, process) in calls.items():
        status = process.wait()
        output.seek(0)
        text = output.read()
        if (status, text.count(b'"status":"final"')) != (0, expected_count) if expected_count else status != 28:  # 28 is the status of --max-time.
            failures.append((name, status, text[-200:]))
    report_result(bool(failures), f"{len(calls)} requests; failures: {failures}")
