"""Small lists must not be refused for memory because they have no Content-Length, which the HTTP/2 client of Node.js omits.

One token sends LIST_COUNT lists of 10 transfers at once, about 800 KB in total. With --control each has a Content-Length. Needs Node.js.
Usage: small-lists-without-length-refused.py [--control] [LIST_COUNT]
"""

import json
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from devnet import IS_CONTROL, create_transfer, report_result, require, start_devnet

LIST_COUNT = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 500)
CLIENT_SOURCE = """
const http2 = require("http2"), {once} = require("events");
const {url, token, bodies, hasLength} = JSON.parse(require("fs").readFileSync(0));
async function sendList(session, body) {
  const headers = {":method": "POST", ":path": "/v1/transfers/bulk?wait=final", authorization: "Bearer " + token, "content-type": "application/json"};
  const stream = session.request(hasLength ? {...headers, "content-length": body.length} : headers);
  stream.end(body);
  const [response] = await once(stream.resume(), "response");
  return response[":status"];
}
(async () => {
  const sessions = Array.from({length: Math.ceil(bodies.length / 250)}, () => http2.connect(url));
  await Promise.all(sessions.map(session => once(session, "remoteSettings")));
  const counts = {};
  for (const status of await Promise.all(bodies.map((body, index) => sendList(sessions[index % sessions.length], body)))) counts[status] = (counts[status] || 0) + 1;
  console.log(JSON.stringify(counts));
  process.exit();
})();
"""

with start_devnet(4) as devnet:
    token = devnet.send_request(0, "/v1/tokens", {"name": "gateway", "scopes": ["submit"]})[1]["token"]
    require(devnet.submit_transfer(0, create_transfer(1))[0] == 200, "the first transfer is not final")
    bodies = [json.dumps({"transfers": [create_transfer(1, "0.01") for _ in range(10)]}) for _ in range(LIST_COUNT)]
    client_input = json.dumps({"url": devnet.nodes[0]["api_url"], "token": token, "bodies": bodies, "hasLength": IS_CONTROL})
    counts = json.loads(subprocess.run(["node", "-e", CLIENT_SOURCE], input=client_input, stdout=subprocess.PIPE, text=True, check=True, timeout=90).stdout)
    report_result("429" in counts, f"responses by status: {counts}")
