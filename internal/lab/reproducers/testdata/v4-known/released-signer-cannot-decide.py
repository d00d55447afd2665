"""The signer of release 0.3.0 cannot return a transfer that has a detachable memo. With --control, the transfer has no memo."""

from known_support import *

with start_devnet(4) as devnet:
    binary, source_directory = devnet.directory / "released-signer", Path(os.environ["LINDQVIST_PREVIOUS_BIN"]).parent
    subprocess.run(["go", "build", "-o", binary, Path(__file__).resolve().with_name("released-signer") / "main.go"], cwd=source_directory, check=True)
    transfer = create_transfer(1, "5.00", memo="" if IS_CONTROL else "invoice 17")
    pay_transfer(devnet, 0, transfer)
    require(devnet.send_request(1, f"/v1/transfers/member-000/{transfer['id']}?wait=final")[0] == 200, "the creditor lacks the transfer")
    creditor = devnet.nodes[1]
    result = subprocess.run([binary, creditor["api_url"], creditor["api_token"], devnet.get_path(1, "keys/payment.key"), "member-000", transfer["id"]],
                            capture_output=True, text=True, timeout=60)
    report_result(result.stdout.strip() != "final", f"the return gave {result.stdout.strip()} {result.stderr.strip()}")
