"""The revocation of an unknown name must get 404 while both nodes of the member are up and no tokens directory was lost.

The member has only its root token. With --control it also has one named token.
"""

from known_support import *

with create_workspace() as workspace:
    devnet = found_ledger(workspace, "ledger")
    secondary = add_secondary(devnet, 0)
    if IS_CONTROL:
        create_token(devnet, 0, "reader", ["read"])
    time.sleep(15)
    responses = [devnet.send_request(index, "/v1/tokens/mistyped", method="DELETE") for index in (0, secondary)]
    report_result(any(status != 404 for status, _ in responses), str([(status, body.get("detail")) for status, body in responses]))
