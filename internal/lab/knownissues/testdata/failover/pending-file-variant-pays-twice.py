"""G4, G7, G21: a file pays twice if its IDs are added, its reference is mistyped or its UETRs are removed while its first run is pending at another node.

The secondary's outbound links are blocked between the plans and the requests of the first runs, and until the variants have run at the primary.
With --control the links are unblocked, and the first runs are final, before the variants run.
"""

import http.client
import http.server
import subprocess
import sys
import threading
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "messages"))
import proxied_cluster
from messages import build_transaction, build_transfer_message
from proxied_cluster import IS_CONTROL, allocate_address, get_binary, report_result, require, run_program, start_cluster, wait_until

PRIMARY, SECONDARY = 0, 4
BIC_FLAGS = {"member-000": ["--bic", "LAAASEL0"], "member-001": ["--bic", "LAABUSL0"]}


def run_program_with_bic(*arguments, **options):
    run_program(*arguments, *(BIC_FLAGS.get(arguments[4], []) if arguments[:2] == ("keygen", "--directory") else []), **options)


def build_csv(amount, has_id=False):
    return "id," * has_id + "debit_account,creditor,credit_account,amount,currency\n" + f"{uuid.uuid4()}," * has_id + f"usd,member-001,usd,{amount},USD\n"


# A run is the content of a file and its reference. The three collections are parallel.
AMOUNTS_BY_VARIANT = {"IDs added": "11.00", "mistyped reference": "12.00", "UETR removed": "13.00"}
FIRST_RUNS = [(build_csv("11.00"), "salaries"), (build_csv("12.00"), "dividends-january"),
              (build_transfer_message([build_transaction("E1", "13.00", uuid.uuid4())]), "invoices")]
VARIANT_RUNS = [(build_csv("11.00", has_id=True), "salaries"), (build_csv("12.00"), "dividends-janaury"),
                (build_transfer_message([build_transaction("E1", "13.00")]), "invoices")]

proxied_cluster.run_program = run_program_with_bic
with start_cluster() as cluster:
    def send_file(api_url, content, reference, *flags):
        path = cluster.directory / str(uuid.uuid4())
        path.write_text(content)
        return subprocess.run([get_binary(), "transfer", "--file", path, "--reference", reference, *flags, "--api-url", api_url,
                               "--token-file", cluster.get_path(PRIMARY, "api.token")], capture_output=True, text=True, timeout=120)

    def count_payments():
        counts_by_amount = Counter(entry.get("amount") for entry in cluster.read_ledger(PRIMARY) if entry["status"] == "final")
        return {variant: counts_by_amount[amount] for variant, amount in AMOUNTS_BY_VARIANT.items()}

    plan_barrier = threading.Barrier(len(FIRST_RUNS), lambda: cluster.blocked_links.update((SECONDARY, index) for index in range(SECONDARY)), timeout=60)

    class BlockingProxy(http.server.BaseHTTPRequestHandler):
        """Hold each submission until every first run has its plan, which needs a new checkpoint."""

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if b'"debit_account"' in body and not cluster.blocked_links:
                plan_barrier.wait()
            connection = http.client.HTTPConnection(cluster.nodes[SECONDARY]["api_url"].removeprefix("http://"))
            connection.request(self.command, self.path, body or None, dict(self.headers))
            response = connection.getresponse()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(response.read())
        do_GET = do_POST = forward_request

    proxy_host, proxy_port = allocate_address().split(":")
    http.server.ThreadingHTTPServer.request_queue_size = 128  # The plans send concurrent look-ups.
    threading.Thread(target=http.server.ThreadingHTTPServer((proxy_host, int(proxy_port)), BlockingProxy).serve_forever, daemon=True).start()
    with ThreadPoolExecutor(len(FIRST_RUNS)) as executor:
        for result in executor.map(lambda run: send_file(f"http://{proxy_host}:{proxy_port}", *run, "--no-wait"), FIRST_RUNS):
            require(result.returncode == 0, f"a first run was not stored: {result.stderr}")
    require(cluster.blocked_links and not any(count_payments().values()), "a first run has left the secondary")

    def finish_first_runs():
        cluster.blocked_links.clear()
        for run in FIRST_RUNS:
            result = send_file(cluster.nodes[SECONDARY]["api_url"], *run)
            require(result.returncode == 0, f"a first run is not final: {result.stderr}")
        entry_count = len(cluster.read_ledger(SECONDARY))
        require(wait_until(lambda: len(cluster.read_ledger(PRIMARY)) >= entry_count, 60), "the primary lacks entries of the secondary")

    if IS_CONTROL:
        finish_first_runs()
    for variant, run in zip(AMOUNTS_BY_VARIANT, VARIANT_RUNS):
        result = send_file(cluster.nodes[PRIMARY]["api_url"], *run, "--timeout", "60s")
        print(f"{variant}: the second run exited with {result.returncode}: {result.stderr[:200]!r}")
    if not IS_CONTROL:
        finish_first_runs()
    payment_counts = count_payments()
    report_result(max(payment_counts.values()) > 1, f"payments of each row: {payment_counts}")
