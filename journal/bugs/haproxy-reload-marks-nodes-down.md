# After a reload of HAProxy, every request got 503

**Found by** an independent tester (a model), testing the fixes of the clients.

**How it showed.** With TLS and without the optional certificate names, a reload made every health check fail until a restart.

**Cause.** The file set a variable that it also tested. A reload parses it again in that environment, and then verified the address as a name.

**Fix.** The file sets variables of its own for the SNI.

**Tests.** `TestConfigurationTestsNoVariableThatItSets` failed before. The reproducer, which reloads a real HAProxy, gets 200.
