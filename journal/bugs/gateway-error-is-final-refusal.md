# A proxy's 504 became a permanent refusal of a transfer that paid

**Found by** an independent tester (a model), testing the clients.

**How it showed.** Behind nginx with error pages such as `{"code": "gateway_timeout"}`, `SubmitTransfer` ended after one attempt with a refusal that was neither retryable nor in doubt. The transfer became final.

**Cause.** Every JSON object with a `code` passed for a node's problem, and its missing `status` was read as 0.

**Fix.** A body is a node's problem only if its `type` has the project's prefix and its `status` is the HTTP status. All four releases send both. Any other response to a submission is in doubt, whatever its status, except 413: a proxy can give up with 408 or 499 after it has forwarded the request.

Comparing only `status` would have spared the mocks, but many gateways repeat the status in their body.

**Cost.** A proxy's own 401, 403 or 404 now reads "the outcome is not known" instead of a refusal. Mock nodes in other programs' tests need the `type`; ours had omitted it in twelve places.

**Test.** `TestGatewayErrorIsNoRefusal` and `TestOnlyANodesRefusalIsWithoutDoubt`. The reproducer passes.
