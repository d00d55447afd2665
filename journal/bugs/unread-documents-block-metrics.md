# 16 connections without a token kept /metrics at 429

**Found by** an independent tester (a model), testing earlier leads.

**How it showed.** 16 connections that requested `/openapi.json` and read nothing blocked every scrape.

**Cause.** Both paths shared 16 slots, which were held during the write. Anyone can exhaust a limit that refuses requests without a token.

**Fix.** No path without a token has slots. Concurrent scrapes share one encoded document, and the [limit on unread responses](unread-http2-responses-exhaust-memory.md) bounds the memory. A class of its own for `/metrics` would have been exhausted by unread scrapes.

**Cost.** `/metrics` has only the text format.

**Tests.** `TestUnreadResponsesWithoutATokenAreBounded`. The reproducer gets 200.
