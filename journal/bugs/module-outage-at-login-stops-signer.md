# An outage of the module during the login was taken for a wrong PIN

**Found by** an independent tester (a model), testing the packaged services.

**How it showed.** The service exited with 78, which prevents its restart, although the PIN was right.

**Cause.** The agent has one failure reply for every cause.

**Fix.** After a failed login, the service lists the keys again, and exits with 1 if the module or the agent is gone. It also waits until the agent listens.

Requiring positive evidence of a wrong PIN, such as the agent's error text, was rejected: a module with another text would be restarted until its token locks. So an outage that ends between the login and the second listing still stops the service.

**Test.** `TestSignerServiceStaysStoppedOnlyIfAPresentModuleRefusesItsLogin`. The reproducer passes.
