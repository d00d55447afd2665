# A file ignored its timeout at a paused node

Found by an independent tester (a model), checking the record of clients' requests. The reproducer is `file-ignores-timeout-at-paused-node`.

**Symptom.** `transfer --file --timeout 2s` was still running after 45 s.

**Cause.** Planning has no limit, since a large file may take long, and the client makes eight attempts of 30 s.

**Fix.** While it plans, the command asks for the node's status every second. It ends if that gets no response within the timeout, or 5 s if that is longer.

**Test.** `TestTimeoutEndsThePlanAtANodeThatDoesNotRespond`.
