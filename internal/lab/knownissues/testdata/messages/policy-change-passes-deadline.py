"""A pacs.008 whose RjctTm has no UTC offset settles after it, if the credit account starts to require acceptance between the command's look-up and its submission.

With --control, the deadline has an offset.
"""
import http.server
import threading

from support import *
from messages import *

DEADLINE_OFFSET_S = 20

with start_devnet(4) as devnet:
    policy_results = []

    class PolicyChangingProxy(http.server.BaseHTTPRequestHandler):
        """Forwards to the debtor's node, and changes the creditor's policy before the first POST."""
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.command == "POST" and not policy_results:
                policy_results.append(devnet.run_command(1, "account", "policy", "usd", "--incoming", "require_acceptance"))
            connection = http.client.HTTPConnection(devnet.nodes[0]["api_url"].removeprefix("http://"), timeout=60)
            connection.request(self.command, self.path, body or None, {name: self.headers[name] for name in ("Authorization", "Content-Type") if name in self.headers})
            response = connection.getresponse()
            self.send_response(response.status)
            self.send_header("Content-Type", response.getheader("Content-Type", ""))
            self.end_headers()
            self.wfile.write(response.read())
            connection.close()

        do_GET = do_POST = forward_request

        def log_message(self, *_):
            pass

    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), PolicyChangingProxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    transfer_id, message_path = str(uuid.uuid4()), devnet.directory / "message.xml"
    transfer_path = f"/v1/transfers/member-000/{transfer_id}"
    now = datetime.now(timezone.utc)
    deadline = now + timedelta(seconds=DEADLINE_OFFSET_S)
    timing = f"<IntrBkSttlmDt>{deadline:%Y-%m-%d}</IntrBkSttlmDt><SttlmTmReq><RjctTm>{deadline:%H:%M:%S}{'Z' if IS_CONTROL else ''}</RjctTm></SttlmTmReq>"
    message_path.write_text(build_transfer_message([build_transaction("E1", uetr=transfer_id, timing=timing)]))
    result = subprocess.run([get_binary(), "transfer", "--file", message_path, "--no-wait", "--ignore-settlement-date", "--api-url", f"http://127.0.0.1:{proxy.server_port}",
                             "--token-file", devnet.get_path(0, "api.token")], capture_output=True, text=True, timeout=120, env={**os.environ, "TZ": "UTC"})
    require(result.returncode == 0 and policy_results and policy_results[0].returncode == 0, f"the message or the policy was refused: {result.stderr} {policy_results}")
    require(wait_until(lambda: devnet.send_request(1, transfer_path)[1].get("status") == "reserved", 30), "the transfer is not reserved")
    time.sleep(max(0, deadline.timestamp() + 5 - time.time()))
    result = print_result("acceptance", devnet.run_command(1, "transfer", "accept", f"member-000/{transfer_id}"))
    require(result.returncode == 0 or "has passed" in result.stderr, result.stderr)
    outcome = devnet.send_request(1, transfer_path)[1]
    report_result(outcome.get("status") == "final", f"RjctTm is {deadline}; the transfer is {outcome.get('status')} with the decision time {outcome.get('decision_time')}")
